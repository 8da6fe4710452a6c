// The form in which a move carries a LocalTransaction.

#include <algorithm>
#include <mutex>

#include "base/probe.h"
#include "txn/transaction/local_transaction.h"
#include "txn/transaction/transaction_delta.h"
#include "txn/transaction/transfer_format.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kBytesPerLockWeight = 64;
// A smaller transaction that is in a statement will probably end before the fence.
constexpr std::uint64_t kMinRunningCaptureBytes = std::uint64_t{16} << 10;

}  // namespace

bool LocalTransaction::capture_delta(const CaptureOptions& options,
                                     WriteSetDelta::Position& position, TransactionDelta& output) {
  const std::lock_guard guard(view_lock_);
  if (is_captured_ && !options.is_first) {
    TDB_PROBE("txn.unchanged_since_export");
    return false;
  }
  const bool is_state_constant = is_idle_ || options.is_fenced;
  const bool has_snapshot = keeps_snapshot() && read_view_;
  if (!is_state_constant && !(options.is_first && has_snapshot) &&
      completed_writes_.end + shared_.locks.get_held_weight(locks_) * kBytesPerLockWeight <
          kMinRunningCaptureBytes) {
    return false;
  }
  transfer::Update& update = output.update;
  update.set_id(to_number(id_));
  if (options.is_first) {
    transfer::Update::Options& identity = *update.mutable_options();
    identity.set_lock_group(to_number(locks_.group));
    identity.set_session_id(to_number(options_.session_id));
    identity.set_is_repeatable_read(options_.isolation == Isolation::kRepeatableRead);
    identity.set_hash_seed(writes_.get_hash_seed());
  }
  if (has_snapshot) {
    is_view_exported_ = true;
    update.mutable_snapshot()->set_sequence(to_number(read_view_->get_sequence()));
    update.mutable_snapshot()->set_catalog_version(to_number(read_view_->get_catalog_version()));
  }
  output.writes = WriteSetDelta(completed_writes_,
                                std::exchange(unchanged_mark_, completed_writes_.end), position);
  const LockExport locks = shared_.locks.export_locks(locks_, options.is_first,
                                                      options.max_lock_bytes / kBytesPerLockWeight,
                                                      *update.mutable_locks());
  output.lock_bytes = locks.weight * kBytesPerLockWeight;
  output.has_all_locks = locks.is_complete;
  if (is_state_constant && locks.is_complete) {
    export_state(*update.mutable_state());
  }
  is_captured_ = is_idle_ && locks.is_complete;
  return true;
}

void LocalTransaction::export_state(transfer::State& output) {
  output.set_version(version_);
  if (undo_point_ && undo_point_->version + 1 == version_ &&
      undo_point_->released_savepoints.empty()) {
    output.mutable_before_last_write()->set_write_mark(undo_point_->write_mark);
    output.mutable_before_last_write()->set_key_lock_count(undo_point_->key_lock_count);
  }
  output.set_has_hidden_keys(has_hidden_keys_);
  output.set_has_effects(has_effects_);
  output.set_changes_catalog(changes_catalog_);
  savepoints_.export_state(output);
  for (const Space space : changed_counters_) {
    output.add_changed_counters(pack_space(space));
  }
  temporary_counters_.export_values([&] { return output.add_temporary_counters(); });
  named_locks_.export_state(output);
}

std::unique_ptr<LocalTransaction> LocalTransaction::create_for_import(
    SharedState& shared, const transfer::Update& first_update) {
  const transfer::Update::Options& input = first_update.options();
  auto transaction = std::make_unique<LocalTransaction>(
      shared, TransactionId{first_update.id()},
      TransactionOptions{.isolation = input.is_repeatable_read() ? Isolation::kRepeatableRead
                                                                 : Isolation::kReadCommitted,
                         .lock_group = TransactionId{input.lock_group()},
                         .session_id = SessionId{input.session_id()}});
  transaction->writes_.set_hash_seed(input.hash_seed());
  transaction->set_idle(true);
  return transaction;
}

Result<void> LocalTransaction::import_update(const transfer::Update& update) {
  if (update.has_snapshot() && !read_view_) {
    read_view_.emplace(shared_.engine.get_snapshot(), Sequence{update.snapshot().sequence()},
                       Sequence{update.snapshot().catalog_version()});
    oldest_sequence_ = std::min(get_oldest_sequence(), read_view_->get_sequence());
  }
  TDB_TRY(writes_.import_update(update));
  complete_writes();
  if (update.has_locks() && !shared_.locks.import_locks(locks_, update.locks())) {
    return make_malformed_transfer_error();
  }
  if (update.has_state()) {
    import_state(update.state());
  }
  imported_bytes_ = writes_.get_memory_bytes() + locks_.memory_charge.get_bytes();
  return {};
}

void LocalTransaction::adopt_imported_memory() {
  if (imported_bytes_ != 0) {
    adopted_memory_.emplace(static_cast<std::int64_t>(std::exchange(imported_bytes_, 0)));
  }
}

void LocalTransaction::import_state(const transfer::State& input) {
  version_ = input.version();
  if (input.has_before_last_write()) {
    undo_point_ = {version_ - 1, input.before_last_write().write_mark(),
                   input.before_last_write().key_lock_count()};
  }
  has_hidden_keys_ = input.has_hidden_keys();
  has_effects_ = input.has_effects();
  changes_catalog_ = input.changes_catalog();
  savepoints_.import_state(input);
  for (const std::uint64_t space : input.changed_counters()) {
    changed_counters_.insert(unpack_space(space));
  }
  for (const transfer::Counter& counter : input.temporary_counters()) {
    temporary_counters_.import_value(counter);
  }
  named_locks_.import_state(input);
}

}  // namespace tenantdb::txn
