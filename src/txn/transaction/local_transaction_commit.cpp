// The end of a LocalTransaction: commit and rollback.

#include <absl/cleanup/cleanup.h>

#include "base/resources/session_meter.h"
#include "txn/transaction/effects.h"
#include "txn/transaction/local_transaction.h"
#include "txn/transaction/snapshot_budget.h"

namespace tenantdb::txn {

Result<void> LocalTransaction::commit(const CommitLimits& limits, OptionalValue outcome) {
  const std::uint64_t byte_count = writes_.get_mark();
  const TimePoint start_time = shared_.write_sets.runtime.now();
  leave_loop_if_large(byte_count);
  Result<void> status = commit_changes(limits, outcome);
  release_resources();
  if (commit_sequence_ != Sequence{}) {
    shared_.pipeline.throttle_writer(byte_count, start_time, [this] {
      return options_.lock_group && shared_.locks.is_blocking(*options_.lock_group);
    });
  }
  return status;
}

Result<void> LocalTransaction::rollback() {
  TDB_TRY(finish_statement());
  Gate::Entry entry;
  if (is_registered_) {
    // If a move has exported the transaction, it must end on the new owner.
    TDB_ASSIGN(entry, shared_.gate.enter());
    unregister_transaction(locks_.is_deadlock_victim ? EndReason::kAbort : EndReason::kRollback);
  }
  entry.reset();
  release_resources();
  return {};
}

Result<Effects> LocalTransaction::load_effects() const {
  return has_effects_ ? Effects::load(writes_) : Effects();
}

Result<void> LocalTransaction::visit_changes(const Effects& effects, ChangeVisitor visitor) const {
  WriteSetCursor cursor;
  cursor.reset(writes_.get_view(), Effects::get_data_range(), Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_change, cursor.next());
    if (!has_change) {
      return {};
    }
    if (effects.is_needed(cursor.get_change())) {
      TDB_TRY(visitor(cursor.get_change()));
    }
  }
}

Result<bool> LocalTransaction::has_changes(const Effects& effects) const {
  if (!effects.dropped_spaces.empty() || !effects.dropped_databases.empty() ||
      !effects.annotations.empty()) {
    return true;
  }
  WriteSetCursor cursor;
  cursor.reset(writes_.get_view(), Effects::get_data_range(), Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_change, cursor.next());
    if (!has_change || effects.is_needed(cursor.get_change())) {
      return has_change;
    }
  }
}

Result<void> LocalTransaction::commit_changes(const CommitLimits& limits, OptionalValue outcome) {
  // Without changes, only a confirmation shows that the locks have held until now.
  if (is_multi_statement() && locks_.holds_data_locks()) {
    require_confirmation();
  }
  if (!has_writes()) {
    return rollback();
  }
  TDB_ASSIGN(Effects effects, load_effects());
  effects.remove_redundant_drops();
  TDB_ASSIGN(const bool is_needed, has_changes(effects));
  if (!is_needed) {
    return rollback();
  }
  if (is_replacement_) {
    TDB_TRY(shared_.locks.check_replacement(options_.session_id));
  }
  TDB_TRY(shared_.pipeline.admit_commit(writes_.get_mark(), limits.max_commits_per_second));
  count_request_writes(writes_.get_mark());
  absl::Cleanup end_report = [this] { shared_.watchers.end_report(id_); };
  TDB_ASSIGN(const Sequence sequence, sequence_commit(effects, limits, outcome));
  notify_watchers(effects, sequence);
  std::move(end_report).Invoke();
  // Locking reads see a staged commit, so the next writer of a hot row need not wait for the sync.
  if (!writes_.is_spilled() && !changes_catalog_) {
    release_resources(sequence);
  }
  enforce_snapshot_budget(shared_);
  TDB_TRY(shared_.pipeline.wait_until_applied(sequence));
  commit_sequence_ = sequence;
  for (const Space space : effects.dropped_spaces) {
    shared_.counters.forget(space);
  }
  return {};
}

