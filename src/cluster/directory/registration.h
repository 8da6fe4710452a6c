#pragma once

#include <cstddef>
#include <optional>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/checked_directory.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/head_reports.h"
#include "cluster/directory/number_files.h"
#include "cluster/directory/registration_policy.h"
#include "net/rpc.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// This server's record in the directory. Thread-safe.
class Registration {
 public:
  // What the directory held of the process whose name this one has taken.
  struct PreviousProcess {
    Incarnation incarnation{};
    std::uint64_t directory_term = 0;  // See ServerRecord.
  };

  // Registers an RPC handler.
  Registration(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
               DirectoryWriter& writer, net::RpcNode& rpc, txn::Store& store,
               HeadReports& head_reports, ServerIdentity identity);

  // Takes the server's name if decide_registration() allows it. Fails with
  // kFailedPrecondition if the name belongs to another server, or the disk to another name. Other
  // errors may be retried; if the directory is older than the disk, they last until its rebuild.
  Result<ServerRecord> register_server();
  // Whether this process has started after a crash of the machine, or from an image of its disk.
  bool has_rebooted() const { return has_rebooted_; }
  // Whether the previous process may still serve the accounts that are set to one copy, under its
  // ServerLease. Never suspends.
  bool awaits_account_lease() const { return awaits_account_lease_; }
  // Returns once that has ended, or `stopped` is set.
  void await_account_lease(Event& stopped);
  // Returns whether register_server() is due again, because the directory has lost data or has been
  // rebuilt. Reads the directory every few seconds, which also detects a replacement.
  bool has_expired();
  // Reads `keys` in one request with that periodic read, which has_expired() then omits.
  Result<std::vector<DirectoryEntry>> read_with_registration(std::vector<std::string> keys);
  // Fails with kFailedPrecondition while a server has been silent since before the directory's term
  // in which this process started. It may know a state that an old copy of etcd's files lacks.
  // Calls `verify_server` for each that answers, but has not reached the directory since.
  Result<void> check_silent_servers(
      absl::FunctionRef<Result<void>(const std::string&)> verify_server);
  // Makes that check treat `term` as the one in which this process started.
  void require_server_check(std::uint64_t term) { unverified_term_ = term; }
  // Suspends the writer for a rebuild, and returns the registration that the rebuild is to write.
  // Fails unless this server's directory awaits one.
  Result<ServerRecord> suspend_registration();
  // Call it with proof that the directory has lost data. Makes every process refuse the directory,
  // and returns a kUnavailable error.
  Error request_rebuild(const std::string& reason);
  // Why this server waits for a rebuild, if it does. Never suspends.
  std::optional<std::string> get_rebuild_reason() const;
  ServerRecord get_record();
  PreviousProcess get_previous_process();
  Revision get_revision();
  // The directory has lost data if it holds an older registration of this disk. Never suspends.
  Revision get_min_revision() const { return min_revision_; }
  std::uint64_t get_store_id() const { return store_.get_identity().store_id; }
  // Returns the revision of the write.
  Result<Revision> rewrite_record();
  // Rewrites the record first, unless that was done in the directory's current term.
  Result<TermCondition> make_term_condition();
  // The same without a write, so it may belong to an earlier term.
  TermCondition get_term_condition();
  // When the record, and so its WAL watermark, was last written, or a few seconds earlier.
  TimePoint get_write_time();
  // Returns the highest generation that this process or its disk has seen. It first notes the next
  // one on the disk, so that no later rebuild reuses a generation that only gateways remember.
  Result<Generation> reserve_generation();

  // Whether the disk has just taken the place of another, and so may be the mount point of a
  // missing volume. Never suspends.
  bool has_unconfirmed_disk() const { return runtime_.get_wall_time() < confirmation_time_.load(); }
  // Fails with kPermissionDenied in that case.
  Result<void> check_disk_confirmation() const;
  // Notes on the disk that this process no longer serves, which lets the disk start at any address.
  // Also tries to renew the watermark, so that the next start detects any earlier image.
  Result<void> record_stop();

