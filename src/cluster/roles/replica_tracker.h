#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/actor.h"
#include "cluster/move/convergence.h"
#include "cluster/node_context.h"
#include "cluster/replication/replica_view.h"

namespace tenantdb::cluster {

// An owner's view of one replica copy. It keeps a feed to it running, judges its health, and slows
// the account if the replica cannot catch up otherwise.
class ReplicaTracker {
 public:
  ReplicaTracker(NodeContext& context, const Actor& actor, OutgoingFeed::Parameters parameters);
  ReplicaTracker(const ReplicaTracker&) = delete;
  ~ReplicaTracker();

  // Takes in the feed's status, and starts a new feed if one is due. Returns when to call it again.
  TimePoint update(const AccountRecord& record, bool is_owner_current);
  // Only takes in the feed's status.
  void poll_feed();

  // `is_standby` selects the stricter timeout, which also applies to a witness.
  ReplicaView make_view(bool is_standby) const;
  const CopyLocation& get_location() const { return parameters_.replica; }
  std::uint64_t get_witness_write_rate() const { return status_.witness_write_rate; }
  std::uint64_t get_write_rate_limit() const { return throttle_.get_rate_limit(); }
  // nullptr unless it is following.
  OutgoingFeed* get_following_feed() const;

  // Gives a standby a full timeout from now.
  void restart_timeout() { following_time_ = context_.now(); }
  int get_copy_failure_count() const { return copy_failure_count_; }
  // For the successor of a failed copy on the same server. It starts from a snapshot.
  void inherit_copy_failures(int failure_count) {
    copy_failure_count_ = failure_count;
    parameters_.progress->may_replay_history = false;
  }

 private:
  ReplicaState get_state(bool is_standby) const;
  Duration get_stall_duration() const { return context_.now() - progress_time_; }
  std::uint64_t get_lag_commits() const;
  void close_feed();
  bool has_failed_repeatedly() const;
  // Frees the snapshot and the history that an interrupted transfer pins.
  void release_transfer();
  // See PeerClassifier.
  std::string describe_exclusion() const;
  // Requires: the feed is not following.
  bool is_on_probation() const;
  bool has_standby_failed() const;
  // Accounts for pinned bytes and feeds the throttle, while the replica is behind.
  void sample_lag(TimePoint now);
  void reset_lag();

  NodeContext& context_;
  const Actor& actor_;
  OutgoingFeed::Parameters parameters_;
  std::shared_ptr<OutgoingFeed> feed_;
  FeedStatus status_;
  std::optional<Error> error_;
  // The last kCorruption of the whole copy. A new feed does not clear it, because a damaged copy
  // follows each feed briefly before it rejects it.
  std::optional<Error> corruption_;
  int copy_failure_count_ = 0;
  bool has_followed_ = false;
  bool was_deferred_ = false;
  bool supports_member_lists_ = false;
  bool is_destination_ = false;
  TimePoint retry_time_;
  Duration retry_delay_;
  TimePoint following_time_;
  // When the link last delivered records that precede an unanswered attach.
  TimePoint attach_progress_time_ = TimePoint::min();
  // Of the failure that reached kMaxCopyFailures, or else of this copy's first failure.
  std::optional<TimePoint> copy_failure_time_;
  TimePoint progress_time_;
  std::uint64_t witness_bytes_ = 0;
  std::uint64_t observed_copied_bytes_ = 0;
  TransferScheduler::PinnedBytes tail_bytes_;
  WriteThrottle throttle_;
  TransferScheduler::ReleasedRate released_rate_;
};

}  // namespace tenantdb::cluster
