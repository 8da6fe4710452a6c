#pragma once

#include <deque>

#include "archive/account_writer.h"
#include "archive/garbage_collector.h"
#include "archive/progress_watcher.h"
#include "archive/server_state.h"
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
  std::map<Erasure, bool> erasures;  // See GarbageCollector::Status.
};

// Uploads the commits of the accounts that one server owns. One task writes packs, and others bring
// single accounts' segments and snapshots up to date. Thread-safe.
class Archiver final : private GarbageCollector::Host {
 public:
  struct Dependencies {
    Repository& repository;
    txn::Store& store;
    cluster::Node& node;
    cluster::Directory& directory;
    CreationTimeFinder find_creation_time;  // May be empty.
    LoginRecordFilter is_login_record;      // May be empty.
  };

  Archiver(Dependencies dependencies, ArchiveOptions options, std::string server,
           const std::string& data_directory);
  // Waits for running requests to the archive.
  ~Archiver() { request_stop(); }

  void request_stop() { stopped_.set(); }

  ArchiveStatus get_status() const;
  // Makes the status of the erasures reflect the servers that have been removed by now.
  void review_erasures() { collector_.review_erasures(); }
  // The archive has the commits through the result. 0 unless this server has archived as the
  // account's current owner.
  Sequence get_archived_sequence(AccountId account) const;
  // Starts an upload at once, and waits until it has reached `sequence`, but only briefly while
  // uploads fail. Returns get_archived_sequence().
  Sequence wait_until_archived(AccountId account, Sequence sequence, TimePoint deadline);
  // An owned account's record has changed.
  void request_refresh() { is_refresh_due_ = true; }
  // Likewise, for a name that `account` has just got.
  void report_new_name(AccountId account);
  // Replaces an owned account's archived history by a snapshot, and starts to erase it from the
  // packs.
  Result<void> erase_history(AccountId account, const CancellationCheck& check_cancelled);
  // Starts to erase all objects of an account that has no owner.
  Result<void> purge_account(AccountId account) { return collector_.purge_account(account); }

 private:
  // One period in which this server owns an account under one name.
  struct Ownership {
    txn::CopyKey key;
    Epoch epoch{};
    std::string name;
    std::string previous_owner;
    // Whether the name or the placement has changed during this ownership. A position from before
    // may have the same ones, but not the archive's last ones.
    bool is_metadata_changed = false;
    std::string placement;              // From encode_placement().
    std::optional<WallTime> name_time;  // When the account got `name`, if this server knows that.
    // `mutex_` guards the rest.
    bool has_read_states = false;  // No update starts before that.
    bool is_known_to_be_archived = false;
    std::optional<Timeline> diverged_timeline;  // Its packs have a commit that the copy lacks.
    std::optional<Origin> origin;               // Known after an adoption or the first update.
    Head archived;                              // In packs or segments.
    TimePoint archived_time;       // The archive has every commit that was applied by then.
    bool is_lag_measured = false;  // That time was read from a commit, and is no estimate.
    bool is_idle = false;  // It is not in `active_ownerships_`; `idle_time_` replaces that time.
    // The size of the commits that only packs have, and when the first of them was packed.
    std::uint64_t packed_bytes = 0;
    TimePoint packed_time = kNoDeadline;
    std::optional<AccountWriter::Outcome> last_outcome;
    TimePoint update_time;   // Of the next update.
    TimePoint listing_time;  // Of the next update that lists the stored objects.
    TimePoint check_time;    // Of the next update that reads them.
    std::uint64_t check_number = 0;
    int failure_count = 0;  // Of the latest updates.
    bool is_updating = false;
    std::string damage;  // What the last check has found.
    std::string problem;
  };
  using Ownerships = std::map<AccountId, std::shared_ptr<Ownership>>;
  enum class UpdateKind : std::uint8_t { kAppend, kList, kCheck, kErase };

  Result<void> check_running() const override;
  bool request_segments(AccountId account) override;

  std::shared_ptr<const Ownerships> get_ownerships() const;
  std::shared_ptr<txn::Account> find_owned_copy(const Ownership& ownership) const;
  // Returns false if the archiver has stopped.
  bool wait_for_cycle(TimePoint time);
  Result<void> run_cycle();
  Result<void> load_cluster_id();

