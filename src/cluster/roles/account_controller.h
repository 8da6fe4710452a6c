#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "cluster/actor.h"
#include "cluster/ownership.h"
#include "cluster/replication/damage_review.h"
#include "cluster/replication/retired_copies.h"
#include "cluster/roles/owner_role.h"
#include "cluster/roles/replica_role.h"
#include "cluster/roles/tracked_record.h"

namespace tenantdb::cluster {

// Gives this server's copy of one account the role that its record assigns: owner, replica, or
// none, in which case it deletes the copy and finishes. Its public functions are thread-safe.
class AccountController final : public Actor, public IncomingFeed::Host {
 public:
  struct State {
    CopyStatus status;
    bool is_confirmed = false;
    bool is_placement_settled = false;  // See OwnerRole.
    bool is_finished = false;           // It has no role and no copy, and never will again.
  };

  // `copies` are all of the account's in the store. With `restart_health`, the record is confirmed
  // first.
  AccountController(NodeContext& context, const AccountRecord& record,
                    std::vector<std::shared_ptr<txn::Account>> copies,
                    std::optional<CopyHealth> restart_health);

  State get_state() const;
  bool is_finished() const { return is_finished_; }
  // Returns the state once `predicate` holds for it or the controller has finished, or at
  // `deadline`.
  State wait_for_state(absl::FunctionRef<bool(const State&)> predicate, TimePoint deadline) const;
  // Updates the commit rate, and runs the timers that are due.
  void handle_timer(TimePoint now);

  // These never suspend.
  void observe_record(AccountRecord record) override;
  void handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                     AccountRecord record, wire::Attach attach);
  void handle_damage();

  // The operator's commands; see Node.
  Result<void> start_move(const std::string& destination);
  Result<void> cancel_move();
  Result<void> drop_account();
  Result<void> recover_account();

 private:
  Result<std::shared_ptr<txn::Account>> create_copy(
      const IncomingFeed& feed, std::optional<changelog::Head> snapshot_head) override;
  std::shared_ptr<Link> open_link(const std::string& server) override {
    return context_.links.open_link(server);
  }
  void handle_fence(std::shared_ptr<IncomingFeed> feed, wire::Fence fence) override;
  void handle_feed_end() override { wake(); }

  TimePoint step() override;
  TimePoint reconcile();
  CopyRole get_role() const;
  // Whether the local copy is the one that the record names.
  bool has_named_copy() const;
  // Makes `account_` that copy or nullptr, and retires the previous one. Requires: no `owner_`.
  void select_named_copy();
  // Ends the roles that the record no longer assigns.
  void release_roles();
  Result<void> confirm_copy();
  TimePoint run_owner();
  void prepare_replica();
  TimePoint clean_up();
  Result<void> accept_attach(const AccountRecord& record, const wire::Attach& attach);
  // Runs `command` on the owner, again if its write conflicts with another.
  Result<void> run_owner_command(absl::FunctionRef<Result<void>()> command);
  // Returns nullptr if no copy can serve.
  std::shared_ptr<txn::Account> choose_recovery_copy() const;
  Result<void> force_ownership();
  // Why an owner cannot serve without an operator.
  std::optional<Error> find_owner_error() const;
  void publish_state();

  NodeContext& context_;
  const std::string name_;
  const std::shared_ptr<RouteEntry> route_;
  TrackedRecord record_;
  std::shared_ptr<txn::Account> account_;
  RetiredCopies retired_copies_;
  DamageReview damage_review_;
  std::optional<CopyHealth> unconfirmed_health_;  // Set while a confirmation is due.
  RoleInheritance inheritance_;                   // For the next role.
  std::optional<OwnerRole> owner_;
  std::optional<ReplicaRole> replica_;
  TimePoint next_cleanup_time_ = TimePoint::min();
  std::atomic<bool> is_finished_ = false;

  mutable SpinLock state_lock_;  // Guards the members below.
  mutable ConditionVariable state_changed_;
  State state_;
  std::shared_ptr<txn::Account> published_account_;
  TimePoint tick_time_;
  std::uint64_t tick_commit_count_ = 0;
};

}  // namespace tenantdb::cluster
