// The form in which a move carries a LocalTransaction.

#include <algorithm>
#include <mutex>

#include "txn/transaction/local_transaction.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kBytesPerLockWeight = 64;

void export_named_lock(const std::string& name, std::uint64_t count,
                       carried::Transaction::NamedLock& output) {
  output.set_name(name);
  output.set_count(count);
}

}  // namespace

bool LocalTransaction::export_state(carried::Transaction& output) {
  if (!writes_.export_writes(statement_start_, *output.mutable_writes())) {
    return false;
  }
  output.set_id(to_number(id_));
  output.set_lock_group(to_number(locks_.group));
  output.set_session_id(to_number(options_.session_id));
  output.set_is_repeatable_read(options_.isolation == Isolation::kRepeatableRead);
  if (carries_snapshot() && read_view_) {
    output.mutable_snapshot()->set_sequence(to_number(read_view_->get_sequence()));
    output.mutable_snapshot()->set_catalog_version(to_number(read_view_->get_catalog_version()));
  }
  output.set_has_effects(has_effects_);
  output.set_changes_catalog(changes_catalog_);
  for (const auto& [name, mark] : savepoints_) {
    carried::Transaction::Savepoint& savepoint = *output.add_savepoints();
    savepoint.set_name(name);
    savepoint.set_write_mark(mark);
  }
  for (const Space space : changed_counters_) {
    output.add_changed_counters(pack_space(space));
  }
  temporary_counters_.export_values([&] { return output.add_temporary_counters(); });
  for (const auto& [name, count] : named_lock_counts_) {
    export_named_lock(name, count - std::ranges::count(statement_named_locks_, name),
                      *output.add_named_locks());
  }
  for (const auto* releases : {&statement_releases_, &replayed_releases_}) {
    for (const auto& [name, count] : *releases) {
      export_named_lock(name, count, *output.add_released_named_locks());
    }
  }
  shared_.locks.export_locks(locks_, *output.mutable_locks());
  return true;
}

bool LocalTransaction::export_if_idle(std::uint64_t stamp, std::size_t max_bytes,
                                      carried::Transaction& output) {
  const std::lock_guard guard(view_lock_);
  if (!is_idle_ || writes_.get_mark() + locks_.weight * kBytesPerLockWeight > max_bytes ||
      !export_state(output)) {
    return false;
  }
  export_stamp_ = stamp;
  return true;
}

std::unique_ptr<LocalTransaction> LocalTransaction::import_state(
    SharedState& shared, const carried::Transaction& input) {
  auto transaction = std::make_unique<LocalTransaction>(
      shared, TransactionId{input.id()},
      TransactionOptions{.isolation = input.is_repeatable_read() ? Isolation::kRepeatableRead
                                                                 : Isolation::kReadCommitted,
                         .lock_group = TransactionId{input.lock_group()},
                         .session_id = SessionId{input.session_id()}});
  if (!transaction->import_members(input)) {
    return nullptr;
  }
  transaction->set_idle(true);
  return transaction;
}

bool LocalTransaction::import_members(const carried::Transaction& input) {
  if (input.has_snapshot()) {
    read_view_.emplace(shared_.engine.get_snapshot(), Sequence{input.snapshot().sequence()},
                       Sequence{input.snapshot().catalog_version()});
  }
  ByteReader writes(input.writes());
  writes_.import_writes(writes);
  statement_start_ = writes_.get_mark();
  has_effects_ = input.has_effects();
  changes_catalog_ = input.changes_catalog();
  for (const auto& savepoint : input.savepoints()) {
    savepoints_.push_back({savepoint.name(), savepoint.write_mark()});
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
  return writes.ok() && shared_.locks.import_locks(locks_, input.locks());
}

}  // namespace tenantdb::txn
