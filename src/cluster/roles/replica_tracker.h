#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/move/convergence.h"
#include "cluster/node_context.h"
#include "cluster/replication/outgoing_feed.h"
#include "cluster/roles/owner_policy.h"

namespace tenantdb::cluster {

// An owner's view of one replica copy. It keeps a feed to it running, judges its health, and slows
// the account if the replica cannot catch up otherwise.
class ReplicaTracker {
 public:
  ReplicaTracker(NodeContext& context, OutgoingFeed::Parameters parameters);
  ReplicaTracker(const ReplicaTracker&) = delete;
  ~ReplicaTracker();

  // Takes in the feed's status, and starts a new feed if one is due. Returns when to call it again.
  TimePoint update(const AccountRecord& record, bool is_owner_current);

  // `is_standby` selects the stricter timeout.
  ReplicaState get_state(bool is_standby) const;
  const CopyLocation& get_location() const { return parameters_.replica; }
  const FeedStatus& get_status() const { return status_; }
  const CopyProgress& get_progress() const { return *parameters_.progress; }
  const WriteThrottle& get_throttle() const { return throttle_; }
  bool has_followed() const { return has_followed_; }
  // nullptr unless it is following.
  OutgoingFeed* get_following_feed() const;
  // The error that ended the previous feed, until a later one has got further.
  const std::optional<Error>& get_error() const { return error_; }
  // The time since it last followed, made progress, or waited in a queue.
  Duration get_stall_duration() const { return context_.now() - progress_time_; }
  std::uint64_t get_lag_commits() const;
  std::uint64_t get_pinned_bytes() const;
  // What it waits for or why it fails; empty while it makes progress.
  std::string describe_delay() const;

  // Gives a standby a full timeout from now.
  void restart_timeout() { following_time_ = context_.now(); }
  // Makes the next copy start from a snapshot.
  void forbid_history_replay() { parameters_.progress->may_replay_history = false; }

 private:
  void take_status(TimePoint now);
  void close_feed();
  // Requires: the feed is not following.
  bool has_standby_failed() const;
  // Accounts for pinned bytes and feeds the throttle, while the replica is behind.
  void sample_lag(TimePoint now);

  NodeContext& context_;
  OutgoingFeed::Parameters parameters_;
  std::shared_ptr<OutgoingFeed> feed_;
  FeedStatus status_;
  std::optional<Error> error_;
  bool has_followed_ = false;
  TimePoint retry_time_;
  Duration retry_delay_ = kRetryInterval;
  TimePoint following_time_;
  TimePoint progress_time_;
  std::uint64_t observed_copied_bytes_ = 0;
  TransferScheduler::PinnedBytes tail_bytes_;
  WriteThrottle throttle_;
};

}  // namespace tenantdb::cluster