  // Call it once every record that names this server reflects a rolled-back disk.
  Result<void> clear_rollback();
  // `draining` == false also confirms the disk.
  Result<void> set_draining(bool draining);
  // Rewrites the record if that is due. `load` need not have its disk fields set.
  // `placement_revision` is the highest revision of the records of this server's accounts.
  Result<void> report_load(const ServerLoad& load, Revision placement_revision);
  // Afterwards, a start detects a directory from before `revision` without any copy's label. Does
  // not fail on a full disk, where the deletion of a copy must go ahead.
  Result<void> save_placement_revision(Revision revision);

 private:
  Result<std::vector<DirectoryEntry>> check_registration(std::vector<std::string> keys)
      TDB_REQUIRES(mutex_);
  enum class DataLoss : std::uint8_t {
    kProven,
    kSuspected,  // The disk may come from another cluster, or etcd may have given a stale read.
  };

  // Leaves this server's addresses for `directory rebuild`, and returns a kUnavailable error.
  Error await_rebuild(DataLoss data_loss, const std::string& reason);
  Result<void> write_rebuild_request(DataLoss data_loss);
  Result<GenerationRecord> read_generation() const;
  // The process identifier of `server`, or empty if another server has its address.
  Result<std::string> identify_process(const ServerIdentity& server);
  Result<FleetFacts> collect_fleet_facts() const;

  Result<void> load_saved_revision() TDB_REQUIRES(mutex_);
  // `holder` is the entry of the incarnation key.
  Result<RegistrationFacts> collect_facts(const DirectoryEntry& registration,
                                          const DirectoryEntry& holder) TDB_REQUIRES(mutex_);
  // Succeeds if the process may register.
  Result<void> apply_policy(RegistrationFacts& facts) TDB_REQUIRES(mutex_);
  void record_start() TDB_REQUIRES(mutex_);
  Result<void> write_record(ServerRecord record) TDB_REQUIRES(mutex_);
  Result<void> save_revision(Revision revision) TDB_REQUIRES(mutex_);

  Runtime& runtime_;
  const NumberFiles files_;
  CheckedDirectory& directory_;
  DirectoryWriter& writer_;
  net::RpcNode& rpc_;
  txn::Store& store_;
  HeadReports& head_reports_;
  const ServerIdentity identity_;
  const std::string process_id_;  // Random.
  const std::string key_;
  std::atomic<WallTime> confirmation_time_{};  // That of `record_`.
  // The directory's term at the first registration; 0 once check_silent_servers() has passed.
  std::atomic<std::uint64_t> unverified_term_ = 0;
  // The higher of `saved_revision_` and the revision of the latest write.
  std::atomic<Revision> min_revision_ = kAbsent;
  std::atomic<bool> has_rebooted_ = false;
  std::atomic<bool> awaits_account_lease_ = false;
  mutable SpinLock reason_lock_;
  std::optional<std::string> rebuild_reason_ TDB_GUARDED_BY(reason_lock_);
  Mutex mutex_;  // Held during a write.
  ServerRecord record_ TDB_GUARDED_BY(mutex_);
  PreviousProcess previous_process_ TDB_GUARDED_BY(mutex_);
  bool has_registered_ TDB_GUARDED_BY(mutex_) = false;
  bool must_await_lease_ TDB_GUARDED_BY(mutex_) = false;
  Revision revision_ TDB_GUARDED_BY(mutex_) = kAbsent;
  Revision saved_revision_ TDB_GUARDED_BY(mutex_) = kAbsent;
  TermCondition term_condition_ TDB_GUARDED_BY(mutex_);  // From the first write in its term.
  TimePoint write_time_ TDB_GUARDED_BY(mutex_);
  TimePoint check_time_ TDB_GUARDED_BY(mutex_);
  bool is_outdated_ TDB_GUARDED_BY(mutex_) =
      false;  // At that check, until has_expired() reports it.
};

}  // namespace tenantdb::cluster
