#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/sync.h"
#include "cluster/replication/copy_check.h"
#include "cluster/replication/incoming_feed.h"

namespace tenantdb::cluster {

// Completes and sends `reply`, which has the head of `copy`, for its log after `start_sequence`.
// Then answers a WitnessRead if one follows.
Result<void> serve_log(ReplicationContext& context, txn::Account& copy, Sequence start_sequence,
                       const wire::WitnessRequest& request, wire::WitnessReply reply,
                       net::RpcStream& stream);

// One witness on this server: the end of an account's log, and the feed that extends it. The store
// holds it as a copy that awaits a snapshot for ever, so nothing is applied. Thread-safe.
class StoredWitness final : public IncomingFeed::Host,
                            public std::enable_shared_from_this<StoredWitness> {
 public:
  // `record` names the witness. `copy` is nullptr unless an earlier process has stored it. A
  // record from before `min_trusted_revision` is checked against the directory before any feed.
  StoredWitness(ReplicationContext& context, AccountRecord record,
                std::shared_ptr<txn::Account> copy, Revision min_trusted_revision);

  // Follows `feed`, unless this server knows that its owner has been replaced.
  Result<void> attach_feed(const std::shared_ptr<IncomingFeed>& feed, const AccountRecord& record,
                           const wire::Attach& attach);
  // Completes and sends `reply` to `request`, and then answers a WitnessRead if one follows.
  Result<void> serve_request(const wire::WitnessRequest& request, const AccountRecord& record,
                             wire::WitnessReply reply, net::RpcStream& stream);
  // Ends an open feed with `reason`. The log stays.
  void reject_feed(const Error& reason);
  // Whether to call review_record(). Never suspends.
  bool is_review_due(TimePoint now) const;
  // Ends the witness if the account's record no longer names its log, and then returns a revision
  // from which on no record does.
  std::optional<Revision> review_record();
  // Fails while the log may hold commits that an operator's recovery has left out. Requires:
  // review_record() has returned a revision.
  Result<void> delete_log();
  // The account's name, if the log stays because the owner lacks its last commit. Never suspends.
  std::optional<std::string> find_diverged_account() const;
  // Deletes a diverged log, for an operator.
  Result<void> discard_log();
  // Returns the newest record that the witness has seen, if its log has been complete in this
  // process. No earlier process can then have been fenced by a record that is newer.
  std::optional<AccountRecord> find_current_record();
  // Returns the account's record if that names this witness and no standby, and the log is complete
  // but has had no feed for ClusterOptions::restore_delay.
  std::optional<AccountRecord> find_abandoned_record();

 private:
  Result<std::shared_ptr<txn::Account>> create_copy(
      const IncomingFeed& feed, std::optional<changelog::Head> snapshot_head) override;
  void observe_record(AccountRecord record) override;
  std::shared_ptr<Link> open_link(const std::string& /*server*/) override { return nullptr; }
  void handle_handover(std::shared_ptr<IncomingFeed>, wire::Handover) override {}
  void handle_cutover_end(Duration /*delay*/) override {}
  void handle_feed_end() override;
  void handle_read() override {}

  AccountRecord get_record() const;
  Result<void> read_record() TDB_REQUIRES(mutex_);
  // Whether the log holds every commit after its start.
  bool check_current() TDB_REQUIRES(mutex_);
  void close_feed(const Error& reason = {ErrorCode::kStaleEpoch, "the witness has been fenced"})
      TDB_REQUIRES(mutex_);
  // Returns whether the owner is known to have all of this log's acknowledged commits.
  bool compare_with_owner() TDB_REQUIRES(mutex_);

  ReplicationContext& context_;
  const txn::CopyKey key_;
  const Witness witness_;
  const Epoch first_epoch_;
  const Revision min_trusted_revision_;
  std::atomic<TimePoint> review_time_;
  std::atomic<TimePoint> feed_end_time_ = kNoDeadline;
  std::atomic<bool> has_diverged_ = false;

  mutable SpinLock record_lock_;
  AccountRecord record_ TDB_GUARDED_BY(record_lock_);  // The newest that this witness has seen.

  Mutex mutex_;
  std::shared_ptr<txn::Account> copy_ TDB_GUARDED_BY(mutex_);
  std::shared_ptr<IncomingFeed> feed_ TDB_GUARDED_BY(mutex_);
  Epoch feed_epoch_ TDB_GUARDED_BY(mutex_){};
  Epoch min_epoch_ TDB_GUARDED_BY(mutex_){};  // Of any later feed.
  bool has_read_record_ TDB_GUARDED_BY(mutex_) = false;
  bool is_current_ TDB_GUARDED_BY(mutex_) = false;  // Never stored: the disk may be an old image.
  bool is_retired_ TDB_GUARDED_BY(mutex_) = false;
  bool is_dropped_ TDB_GUARDED_BY(mutex_) = false;
  std::optional<CopyCheck> owner_check_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
