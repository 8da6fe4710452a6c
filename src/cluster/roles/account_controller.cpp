#include "cluster/roles/account_controller.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/log_epoch.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

std::optional<CopyLocation> find_serving_witness(const CopyStatus& status) {
  return status.serving && status.record.witness ? std::optional(status.record.witness->location)
                                                 : std::nullopt;
}

}  // namespace

AccountController::AccountController(NodeContext& context, const AccountRecord& record,
                                     std::vector<std::shared_ptr<txn::Account>> copies,
                                     std::optional<CopyHealth> restart_health,
                                     std::function<void(const AccountRecord&)> handle_rename)
    : Actor(context.replication.actors),
      context_(context),
      name_(record.name),
      handle_rename_(std::move(handle_rename)),
      copies_(context.replication, std::move(copies)),
      machine_(context.get_options(), context.get_server(), record, restart_health, context.now()),
      executor_(context, *this, machine_, copies_),
      state_{.status = {.record = record, .role = machine_.get_role()}} {
  context.load.record_placement(CopyRole::kRetired, machine_.get_role(), record.revision);
  copies_.select_copy(find_copy_id(record, context.get_server()));
  if (restart_health == CopyHealth::kIntact && context.takeover_intents.has_intent(record)) {
    machine_.resume_takeover();
  }
}

AccountController::State AccountController::get_state() const {
  std::unique_lock lock(state_lock_);
  State state = state_;
  const std::shared_ptr<txn::Account> account = published_account_;
  lock.unlock();
  if (account) {
    state.status.applied_sequence = account->get_progress().applied;
  }
  return state;
}

AccountController::State AccountController::wait_for_state(
    absl::FunctionRef<bool(const State&)> predicate, TimePoint deadline) const {
  std::unique_lock lock(state_lock_);
  state_changed_.wait_until(lock, deadline, [&]() TDB_REQUIRES(state_lock_) {
    return state_.is_finished || predicate(state_);
  });
  return state_;
}

void AccountController::on_progress(const txn::Progress& progress) {
  if (observed_bytes_.load(std::memory_order_relaxed) != progress.sequenced_bytes) {
    observed_bytes_.store(progress.sequenced_bytes, std::memory_order_relaxed);
    record_use();
    if (LoadSampler::is_unlisted(*this)) {
      context_.load.add_source(std::static_pointer_cast<AccountController>(shared_from_this()));
    }
  }
}

std::uint64_t AccountController::update_commit_rate(Duration elapsed) {
  std::unique_lock lock(state_lock_);
  const std::shared_ptr<txn::Account> account = published_account_;
  lock.unlock();
  const std::uint64_t commit_count = account ? account->get_statistics().commit_count : 0;
  lock.lock();
  const std::uint64_t new_count = commit_count - std::min(commit_count, tick_commit_count_);
  tick_commit_count_ = commit_count;
  std::uint64_t& average = state_.status.commits_per_second;
  const double rate = static_cast<double>(new_count) / to_seconds(elapsed);
  return average = static_cast<std::uint64_t>((static_cast<double>(average) + rate) / 2);
}

void AccountController::observe_record(AccountRecord record) {
  // A hand-over may follow at once, and the source waits for its answer behind a fence.
  const Urgency urgency = record.move ? Urgency::kInUse : Urgency::kIdle;
  post(
      [this, record = std::move(record)] {
        executor_.dispatch([&](RoleMachine& machine) { machine.handle_record(record); });
      },
      urgency);
}

void AccountController::handle_rewrite_request(AccountRecord record) {
  post([this, record = std::move(record)] {
    executor_.dispatch([&](RoleMachine& machine) { machine.handle_rewrite_request(record); });
  });
}

void AccountController::observe_drop() {
  post([this] {
    executor_.dispatch([](RoleMachine& machine) { machine.handle_record(std::nullopt); });
  });
}

