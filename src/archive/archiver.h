#pragma once

#include <deque>

#include "archive/account_writer.h"
#include "base/task_group.h"
#include "cluster/node.h"

namespace tenantdb::archive {

struct ArchiveStatus {
  struct Account {
    std::string name;
    Duration lag{};
    std::string problem;
  };

  std::string problem;  // Of the archive as a whole.
  Duration lag{};
  std::vector<Account> accounts;  // Those with a lag or a problem.
  std::uint64_t uploaded_bytes = 0;
};

// Uploads the commits of the accounts that one server owns. One task writes packs, and others bring
// single accounts' segments and snapshots up to date. Thread-safe.
class Archiver {
 public:
  struct Dependencies {
    Repository& repository;
    txn::Store& store;
    cluster::Node& node;
    cluster::Directory& directory;
  };

  Archiver(Dependencies dependencies, ArchiveOptions options, std::string server,
           const std::string& data_directory);
  // Waits for running requests to the archive.
  ~Archiver() { request_stop(); }

  void request_stop() { stopped_.set(); }

  ArchiveStatus get_status() const;

 private:
  // One period in which this server owns an account under one name.
  struct Ownership {
    txn::CopyKey key;
    Epoch epoch{};
    std::string name;
    // `mutex_` guards the rest.
    std::optional<Origin> origin;    // Known after the first update.
    Sequence archived{};             // In packs or segments.
    TimePoint archived_time;         // The archive has every commit that was applied by then.
    std::uint64_t packed_bytes = 0;  // Since the last update.
    TimePoint update_time;           // Of the next update.
    TimePoint check_time;            // Of the next update that reads the stored objects.
    bool is_updating = false;
    std::string problem;
  };
  using Ownerships = std::map<AccountId, std::shared_ptr<Ownership>>;

  Ownerships copy_ownerships() const;
  std::shared_ptr<txn::Account> find_owned_copy(const Ownership& ownership) const;
  Result<void> run_cycle();
  void track_ownerships();
  Result<void> load_cluster_id();
  // Returns whether commits remain that did not fit.
  Result<bool> upload_pack();
  Result<void> write_tombstones();
  void start_updates();
  void update_account(Ownership& ownership);

  const Dependencies parts_;
  Runtime& runtime_;
  const ArchiveOptions options_;
  const std::string server_;
  const std::string cluster_id_path_;
  std::string cluster_id_;  // Set before the first update starts.
  // Only the pack task uses these.
  bool is_cluster_id_published_ = false;
  std::map<AccountId, WallTime> departures_;  // Accounts that may have been dropped, and when.

  mutable Mutex mutex_;
  Ownerships ownerships_ TDB_GUARDED_BY(mutex_);
  std::size_t update_count_ TDB_GUARDED_BY(mutex_) = 0;
  std::deque<std::shared_ptr<Ownership>> update_queue_ TDB_GUARDED_BY(mutex_);
  std::string problem_ TDB_GUARDED_BY(mutex_);
  bool has_found_marker_ TDB_GUARDED_BY(mutex_) = false;
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::archive