  // archiver_ownerships.cpp
  void track_ownerships();
  // Makes the cycles visit `ownership` until it has nothing to upload and no update is near.
  void activate_ownership(const std::shared_ptr<Ownership>& ownership) TDB_REQUIRES(mutex_);
  // Also activates those that have committed.
  std::vector<std::shared_ptr<Ownership>> list_active_ownerships();
  Result<void> adopt_positions();
  // Fails if the copy does not serve, as after the position has shown that it lacks commits.
  Result<void> adopt_position(Ownership& ownership, const ArchivedPosition& position);
  Result<void> publish_state();

  // archiver_lag.cpp
  // For an account whose position is unknown: its previous owner is taken to have reached the
  // archive for as long as this server has.
  TimePoint estimate_archived_time() const;
  void measure_lag(Ownership& ownership, txn::Account& account, Sequence archived);
  // Counts all retained commits as missing, if an account has no position and cannot get one.
  void measure_stalled_lags(bool has_cycle_failed);
  void load_contact_time();
  void record_contact(TimePoint time);

  // Returns whether commits remain that did not fit.
  Result<bool> upload_pack();

  // archiver_updates.cpp
  void start_updates();
  // Returns false while an update of the account runs, also under an earlier ownership. That one
  // could otherwise archive its name last.
  bool try_begin_update(Ownership& ownership) TDB_REQUIRES(mutex_);
  // Requires: try_begin_update() has succeeded.
  Result<void> update_account(Ownership& ownership, UpdateKind kind,
                              const CancellationCheck& check_request);
  void record_outcome(Ownership& ownership, const AccountWriter::Outcome& outcome,
                      TimePoint start_time) TDB_REQUIRES(mutex_);

  const Dependencies parts_;
  Runtime& runtime_;
  const ArchiveOptions options_;
  const std::string server_;
  const std::string cluster_id_path_;
  const std::string contact_time_path_ = cluster_id_path_ + "-contact";
  GarbageCollector collector_;
  mutable std::atomic<bool> is_refresh_due_ = true;
  // An account that `ownerships_` lacks has arrived since then.
  std::atomic<TimePoint> tracking_time_ = runtime_.now();
  // The start of the last successful cycle, also of an earlier process.
  std::atomic<TimePoint> contact_time_ = runtime_.now();
  std::atomic<bool> is_state_changed_ = true;
  std::atomic<bool> is_cycle_requested_ = false;
  // Only the pack task uses these.
  bool has_contact_time_ = false;
  TimePoint contact_store_time_ = runtime_.now();  // When to write it to its file again.
  bool has_loaded_packed_accounts_ = false;
  std::uint64_t role_version_ = 0;
  ProgressWatcher watcher_;
  std::uint64_t lost_member_count_ = 0;
  TimePoint refresh_time_;
  std::optional<TimePoint> state_time_;      // When the state was last published.
  std::map<AccountId, std::string> owners_;  // Of the accounts that have a replica here.

  mutable Mutex mutex_;
  std::shared_ptr<const Ownerships> ownerships_ TDB_GUARDED_BY(mutex_) =
      std::make_shared<Ownerships>();
  Ownerships active_ownerships_ TDB_GUARDED_BY(mutex_);
  TimePoint idle_time_ TDB_GUARDED_BY(mutex_);  // No idle account had committed by then.
  std::map<AccountId, WallTime> reported_name_times_ TDB_GUARDED_BY(mutex_);  // Not yet tracked.
  std::set<AccountId> updating_accounts_ TDB_GUARDED_BY(mutex_);
  std::size_t update_task_count_ TDB_GUARDED_BY(mutex_) = 0;
  std::size_t check_count_ TDB_GUARDED_BY(mutex_) = 0;  // Queued or running.
  std::deque<std::pair<std::shared_ptr<Ownership>, UpdateKind>> update_queue_
      TDB_GUARDED_BY(mutex_);
  std::string problem_ TDB_GUARDED_BY(mutex_);
  std::string collector_problem_ TDB_GUARDED_BY(mutex_);
  bool has_found_marker_ TDB_GUARDED_BY(mutex_) = false;
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::archive