void AccountController::request_takeover_intent(const TakeoverIntents::Scope& scope) {
  const Urgency urgency = get_urgency(context_.now());
  std::unique_lock lock(state_lock_);
  const bool is_in_scope = state_.status.record.owner.server == scope.owner &&
                           urgency != Urgency::kInUse && urgency <= scope.urgency;
  lock.unlock();
  if (is_in_scope) {
    context_.replication.actors.run_message(*this, [this, owner = scope.owner] {
      executor_.dispatch([&](RoleMachine& machine) { machine.handle_intent_request(owner); });
    });
  }
}

void AccountController::set_aside() {
  post([this] { is_set_aside_ = true; });
  wait_for_state([](const State&) { return false; }, kNoDeadline);
  executor_.displace_route();
}

Result<void> AccountController::delete_diverged_copies() {
  return call([this] {
    const Result<void> result = copies_.delete_diverged_copies();
    publish_state();
    return result;
  });
}

void AccountController::handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                                      AccountRecord record, wire::Attach attach) {
  auto feed = std::make_shared<IncomingFeed>(
      context_.replication, link, feed_id, record.name,
      std::static_pointer_cast<AccountController>(shared_from_this()));
  feed->set_only_copy(get_copy_count(record, context_.get_options().copy_count) == 1);
  // On a failed link, the controller still learns the record.
  if (!link->get_link().add_endpoint(feed).ok()) {
    feed->close();
  }
  if (attach.is_in_use()) {
    record_use();
  }
  post(
      [this, feed = std::move(feed), record = std::move(record), attach = std::move(attach)] {
        if (const Result<void> result = executor_.attach_feed(feed, record, attach); !result.ok()) {
          feed->reject(result.error());
        }
      },
      Urgency::kRecent);
}

void AccountController::handle_handover(std::shared_ptr<IncomingFeed> feed,
                                        wire::Handover handover) {
  post(
      [this, feed = std::move(feed), handover = std::move(handover),
       arrival_time = context_.now()]() mutable {
        if (const Result<AccountRecord> record = from_wire(handover.record()); record.ok()) {
          executor_.receive_handover(*feed, *record, std::move(handover), arrival_time);
        }
      },
      Urgency::kInUse);
}

void AccountController::handle_cutover_end(Duration delay) {
  post([this, delay, arrival_time = context_.now()] {
    executor_.dispatch(
        [&](RoleMachine& machine) { machine.handle_cutover_end(arrival_time, delay); });
  });
}

void AccountController::check_watermark(CommitWatermark watermark) {
  post([this, watermark] { executor_.check_watermark(watermark); });
}

void AccountController::handle_diverged_history(Epoch epoch) {
  post([this, epoch] {
    if (!is_recovered_between(epoch, machine_.get_record().epoch)) {
      executor_.dispatch([](RoleMachine& machine) { machine.handle_diverged_history(); });
    }
  });
}

void AccountController::handle_damage() {
  post([this] {
    // An idle feed would go on looking healthy, and the owner would publish this copy again.
    if (IncomingFeed* const feed = executor_.get_feed();
        feed != nullptr && copies_.get_health() == CopyHealth::kDamaged) {
      TDB_PROBE("cluster.copy_damaged");
      feed->reject(*copies_.get_named_copy()->get_quarantine_reason());
    }
  });
}

Result<std::shared_ptr<txn::Account>> AccountController::create_copy(
    const IncomingFeed& feed, std::optional<changelog::Head> snapshot_head) {
  std::shared_ptr<txn::Account> account;
  TDB_TRY(call(
      [&]() -> Result<void> {
        // The attachment has ruled out a copy that this server has deleted, whose key must not
        // return. The machine closes the feed once the record names another copy.
        if (executor_.get_feed() != &feed || copies_.get_named_copy() ||
            machine_.get_role() != CopyRole::kCandidate) {
          return make_error(ErrorCode::kAborted, "the copy is no longer expected: account={}",
                            name_);
        }
        TDB_TRY(copies_.create_copy(machine_.get_record(), snapshot_head));
        account = copies_.get_named_copy();
        return {};
      },
      Urgency::kRecent));
  return account;
}

