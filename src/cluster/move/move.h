#pragma once

#include <limits>
#include <optional>
#include <string>

#include "cluster/move/convergence.h"
#include "cluster/options.h"
#include "cluster/replication/replica_view.h"
#include "cluster/status.h"

namespace tenantdb::cluster {

// The source's record of one move: its status, when to probe, and when to give up. It does no I/O,
// and holds no fence; RoleMachine runs the cutover.
class Move {
 public:
  enum class Step : std::uint8_t {
    kWait,
    kSendFirstProbe,  // The destination holds no transactions from earlier probes.
    kSendProbe,
    kCutOver,  // A probe has just predicted a short pause.
  };

  // Requires: `record` has a move.
  Move(const ClusterOptions& options, const AccountRecord& record, TimePoint now);

  const MoveStatus& get_status() const { return status_; }
  // Set once the move cannot succeed, which the directory may not show yet.
  const std::optional<std::string>& get_failure() const { return failure_; }
  // Whether the latest probe predicted a short pause.
  bool has_converged() const { return has_converged_; }
  // When choose_step() must be called again, if the destination's view does not change.
  TimePoint get_wake_time() const { return wake_time_; }

  // Precedes choose_step(); the account counts as busy otherwise. With `is_idle`, no client has
  // used it lately.
  void observe_account(Sequence sequenced, bool is_idle) {
    sequenced_ = sequenced;
    is_idle_ = is_idle;
  }
  // `is_published`: the destination is the standby.
  Step choose_step(TimePoint now, const ReplicaView& destination, bool is_published);
  // Call it after each probe, with whether open transactions remain to be sent ahead.
  void record_probe(bool has_unexported_transactions);
  // Counts a fence. Returns whether it may interrupt large transactions that have delayed earlier
  // ones.
  bool record_fence(TimePoint now);
  void record_pause(Duration pause);
  void fail(std::string reason) { failure_ = failure_.value_or(std::move(reason)); }
  // Counts a copy that had to be started over. Too many fail the move.
  void record_copy_failure(const Error& error);
  // Postpones the next probe after a failed attempt, so that writes get most of the time.
  void back_off(TimePoint now, std::string reason);
  // As back_off(), after a fence that was lifted. One that cost little is soon tried again.
  void record_lifted_fence(TimePoint now, Duration pause, std::string reason);
  // Returns the final status.
  MoveStatus finish(MovePhase phase, std::string detail);

 private:
  std::optional<std::string> find_failure(TimePoint now, const ReplicaView& destination) const;
  void track_lag(TimePoint now, const ReplicaView& destination);
  void reset_lag();
  void track_feed_losses(TimePoint now, const ReplicaView& destination);
  Step choose_probe_step(TimePoint now, FeedId feed_id, const FeedStatus& feed, bool is_published);
  Step evaluate_probe(TimePoint now, const FeedStatus& feed, bool is_published);
  FenceTimer::Load get_load() const;
  bool yields_to_commits(TimePoint now, const FeedStatus& feed);
  void update_status(TimePoint now, const ReplicaView& destination);

  const ClusterOptions& options_;
  MoveStatus status_;
  std::optional<std::string> failure_;
  int copy_failure_count_ = 0;
  std::optional<TimePoint> copy_start_time_;
  TimePoint wake_time_ = kNoDeadline;

  std::optional<Sequence> sequenced_;
  bool is_idle_ = false;
  Sequence probe_start_{};  // `sequenced_` when the latest probe was sent.
  FenceTimer fence_timer_;
  bool has_converged_ = false;
  std::optional<FeedId> probed_feed_;    // It has an unanswered probe.
  std::optional<FeedId> exported_feed_;  // It has received every export ahead.
  bool has_unexported_transactions_ = false;
  // Of probes in a row that have left open transactions to send.
  std::uint64_t partial_probe_count_ = 0;
  std::uint64_t max_partial_probe_count_ = 0;
  Sequence probed_applied_{};
  TimePoint next_probe_time_;
  TimePoint progress_time_;  // When a probe last passed, or probing began.
  // Since when probes have been too slow. A slow disk also ends feeds, so a new
  // feed does not reset it.
  TimePoint slow_probe_time_ = kNoDeadline;
  // Since when the destination, with its copy complete, has reported a degraded disk.
  TimePoint degraded_time_ = kNoDeadline;
  bool was_following_ = false;
  // These cover the feeds that have ended since one followed for a whole stall timeout.
  int lost_feed_count_ = 0;
  TimePoint first_loss_time_;
  TimePoint following_start_time_;
  // These cover the time since the destination last accepted a probe.
  bool has_lost_feed_ = false;
  std::uint64_t min_lag_commits_ = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t min_lag_bytes_ = std::numeric_limits<std::uint64_t>::max();
  TimePoint lag_progress_time_ = kNoDeadline;  // When either minimum last fell.
  Duration backoff_;
  std::string delay_reason_;
  std::optional<TimePoint> first_fence_time_;
  std::optional<TimePoint> first_yield_time_;
};

}  // namespace tenantdb::cluster
