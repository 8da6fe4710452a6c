#pragma once

#include <map>
#include <set>

#include "archive/deletion_check.h"
#include "archive/options.h"
#include "archive/packs.h"
#include "archive/server_state.h"
#include "cluster/directory/directory.h"

namespace tenantdb::archive {

// Maintains one server's packs: checks them, deletes those that segments have replaced, and removes
// erased commits. It also carries the directory's tombstones into the archive. The first server by
// name does the same for the packs of removed servers. Thread-safe.
class GarbageCollector {
 public:
  class Host {
   public:
    // Fails once the work must end.
    virtual Result<void> check_running() const = 0;
    // Asks for segments of the packed commits. Returns false if the server does not own `account`.
    virtual bool request_segments(AccountId account) = 0;

   protected:
    ~Host() = default;
  };

  struct Status {
    std::string problem;
    std::map<Erasure, bool> erasures;  // Whether this server has done its part of each.
  };

  GarbageCollector(Repository& repository, cluster::Directory& directory,
                   const ArchiveOptions& options, std::string server, Host& host);

  // Does the work that is due. One task at a time may call it.
  Result<void> run_round();
  Status get_status() const;
  // Reopens the erasures that have left packs to a server which has been removed since.
  void review_erasures();

  // No erasure of `account` completes between these two.
  void begin_upload(AccountId account);
  void end_upload(AccountId account);
  void add_pack(std::string key);
  // Call the first before the others. `packed` is from the server's earlier state.
  void load_packed_accounts(PackedAccounts packed);
  void add_packed_accounts(const std::vector<EncodedBatch>& batches, bool is_written);
  PackedAccounts get_packed_accounts() const;
  void add_erasure(const Erasure& erasure);
  // Writes the tombstone, deletes the other objects, and starts the erasure from the packs.
  Result<void> purge_account(AccountId account);
  // An account has left this server, so the directory may have a new tombstone.
  void request_tombstones() { are_tombstones_due_ = true; }

 private:
  struct ErasureProgress {
    TimePoint start_time;
    bool is_done = false;
    // The registered servers, if this one has done the part of all others.
    std::optional<std::set<std::string>> registered_servers;
  };
  struct LostPack {
    std::vector<Extent> extents;  // Without its index, the last ones of all that it may have had.
    bool has_index = false;
  };

  Result<void> copy_tombstones();
  Result<void> advance_erasures();
  // Returns those of `erasures` whose commits a pack of `servers` may still have.
  Result<std::set<Erasure>> erase_from_packs(const std::vector<Erasure>& erasures,
                                             const std::vector<std::string>& servers);
  // Reaches an owner on another server through a marker.
  Result<void> request_segments(AccountId account);

  // garbage_collector_checks.cpp
  Result<void> check_packs(bool includes_checked_packs);
  Result<LostPack> describe_lost_pack(const std::string& key);
  // Asks the owners for the segments that are missing. Returns whether there are none.
  Result<bool> repair_lost_pack(const std::string& key, const LostPack& pack, DeletionCheck& check);

  Result<void> delete_garbage();
  // Returns the time of the oldest one that remains, if any does.
  Result<std::optional<WallTime>> delete_old_packs(const std::string& server);
  WallTime get_old_pack_time() const;
  Result<bool> is_first_server();
  // nullopt if this server is not the first one.
  Result<std::optional<std::set<std::string>>> list_registered_servers();
  // Those whose packs this server maintains besides its own. nullopt if it is not the first one.
  Result<std::optional<std::vector<std::string>>> list_removed_servers();
  void forget_pack(const std::string& key);

  Repository& repository_;
  Runtime& runtime_;
  cluster::Directory& directory_;
  const ArchiveOptions& options_;
  const std::string server_;
  Host& host_;
  std::atomic<bool> are_tombstones_due_ = true;
  // Only run_round() uses these.
  TimePoint tombstone_time_;
  TimePoint erasure_time_;
  TimePoint check_time_;
  TimePoint full_check_time_;
  TimePoint deletion_time_;
  std::map<std::string, LostPack> lost_packs_;
  bool has_scanned_packs_ = false;  // `uploaded_accounts_` covers earlier processes too.

  mutable Mutex mutex_;
  std::map<std::string, bool> own_packs_ TDB_GUARDED_BY(mutex_);  // Whether each has been checked.
  PackedAccounts packed_accounts_ TDB_GUARDED_BY(mutex_);
  std::multiset<AccountId> uploading_accounts_ TDB_GUARDED_BY(mutex_);
  std::set<AccountId> uploaded_accounts_ TDB_GUARDED_BY(mutex_);
  std::map<Erasure, ErasureProgress> erasures_ TDB_GUARDED_BY(mutex_);
  std::string damage_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::archive