Result<void> AccountController::run_command(Command command) {
  const std::lock_guard guard(command_mutex_);
  record_use();
  TDB_TRY(call([&] { return submit_command(std::move(command)); }));
  std::unique_lock lock(state_lock_);
  state_changed_.wait(lock,
                      [this]() TDB_REQUIRES(state_lock_) { return command_result_.has_value(); });
  return *std::exchange(command_result_, std::nullopt);
}

Result<std::shared_ptr<txn::Account>> AccountController::find_recovery_copy() {
  std::shared_ptr<txn::Account> copy;
  TDB_TRY(call([&]() -> Result<void> {
    const std::optional<CopyId> copy_id =
        copies_.choose_recovery_copy(machine_.get_record(), machine_.get_role());
    copy = copy_id ? context_.replication.store.find_copy({machine_.get_record().id, *copy_id})
                   : nullptr;
    if (!copy) {
      return make_error(ErrorCode::kNotFound, "no usable copy: account={}", name_);
    }
    return {};
  }));
  return copy;
}

Result<void> AccountController::add_restored_copy(const std::shared_ptr<txn::Account>& copy) {
  return call([&]() -> Result<void> {
    if (is_finished_) {
      return context_.replication.store.delete_copy(copy->get_key());
    }
    copies_.add_retired_copy(copy);
    return {};
  });
}

Result<void> AccountController::promote_restored_copy(const std::shared_ptr<txn::Account>& copy,
                                                      const CopyLocation& witness) {
  TDB_TRY(add_restored_copy(copy));
  return run_command({.kind = Command::Kind::kPromoteRestoredCopy,
                      .copy_id = copy->get_key().copy,
                      .witness = witness});
}

Result<void> AccountController::submit_command(Command command) {
  if (command.kind == Command::Kind::kRecover && command.copy_id == CopyId{}) {
    const std::optional<CopyId> copy_id =
        copies_.choose_recovery_copy(machine_.get_record(), machine_.get_role());
    if (!copy_id) {
      return make_error(ErrorCode::kFailedPrecondition, "no usable copy: account={} server={}",
                        name_, context_.get_server());
    }
    command.copy_id = *copy_id;
  }
  if (const AccountRecord& record = machine_.get_record();
      command.kind == Command::Kind::kRecover) {
    if (const auto copy = context_.replication.store.find_copy({record.id, command.copy_id})) {
      // A commit that the log no longer has is final, so its sequence suffices.
      command.log_end =
          find_log_end(*copy).value_or(LogEnd{record.epoch, copy->get_progress().committed});
    }
  }
  if (is_finished_) {
    return make_error(ErrorCode::kNotOwner, "the server has no copy: account={} server={}", name_,
                      context_.get_server());
  }
  if (auto error = executor_.find_owner_error();
      error && command.kind == Command::Kind::kStartMove) {
    return std::move(*error);
  }
  machine_.handle_command(std::move(command));
  return {};
}

TimePoint AccountController::step() {
  if (is_finished_) {
    return kNoDeadline;
  }
  TimePoint next_time = kNoDeadline;
  const bool must_stop = context_.stopped.is_set() || is_set_aside_;
  if (!must_stop) {
    next_time = copies_.review_damage(*this, machine_.get_record());
    next_time = std::min(next_time, executor_.run_machine());
    next_time = std::min(next_time, maintain_copies());
  }
  if (must_stop || (machine_.get_state() == RoleState::kRetired && copies_.is_empty())) {
    executor_.dispatch([](RoleMachine& machine) { machine.handle_stop(); });
    copies_.release_copies(*this, machine_.get_record());
    context_.forgotten_revision =
        std::max({context_.forgotten_revision.load(), context_.directory.get_known_revision(),
                  machine_.get_record().revision});
    is_finished_ = true;
    next_time = kNoDeadline;
  }
  publish_state();
  return next_time;
}

