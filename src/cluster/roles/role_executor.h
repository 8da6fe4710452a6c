#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cluster/replication/incoming_feed.h"
#include "cluster/roles/local_copies.h"
#include "cluster/roles/replica_set.h"
#include "cluster/roles/role_machine.h"

namespace tenantdb::cluster {

// The I/O around a RoleMachine: it gives the machine observations and events, and carries out its
// actions. Runs on `actor`.
class RoleExecutor {
 public:
  RoleExecutor(NodeContext& context, Actor& actor, RoleMachine& machine, LocalCopies& copies);

  // Calls `event` with a current observation, and carries out the resulting actions.
  void dispatch(absl::FunctionRef<void(RoleMachine&)> event);
  // Advances the machine until it has nothing to do. Returns when to call it again.
  TimePoint run_machine();

  // Follows `feed`, unless the machine refuses.
  Result<void> attach_feed(std::shared_ptr<IncomingFeed> feed, const AccountRecord& record,
                           const wire::Attach& attach);
  // nullptr if there is none.
  IncomingFeed* get_feed() const { return feed_.get(); }
  void receive_handover(const IncomingFeed& feed, const AccountRecord& record,
                        wire::Handover handover, TimePoint arrival_time);

  // Stops serving if this owner lacks the commits up to `watermark`.
  void check_watermark(CommitWatermark watermark);
  // Why an owner cannot serve without an operator.
  std::optional<Error> find_owner_error() const;
  // Makes this server's router reflect the machine.
  void update_route();
  void displace_route() { route_->displace(); }
  std::optional<Result<void>> take_command_result() {
    return std::exchange(command_result_, std::nullopt);
  }

 private:
  using Event = std::function<void(RoleMachine&)>;

  struct ReceivedHandover {
    std::string carried_transactions;
    TimePoint arrival_time;
  };

  void observe();
  // Reads the record while the actor waits, which suits a server that has no copy to serve from.
  Result<void> refresh_record();
  // Requires: the machine is serving.
  CommitWatermark get_inherited_log() const;
  bool are_standbys_degraded() const;
  Departure find_departure();
  // Returns when this account may start to leave, or kNoDeadline while it waits for its turn.
  TimePoint schedule_departure();
  // Ends the ticket of a move that is over, or slow. Returns when to call it again.
  TimePoint release_departure_ticket();
  // Runs `request` in the background, and dispatches the event that it returns.
  void start_request(std::function<Event()> request);
  txn::Account& get_account() const { return *copies_.get_named_copy(); }

  void perform(const action::ReadRecord& action);
  void perform(const action::WriteRecord& action);
  void perform(const action::ChooseServer& action);
  void perform(const action::ChooseWitness& action);
  void perform(const action::FetchWitnessLog& action);
  void perform(const action::ReviewStandby& action);
  void perform(const action::MeasureFormerLogs& action);
  void perform(const action::CheckArchive& action);
  void perform(const action::SendRecord& action);
  void perform(const action::AvoidServer& action);
  void perform(const action::CloseFeed& action);
  void perform(const action::AddTakeoverIntent& action);
  void perform(const action::BeginOwnership& action);
  void perform(const action::SetQuorum& action);
  void perform(const action::StartServing& action);
  void perform(const action::EndOwnership& action);
  void perform(const action::PublishOwner& action);
  void perform(const action::ReportChange& action);
  void perform(const action::FinishCommand& action);

  // These are in role_executor_cutover.cpp.
  void perform(const action::SendProbe& action);
  void perform(const action::Fence& action);
  void perform(const action::Unfence& action);
  void perform(const action::SendHandover& action);
  void perform(const action::ReportMoveEnd& action);
  Result<bool> send_probe(bool is_first);
  Result<void> fence_account(bool may_roll_back);
  void acknowledge_handover();
  void report_cutover_end(TimePoint import_time);

  NodeContext& context_;
  Actor& actor_;
  RoleMachine& machine_;
  LocalCopies& copies_;
  std::shared_ptr<RouteEntry> route_;
  std::shared_ptr<IncomingFeed> feed_;
  std::unique_ptr<ReplicaSet> replicas_;             // Only an owner has one.
  std::shared_ptr<ReadConfirmer> handed_over_term_;  // Until the next owner attaches.
  TimePoint observation_time_ = kNoDeadline;  // When the observation changes without a wake-up.
  std::optional<TimePoint> detach_time_;      // Since when the standby has had no feed.
  CopyId watched_owner_{};                    // The one that `detach_time_` refers to.
  std::optional<TimePoint> departure_time_;
  std::unique_ptr<DepartureQueue::Ticket> departure_ticket_;
  std::optional<Result<void>> command_result_;

  // These pass data from one action of a cutover to the next.
  std::weak_ptr<txn::TransactionManager> probed_transactions_;
  std::shared_ptr<txn::TransactionManager> fenced_transactions_;
  std::string exported_transactions_;
  std::optional<ReceivedHandover> received_handover_;
  WallTime fence_wall_time_;
};

}  // namespace tenantdb::cluster