Result<Sequence> LocalTransaction::sequence_commit(const Effects& effects,
                                                   const CommitLimits& limits,
                                                   OptionalValue outcome) {
  absl::InlinedVector<CounterValue, 4> counters;
  for (const Space space : changed_counters_) {
    if (!effects.is_dropped(space)) {
      TDB_ASSIGN(const std::uint64_t value, shared_.counters.get_value(space));
      counters.push_back({space, value});
    }
  }
  const auto visit = [&](ChangeVisitor visitor) { return visit_changes(effects, visitor); };
  const auto on_sequenced = [&](Sequence sequence) {
    shared_.watchers.begin_report(id_, sequence);
    if (changes_catalog_) {
      shared_.catalog_versions.add(sequence);
    }
  };
  CommitRequest request{.id = id_,
                        .visit_changes = visit,
                        .is_spilled = writes_.is_spilled(),
                        .byte_count = writes_.get_mark(),
                        .dropped_spaces = effects.dropped_spaces,
                        .dropped_databases = effects.dropped_databases,
                        .counters = counters,
                        .annotations = effects.annotations,
                        .on_sequenced = on_sequenced,
                        .max_data_bytes = limits.max_data_bytes,
                        .uses_disk_allowance = limits.uses_disk_allowance};
  for (const Space space : effects.dropped_spaces) {
    request.dropped_bytes += get_space_statistics(space).byte_count;
  }
  if (request.is_spilled) {
    ++shared_.large_commit_count;
  }
  const absl::Cleanup end_large_commit = [&] {
    if (request.is_spilled) {
      --shared_.large_commit_count;
    }
  };
  TDB_ASSIGN(const auto staged, shared_.pipeline.stage_changes(request, shared_.gate));
  request.staged = staged.get();
  if (staged != nullptr) {
    TDB_TRY(store_aborts());  // The fragments have fixed the commit's databases.
  }

  const auto reservation =
      shared_.pipeline.reserve_replication(staged != nullptr ? 0 : request.byte_count);

  TDB_ASSIGN(const Gate::Entry entry, shared_.gate.enter());
  const absl::Cleanup unregister = [this] { unregister_transaction(); };
  const ReplayValidator::Evidence evidence =
      shared_.replay_validator.get_unstored_evidence(/*includes_aborts=*/staged == nullptr);
  if (const std::optional<CounterValue>& counter = evidence.abort_counter) [[unlikely]] {
    counters.insert(std::ranges::lower_bound(counters, counter->space, {}, &CounterValue::space),
                    *counter);
    request.counters = counters;
  }
  const std::string receipt =
      encode_receipt(options_.session_id, outcome, evidence.losses, evidence.aborts);
  request.receipt = receipt;
  TDB_ASSIGN(const Sequence sequence, shared_.pipeline.sequence_commit(request));
  locks_.is_restartable = statement_locks_.is_restartable = false;
  unregister_transaction(EndReason::kCommit);
  shared_.replay_validator.mark_stored(evidence, sequence);
  return sequence;
}

Result<void> LocalTransaction::store_aborts() {
  TDB_ASSIGN(const Sequence sequence, shared_.replay_validator.store_aborts());
  add_dependency(sequence);
  return {};
}

void LocalTransaction::notify_watchers(const Effects& effects, Sequence sequence) {
  for (const std::shared_ptr<SpaceWatcher>& watcher : shared_.watchers.list_watchers()) {
    const auto add_change = [&](const KeyChange& change) -> Result<void> {
      watcher->add_change(change, sequence);
      return {};
    };
    if (!visit_changes(effects, add_change)) {
      watcher->mark_incomplete();
    }
  }
}

Result<void> LocalTransaction::report_history(SpaceWatcher& watcher, Sequence after) {
  const Sequence through = get_latest_sequence();
  TDB_TRY(wait_until_visible(through));
  const auto add_change = [&](const KeyChange& change) -> Result<void> {
    watcher.add_change(change, through);
    return {};
  };
  if (after > through ||
      !shared_.pipeline.visit_history(after, through, add_change, [](std::string_view) {})) {
    watcher.mark_incomplete();
  }
  return {};
}

Result<void> LocalTransaction::wait_until_visible(Sequence sequence) {
  add_dependency(sequence);
  return wait_for_dependencies();
}

void LocalTransaction::unregister_transaction(EndReason reason) {
  if (std::exchange(is_registered_, false)) {
    // Any end whose reply is lost leads to a replay, unless a receipt records it.
    if (reason != EndReason::kCommit && locks_.holds_data_locks()) {
      shared_.replay_validator.record_loss(id_, /*is_abort=*/reason == EndReason::kAbort);
    }
    const std::lock_guard guard(shared_.registry_lock);
    shared_.registered_transactions.erase(id_);
  }
}

void LocalTransaction::release_resources(Sequence pending_commit) {
  unregister_transaction();
  shared_.locks.unlock_all(locks_, pending_commit);
  shared_.locks.unlock_all(statement_locks_);
  if (std::exchange(is_replacement_, false)) {
    shared_.locks.end_replacement(options_.session_id);
    shared_.replacement_record.schedule_update();
  }
  read_view_.reset();
  view_pin_.set_ids({});
  completed_writes_ = {};
  writes_.roll_back_to(0);
  adopted_memory_.reset();
}

}  // namespace tenantdb::txn
