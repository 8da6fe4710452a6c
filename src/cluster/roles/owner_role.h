#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/move/move.h"
#include "cluster/roles/owner_policy.h"
#include "cluster/roles/replica_tracker.h"
#include "cluster/roles/tracked_record.h"

namespace tenantdb::cluster {

// What a copy brings to its next role.
struct RoleInheritance {
  // It holds every committed record; see ReplicaLog::is_current.
  bool is_current = false;
  std::string carried_transactions;
  std::optional<TimePoint> fence_time;  // When the fence arrived, after a switch.
};

// A copy's time as the owner, which begins with a compare-and-swap by this process. It serves the
// account, keeps its standby and runs its moves, as choose_owner_action() decides. Runs on the
// account's actor.
class OwnerRole {
 public:
  // `wake` makes step() run soon, and must not suspend.
  OwnerRole(NodeContext& context, TrackedRecord& record, std::shared_ptr<txn::Account> account,
            RoleInheritance inheritance, std::function<void()> wake);
  // Stops serving.
  ~OwnerRole();

  // Returns when it must run again. Requires: the record names this copy as the owner.
  // With `needs_replacement`, it moves the account to the standby.
  TimePoint step(bool needs_replacement);

  bool is_serving() const { return is_serving_; }
  bool is_current() const { return is_current_; }
  // Whether the standby turned out to hold commits that this copy has lost.
  bool must_yield() const;
  // Whether it has its standby, or has found that it cannot have one now.
  bool is_placement_settled() const;
  std::string describe_delay() const;

  // Call it with the new owner's durable sequence when that server announces the switch. The
  // commits that are still waiting for the former standby then complete.
  void acknowledge_switch(const std::string& new_owner, Sequence durable);
  // Whether commits from before a fence are about to complete. Ending the role now would leave
  // their outcome unknown to their clients.
  bool is_finishing_commits() const;
  // Records a move to `destination`, unless there is one to that server already.
  Result<void> start_move(const std::string& destination);
  // Makes the move table reflect the record.
  void update_move();

 private:
  // Commits wait for the candidate from the start of a promotion until the record's next revision.
  struct Promotion {
    CopyId copy_id;
    Revision revision;
    Sequence sequence;  // The candidate may be published once it is durable through this one.
  };

  TimePoint update_replicas();
  Sequence update_quorum();
  const ReplicaTracker* find_tracker(const std::string& server) const;
  const ReplicaTracker* find_standby() const;
  OwnerView make_view(bool needs_replacement);
  bool is_standby_misplaced();

  Result<void> perform_action(OwnerAction action, const std::string& server);
  Result<void> start_serving();
  void log_switch(TimePoint attach_time);
  Result<void> drop_standby();
  Result<void> choose_candidate();
  Result<void> renew_candidate(const std::string& server);
  Result<void> begin_promotion(const std::string& server);
  Result<void> move_away();
  // Backs off before the next choice if there is no server.
  Result<std::string> choose_peer();
  TimePoint step_move();

  NodeContext& context_;
  TrackedRecord& record_;
  const std::shared_ptr<txn::Account> account_;
  const std::shared_ptr<Quorum> quorum_;
  const changelog::Head base_;
  const std::function<void()> wake_;
  std::string carried_transactions_;
  const std::optional<TimePoint> fence_time_;
  const TimePoint start_time_;
  TimePoint durable_time_;
  bool is_current_;
  bool is_serving_ = false;
  Epoch epoch_{};  // As the account knows it.
  std::uint64_t rate_limit_ = 0;

  std::map<CopyId, ReplicaTracker> trackers_;
  std::optional<Promotion> promotion_;
  TimePoint promotion_time_ = TimePoint::min();  // The earliest one.
  std::optional<Move> move_;
  bool has_failed_copy_ = false;
  bool has_chosen_candidate_ = false;  // Rather than inherited it from the previous owner.
  bool has_move_start_time_ = false;   // It is `next_choice_time_`.
  std::optional<CopyId> reviewed_standby_;
  bool is_reviewed_standby_misplaced_ = false;
  TimePoint next_choice_time_ = TimePoint::min();
  std::optional<Error> last_error_;  // Of the latest action.
};

}  // namespace tenantdb::cluster
