// The I/O of a cutover, on the source and then on the destination.

#include "base/log.h"
#include "cluster/peer_protocol.h"
#include "cluster/roles/role_executor.h"
#include "txn/cutover_guard.h"

namespace tenantdb::cluster {
namespace {

// A later first write is not logged, since the account was idle.
constexpr Duration kFirstWriteTimeout = 250ms;

}  // namespace

void RoleExecutor::perform(const action::SendProbe& action) {
  machine_.handle_probe_result(send_probe(action.is_first));
}

Result<bool> RoleExecutor::send_probe(bool is_first) {
  const AccountRecord& record = machine_.get_record();
  if (is_first && actor_.get_urgency(context_.now()) != Urgency::kIdle) {
    context_.route_publisher.announce_move(record);
  }
  TDB_ASSIGN(const auto transactions, get_account().get_transactions());
  probed_transactions_ = transactions;
  txn::AdvanceExport exported = transactions->export_ahead(is_first);
  replicas_->get_following_feed(record.move->destination)
      .send_probe(std::move(exported.bytes), /*warms_replica=*/is_first);
  return !exported.is_complete;
}

void RoleExecutor::perform(const action::Fence& action) {
  fence_wall_time_ = context_.replication.runtime.get_wall_time();
  const Result<void> result = fence_account(action.may_roll_back);
  observe();
  machine_.handle_fence_result(result);
}

Result<void> RoleExecutor::fence_account(bool may_roll_back) {
  const ClusterOptions& options = context_.get_options();
  TDB_ASSIGN(fenced_transactions_, get_account().get_transactions());
  const auto check_deferral = [this]() -> Result<void> {
    if (fenced_transactions_->get_cutover_guard().is_cutover_deferred()) {
      return Error{ErrorCode::kUnavailable,
                   "a kill, or a statement that an earlier move restarted, is running"};
    }
    return {};
  };
  TDB_TRY(check_deferral());
  TDB_TRY(fenced_transactions_->fence(context_.now() + options.fence_drain_timeout));
  TDB_TRY(check_deferral());  // A kill may have begun and committed since the first check.
  TDB_ASSIGN(exported_transactions_, fenced_transactions_->export_transactions(may_roll_back));
  // The destination syncs the same records meanwhile, and may then commit them without asking.
  const Sequence sequence = get_account().get_progress().sequenced.sequence;
  const TimePoint deadline = context_.now() + options.handover_timeout;
  TDB_TRY(get_account().wait_until_durable(sequence, deadline));
  // That requires any other standby to hold them as well.
  if (machine_.get_record().standbys.size() > 1) {
    TDB_TRY(get_account().wait_until_applied(sequence, deadline));
  }
  const std::optional<Error> feed_error =
      replicas_->get_following_feed(machine_.get_record().move->destination).get_status().error;
  return feed_error ? *feed_error : Result<void>();
}

void RoleExecutor::perform(const action::Unfence& /*action*/) {
  exported_transactions_ = std::string();
  if (fenced_transactions_) {
    std::exchange(fenced_transactions_, nullptr)->unfence();
  }
}

void RoleExecutor::perform(const action::SendHandover& /*action*/) {
  const TimePoint deadline = context_.now() + context_.get_options().get_decision_timeout();
  handed_over_term_ = replicas_->get_quorum().get_confirmer();
  handed_over_term_->begin_handover(machine_.get_record().epoch);
  // A fence does not stop the staging of uncommitted changes, so only this fixes the log's end.
  replicas_->get_quorum().stop_serving(deadline);
  const AccountRecord& record = machine_.get_record();
  wire::Handover handover;
  *handover.mutable_record() = to_wire(record);
  *handover.mutable_head() = to_wire(get_account().get_progress().sequenced);
  handover.set_carried_transactions(std::exchange(exported_transactions_, {}));
  replicas_->get_following_feed(record.owner.server).send_handover(std::move(handover));
  copies_.retain_until_applied(deadline);
  fenced_transactions_.reset();
}

void RoleExecutor::perform(const action::ReportMoveEnd& action) {
  if (const auto transactions = std::exchange(probed_transactions_, {}).lock()) {
    transactions->end_export();
  }
  const MoveStatus& status = action.status;
  context_.moves.update_move(status);
  log_info(
      "move {}: account={} destination={} write_pause_ms={:.2f} fence_count={} fence_time_us={} {}",
      get_phase_name(status.phase), status.account_name, status.destination,
      to_milliseconds(status.write_pause), status.fence_count,
      std::exchange(fence_wall_time_, {}).time_since_epoch().count(), status.detail);
}

void RoleExecutor::receive_handover(const IncomingFeed& feed, const AccountRecord& record,
                                    wire::Handover handover, TimePoint arrival_time) {
  dispatch([&](RoleMachine& machine) {
    const bool has_whole_log = feed_.get() == &feed &&
                               copies_.get_health() == CopyHealth::kIntact &&
                               get_account().get_progress().sequenced == from_wire(handover.head());
    if (machine.handle_handover(record, has_whole_log)) {
      received_handover_ = {std::move(*handover.mutable_carried_transactions()), arrival_time};
    }
  });
}

// The source's last commits complete by this report, even if no feed to the source follows.
void RoleExecutor::acknowledge_handover() {
  update_route();
  const Sequence sequence = get_account().get_progress().sequenced.sequence;
  const TimePoint deadline = context_.now() + context_.get_options().handover_timeout;
  if (get_account().wait_until_durable(sequence, deadline).ok()) {
    feed_->report_durable(sequence);
  }
  perform(action::CloseFeed{});
}

// With the fence time in the source's log, these lines give the time from fence to first write. A
// task writes them, so that they do not delay that write.
void RoleExecutor::report_cutover_end(TimePoint import_time) {
  const Duration sync_duration = import_time - received_handover_->arrival_time;
  const Duration import_duration = context_.now() - import_time;
  received_handover_.reset();
  replicas_->report_cutover_end(sync_duration + import_duration);
  // Reads will wait for the former standby as soon as its promotion begins.
  for (const CopyLocation& candidate : machine_.get_record().candidates) {
    if (const auto address = context_.replication.addresses.find_address(candidate.server)) {
      context_.replication.rpc.warm_up(*address, net::Lane::kConfirmation);
    }
  }
  context_.replication.tasks.spawn(
      "first write",
      [&runtime = context_.replication.runtime, account = copies_.get_named_copy(),
       name = machine_.get_record().name, sequence = get_successor(replicas_->get_base().sequence),
       sync_duration, import_duration] {
        log_info("switched: account={} sync_ms={:.2f} import_ms={:.2f}", name,
                 to_milliseconds(sync_duration), to_milliseconds(import_duration));
        if (account->wait_until_applied(sequence, runtime.now() + kFirstWriteTimeout).ok()) {
          log_info("first write after a switch: account={} time_us={}", name,
                   runtime.get_wall_time().time_since_epoch().count());
        }
      },
      Placement::kCurrentLoop);
}

}  // namespace tenantdb::cluster