TimePoint AccountController::maintain_copies() {
  const AccountRecord& record = machine_.get_record();
  TimePoint next_time = kNoDeadline;
  // Such a copy can still take over, so it is given up only while there is an owner to copy from.
  if (IncomingFeed* const feed = executor_.get_feed();
      feed != nullptr && !feed->is_closed() && copies_.get_replacement_reason()) {
    if (feed->get_current_sequence()) {
      feed->reject(*copies_.get_replacement_reason());
    } else {
      next_time = context_.now() + context_.get_options().retry_interval;
    }
  }
  // A pending write may be a recovery that names a retired copy.
  if (machine_.is_settled() && machine_.get_state() != RoleState::kConfirming) {
    next_time =
        std::min(next_time, copies_.delete_retired_copies(*this, record, machine_.is_dropped()));
  }
  return next_time;
}

void AccountController::publish_state() {
  if (name_ != machine_.get_record().name && !is_finished_) {
    name_ = machine_.get_record().name;
    handle_rename_(machine_.get_record());
  }
  executor_.update_route();
  const MoveStatus* const move = machine_.get_move_status();
  if (move != nullptr) {
    context_.moves.update_move(*move);
  }
  const std::optional<Error> error = executor_.find_owner_error();
  State state{.status = {.record = machine_.get_record(),
                         .role = machine_.get_role(),
                         .serving = machine_.is_serving(),
                         .supplies_history = copies_.supplies_history(),
                         .has_diverged_copy = copies_.has_diverged_copy(),
                         .has_witness_log = machine_.has_witness_log(),
                         .detail = error ? error->message : machine_.describe_delay()},
              .is_confirmed = machine_.get_state() != RoleState::kConfirming,
              .is_placement_settled = machine_.is_placement_settled(),
              .is_moving = move != nullptr,
              .is_finished = is_finished_};
  if (state.status.detail.empty()) {
    state.status.detail = copies_.describe_copies(state.status.role);
  }
  std::shared_ptr<txn::Account> account = copies_.get_named_copy();
  state.status.is_damaged = account && account->get_tolerated_damage();
  std::optional<Result<void>> command_result = executor_.take_command_result();
  // The pause of a cutover must not depend on other accounts.
  set_expedited(state.is_moving || state.status.record.move || !state.status.record.is_stored);
  std::unique_lock lock(state_lock_);
  const std::shared_ptr<txn::Account> previous_account = published_account_;
  lock.unlock();
  if (account != previous_account) {
    if (previous_account) {
      previous_account->remove_observer(*this);
    }
    if (account) {
      observed_bytes_ = account->get_progress().sequenced_bytes;
      account->add_observer(*this);
    }
  }
  report_changes(state, account != previous_account);
  lock.lock();
  state.status.commits_per_second = state_.status.commits_per_second;
  std::swap(state_, state);
  // The archiver reacts to this count, so it must find the new state.
  if (const auto witness = find_serving_witness(state_.status);
      witness && witness != find_serving_witness(state.status)) {
    ++context_.witness_start_count;
  }
  published_account_.swap(account);
  if (command_result) {
    command_result_ = std::move(command_result);
  }
  state_changed_.notify_all();
}

void AccountController::report_changes(const State& state, bool has_other_copy) {
  const AccountRecord& record = state.status.record;
  std::unique_lock lock(state_lock_);
  const CopyRole previous_role = state_.is_finished ? CopyRole::kRetired : state_.status.role;
  const bool has_changed = has_other_copy || is_newer(record, state_.status.record) ||
                           state.is_confirmed != state_.is_confirmed || state.is_finished;
  lock.unlock();
  context_.load.record_placement(
      previous_role, state.is_finished ? CopyRole::kRetired : state.status.role, record.revision);
  // A stop leaves unconfirmed records behind.
  if (has_changed && state.is_confirmed && !context_.stopped.is_set()) {
    context_.local_records.observe_record(record);
  }
  if (state.is_finished) {
    context_.has_finished_controller = true;
  }
}

}  // namespace tenantdb::cluster
