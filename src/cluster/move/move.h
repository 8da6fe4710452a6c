#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/move/convergence.h"
#include "cluster/node_context.h"
#include "cluster/roles/replica_tracker.h"
#include "cluster/roles/tracked_record.h"

namespace tenantdb::cluster {

// The source's side of one move, from the record's `move` to the switch. The destination is copied
// like any replica; this class probes it, fences the account and hands it over. See docs/moves.md.
class Move {
 public:
  Move(NodeContext& context, TrackedRecord& record, txn::Account& account);
  Move(const Move&) = delete;
  // Reports the outcome that the record shows. It does not lift a fence.
  ~Move();

  MoveId get_id() const { return status_.id; }
  const std::string& get_destination() const { return status_.destination; }
  bool is_fenced() const { return fence_.has_value(); }
  // Requires: is_fenced().
  TimePoint get_switch_deadline() const {
    return fence_->start_time + context_.get_options().switch_timeout;
  }

  // Lifts the fence if the record proves that the destination can no longer switch. Requires: this
  // server is the record's owner.
  void check_fence();
  // Returns when it must run again.
  TimePoint step(const ReplicaTracker& destination);
  // Counts a copy that had to be started over. Too many fail the move.
  void record_copy_failure(const Error& error);

 private:
  struct Fence {
    std::shared_ptr<txn::TransactionManager> transactions;
    FeedId feed_id;
    Revision revision;  // The destination may switch for as long as the record is at this one.
    TimePoint start_time;
  };

  std::optional<std::string> find_failure(const ReplicaTracker& destination) const;
  TimePoint await_switch(const ReplicaTracker& destination);
  TimePoint probe_destination(OutgoingFeed& feed, const FeedStatus& feed_status);
  Result<void> send_probe(OutgoingFeed& feed);
  Result<void> fence_account(OutgoingFeed& feed);
  void record_pause(TimePoint start_time);
  void back_off(std::string reason);
  void publish_status(const ReplicaTracker& destination);

  NodeContext& context_;
  TrackedRecord& record_;
  txn::Account& account_;
  MoveStatus status_;
  std::optional<std::string> failure_;  // Decided, and possibly not yet in the directory.
  int copy_failure_count_ = 0;

  FenceTimer fence_timer_;
  std::optional<FeedId> probed_feed_;    // Has an unanswered probe.
  std::optional<FeedId> exported_feed_;  // Has received every export ahead, and refused none.
  bool has_unexported_transactions_ = false;
  int extra_probe_count_ = 0;
  Sequence probed_applied_{};
  TimePoint next_probe_time_;
  TimePoint passed_probe_time_;  // Or the time at which probing began.
  Duration backoff_;
  std::string delay_reason_;
  std::optional<TimePoint> first_fence_time_;
  WallTime last_fence_wall_time_;
  std::optional<Fence> fence_;
  std::optional<TimePoint> copy_start_time_;
};

}  // namespace tenantdb::cluster
