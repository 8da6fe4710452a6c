#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/sync.h"
#include "cluster/replication/catch_up.h"
#include "cluster/replication/outgoing_links.h"
#include "cluster/replication/quorum.h"

namespace tenantdb::cluster {

struct FeedStatus {
  FeedPhase phase = FeedPhase::kAttaching;
  std::string detail;                  // In kQueued, what it waits for.
  std::optional<Error> error;          // In kFailed.
  std::optional<AttachAction> action;  // Once the logs have been compared.
  Sequence durable{};                  // On the replica, from kCatchingUp on.
  Sequence applied{};
  std::uint64_t backlog_bytes = 0;  // Unapplied on the replica, unless that is a single commit.
  std::uint64_t witness_bytes = 0;  // The size of a witness's log.
  std::uint64_t witness_share_bytes = UINT64_MAX;  // See WitnessBudget.
  std::uint64_t witness_write_rate = 0;            // 0 while the log is within that share.
  Duration round_trip{};
  bool is_peer_draining = false;
  bool is_peer_disk_confirmed = false;        // False until the first heartbeat.
  std::optional<bool> supports_member_lists;  // See ServerRecord; once the replica has answered.
  bool has_replay_backlog = false;            // So long that it would delay a failover.
  bool are_links_congested = false;           // See CommitPressure::is_congested().
  // Of the latest probe; both are empty while it is unanswered.
  std::optional<Duration> probe_latency;
  std::optional<Error> refusal;
};

// The owner's end of the replication of one account to one copy: it attaches on the link, compares
// the logs, catches the replica up and then follows. After a failure, the owner starts a new feed.
// Thread-safe.
class OutgoingFeed final : public OutgoingEndpoint,
                           public std::enable_shared_from_this<OutgoingFeed>,
                           private txn::ProgressObserver,
                           private CatchUp::Observer {
 public:
  struct Parameters {
    AccountRecord record;
    CopyLocation replica;
    changelog::Head base;           // The end of the log when this server became the owner.
    bool follows_handover = false;  // The replica is known to hold exactly `base`, durably.
    bool is_owner_current = false;
    bool is_in_use = false;  // See Urgency.
    std::shared_ptr<txn::Account> account;
    std::shared_ptr<Quorum> quorum;
    std::shared_ptr<CopyProgress> progress;
    // Called when the status changes, other than in its sequences. Must not suspend.
    std::function<void()> notify_owner;
  };

  OutgoingFeed(ReplicationContext& context, OutgoingLinks& links, Parameters parameters);

  // Each is called once, by the owner. Neither waits for the network.
  void start();
  void close();

  FeedStatus get_status() const;
  // Whether a commit of the account waits for the link's window or for backpressure.
  bool has_waiting_commit() const { return share_->has_waiting_commit(); }
  TimePoint get_attach_progress_time() const { return share_->get_attach_progress_time(); }
  // Notifies the owner once the replica is durable through `sequence`.
  void watch_durable(Sequence sequence);
  // Whether each commit watermark is sent at once. Otherwise it waits for the next records or the
  // next heartbeat, which saves messages and leaves the replica's replay slightly behind.
  void set_eager(bool is_eager);
  // Tells the replica of a new version of the record, and so of its role.
  void send_record(const AccountRecord& record);
  void send_cutover_end(Duration delay);
  // These follow the records that have been sequenced. Require: kFollowing. With
  // `warms_replica`, the replica also loads the account's cached rows, and until then only probes
  // with a full AdvanceExport pass.
  void send_probe(std::string transactions_ahead, bool warms_replica);
  void send_handover(wire::Handover handover);

 private:
  bool fill_message(wire::FeedMessage& message) override;
  void handle_message(wire::FeedMessage& message) override;
  void handle_link_failure(const Error& error) override { fail(error); }
  void handle_heartbeat(const Heartbeat& heartbeat) override;
  void on_progress(const txn::Progress& progress) override;
  void report_phase(FeedPhase phase, std::string detail) override;
  void report_witness_budget(const wire::FeedMessage& message);
  void report_replica(Sequence durable, Sequence applied, std::uint64_t unapplied_bytes) override;

  // An idle feed gets no heartbeats.
  void request_heartbeat();
  bool has_unsent_handover() const;
  void handle_passed_probe();
  void start_warm_up_if_due();
  void report_probe_if_complete();
  Result<void> warm_replica();
  void start_catch_up(const wire::AttachReply& attach_reply);
  Result<void> catch_up_replica(const wire::AttachReply& attach_reply);
  Result<void> continue_handover();
  Result<void> continue_witness_log(const wire::AttachReply& attach_reply);
  bool feeds_witness() const { return is_witness(parameters_.record, parameters_.replica); }
  void start_following(std::unique_ptr<txn::CommitStream> records);
  // Whether the replica has left a commit unacknowledged for too long, while its link has made no
  // progress towards it.
  bool check_stall(Sequence durable, TimePoint now) TDB_REQUIRES(lock_);
  void fail(Error error);

  ReplicationContext& context_;
  const Parameters parameters_;
  txn::Account& account_;
  const std::shared_ptr<OutgoingLink> link_;
  FeedStreams streams_;
  std::shared_ptr<LinkWindow::Share> share_;  // Set by start().
  std::atomic<bool> is_following_ = false;
  std::atomic<bool> is_eager_ = false;
  std::atomic<bool> is_heartbeat_requested_ = false;
  txn::Progress observed_progress_;  // Guarded by the account's lock.

  // Set before `is_following_`, and then used only by the link's sending task.
  std::unique_ptr<txn::CommitStream> records_;

  mutable SpinLock lock_;
  FeedStatus status_ TDB_GUARDED_BY(lock_);
  std::optional<Sequence> watched_sequence_ TDB_GUARDED_BY(lock_);
  std::optional<Sequence> unsent_follow_ TDB_GUARDED_BY(lock_);
  std::optional<Sequence> unsent_probe_ TDB_GUARDED_BY(lock_);
  std::string unsent_transactions_ TDB_GUARDED_BY(lock_);  // Of `unsent_probe_`.
  std::optional<wire::Handover> unsent_handover_ TDB_GUARDED_BY(lock_);
  TimePoint probe_time_ TDB_GUARDED_BY(lock_);
  bool is_probe_partial_ TDB_GUARDED_BY(lock_) = false;  // Its export is, so no fence follows it.
  bool has_probe_passed_ TDB_GUARDED_BY(lock_) = false;  // And has yet to be reported.
  bool is_warming_up_ TDB_GUARDED_BY(lock_) = false;
  bool is_warm_up_due_ TDB_GUARDED_BY(lock_) = false;
  Sequence sent_committed_ TDB_GUARDED_BY(lock_){};
  Sequence stall_sequence_ TDB_GUARDED_BY(lock_){};  // Was durable on the owner at `stall_time_`.
  TimePoint stall_time_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
