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

void export_named_lock(const std::string& name, std::uint64_t count,
                       carried::State::NamedLock& output) {
  output.set_name(name);
  output.set_count(count);
}

}  // namespace

bool LocalTransaction::capture_delta(const CaptureOptions& options,
                                     WriteSetDelta::Position& position, TransactionDelta& output) {
  const std::lock_guard guard(view_lock_);
  if (is_captured_ && !options.is_first) {
    TDB_PROBE("txn.unchanged_since_export");
    return false;
  }
  const bool is_state_constant = is_idle_ || options.is_fenced;
  const bool has_snapshot = carries_snapshot() && read_view_;
  if (!is_state_constant && !(options.is_first && has_snapshot) &&
      completed_writes_.end + shared_.locks.get_held_weight(locks_) * kBytesPerLockWeight <
          kMinRunningCaptureBytes) {
    return false;
  }
  carried::Update& update = output.update;
  update.set_id(to_number(id_));
  if (options.is_first) {
    carried::Update::Options& identity = *update.mutable_options();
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

void LocalTransaction::export_state(carried::State& output) {
  output.set_version(version_);
  output.set_has_hidden_keys(has_hidden_keys_);
  output.set_has_effects(has_effects_);
  output.set_changes_catalog(changes_catalog_);
  for (const auto& [name, mark, metadata_lock_count, key_lock_count] : savepoints_) {
    carried::State::Savepoint& savepoint = *output.add_savepoints();
    savepoint.set_name(name);
    savepoint.set_write_mark(mark);
    savepoint.set_metadata_lock_count(metadata_lock_count);
    savepoint.set_key_lock_count(key_lock_count);
  }
  for (const Space space : savepoint_metadata_locks_) {
    output.add_savepoint_metadata_locks(pack_space(space));
  }
  for (const auto& [space, mark] : preserved_spaces_) {
    carried::State::PreservedSpace& preserved = *output.add_preserved_spaces();
    preserved.set_space(pack_space(space));
    preserved.set_write_mark(mark);
  }
  for (const Space space : changed_counters_) {
    output.add_changed_counters(pack_space(space));
  }
  temporary_counters_.export_values([&] { return output.add_temporary_counters(); });
  for (const auto& [name, count] : named_lock_counts_) {
    const auto acquired = statement_named_locks_.find(name);
    export_named_lock(name,
                      count - (acquired != statement_named_locks_.end() ? acquired->second : 0),
                      *output.add_named_locks());
  }
  for (const auto* releases : {&statement_releases_, &replayed_releases_}) {
    for (const auto& [name, count] : *releases) {
      export_named_lock(name, count, *output.add_released_named_locks());
    }
  }
}

std::unique_ptr<LocalTransaction> LocalTransaction::create_for_import(
    SharedState& shared, const carried::Update& first_update) {
  const carried::Update::Options& input = first_update.options();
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

Result<void> LocalTransaction::import_update(const carried::Update& update) {
  if (update.has_snapshot() && !read_view_) {
    read_view_.emplace(shared_.engine.get_snapshot(), Sequence{update.snapshot().sequence()},
                       Sequence{update.snapshot().catalog_version()});
  }
  TDB_TRY(writes_.import_update(update));
  complete_writes();
  if (update.has_locks() && !shared_.locks.import_locks(locks_, update.locks())) {
    return make_malformed_transfer_error();
  }
  if (update.has_state()) {
    import_state(update.state());
  }
  return {};
}

void LocalTransaction::import_state(const carried::State& input) {
  savepoints_.clear();
  named_lock_counts_.clear();
  replayed_releases_.clear();
  version_ = input.version();
  has_hidden_keys_ = input.has_hidden_keys();
  has_effects_ = input.has_effects();
  changes_catalog_ = input.changes_catalog();
  for (const auto& savepoint : input.savepoints()) {
    savepoints_.push_back({savepoint.name(), savepoint.write_mark(),
                           savepoint.metadata_lock_count(), savepoint.key_lock_count()});
  }
  preserved_spaces_.clear();
  for (const auto& preserved : input.preserved_spaces()) {
    preserved_spaces_.push_back({unpack_space(preserved.space()), preserved.write_mark()});
  }
  savepoint_metadata_locks_.clear();
  for (const std::uint64_t space : input.savepoint_metadata_locks()) {
    savepoint_metadata_locks_.push_back(unpack_space(space));
  }
  for (const std::uint64_t space : input.changed_counters()) {
    changed_counters_.insert(unpack_space(space));
  }
  for (const carried::Counter& counter : input.temporary_counters()) {
    temporary_counters_.import_value(counter);
  }
  for (const auto& lock : input.named_locks()) {
    named_lock_counts_[lock.name()] = lock.count();
  }
  for (const auto& lock : input.released_named_locks()) {
    replayed_releases_[lock.name()] += lock.count();
  }
}

}  // namespace tenantdb::txn
