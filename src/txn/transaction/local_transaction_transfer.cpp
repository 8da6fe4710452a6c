// The form in which a move carries a LocalTransaction.

#include <algorithm>
#include <mutex>

#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kBytesPerLockWeight = 64;

bool read_flag(ByteReader& input) {
  return input.read_fixed<std::uint8_t>() != 0;
}

// Reads a count, then calls `read_element` that many times unless the input ends.
template <typename Function>
void read_list(ByteReader& input, Function read_element) {
  for (std::uint64_t count = input.read_varint(); count > 0 && input.ok(); --count) {
    read_element();
  }
}

}  // namespace

bool LocalTransaction::export_state(std::string& output) {
  append_fixed(output, id_);
  append_fixed(output, locks_.group);
  append_fixed(output, options_.session_id);
  append_fixed(output, options_.isolation == Isolation::kRepeatableRead);
  const bool has_snapshot = carries_snapshot() && read_view_;
  append_fixed(output, has_snapshot);
  if (has_snapshot) {
    append_fixed(output, read_view_->get_sequence());
    append_fixed(output, read_view_->get_catalog_version());
  }
  if (!writes_.export_writes(statement_start_, output)) {
    return false;
  }
  append_fixed(output, has_effects_);
  append_fixed(output, changes_catalog_);
  append_varint(output, savepoints_.size());
  for (const auto& [name, mark] : savepoints_) {
    append_length_prefixed(output, name);
    append_varint(output, mark);
  }
  append_varint(output, changed_counters_.size());
  for (const Space space : changed_counters_) {
    append_fixed(output, space);
  }
  temporary_counters_.export_values(output);
  append_varint(output, named_lock_counts_.size());
  for (const auto& [name, count] : named_lock_counts_) {
    append_length_prefixed(output, name);
    const std::uint64_t statement_count = std::ranges::count(statement_named_locks_, name);
    append_varint(output, count - statement_count);
  }
  append_varint(output, statement_releases_.size() + replayed_releases_.size());
  for (const auto* releases : {&statement_releases_, &replayed_releases_}) {
    for (const auto& [name, count] : *releases) {
      append_length_prefixed(output, name);
      append_varint(output, count);
    }
  }
  shared_.locks.export_locks(locks_, output);
  return true;
}

bool LocalTransaction::export_if_idle(std::uint64_t stamp, std::size_t max_bytes,
                                      std::string& output) {
  const std::lock_guard guard(view_lock_);
  if (!is_idle_ || writes_.get_mark() + locks_.weight * kBytesPerLockWeight > max_bytes ||
      !export_state(output)) {
    return false;
  }
  export_stamp_ = stamp;
  return true;
}

std::unique_ptr<LocalTransaction> LocalTransaction::import_state(SharedState& shared,
                                                                 ByteReader& input) {
  const auto id = input.read_fixed<TransactionId>();
  TransactionOptions options{.lock_group = input.read_fixed<TransactionId>(),
                             .session_id = input.read_fixed<SessionId>()};
  options.isolation = read_flag(input) ? Isolation::kRepeatableRead : Isolation::kReadCommitted;
  auto transaction = std::make_unique<LocalTransaction>(shared, id, options);
  transaction->import_members(input);
  transaction->set_idle(true);
  return transaction;
}

void LocalTransaction::import_members(ByteReader& input) {
  if (read_flag(input)) {
    const auto sequence = input.read_fixed<Sequence>();
    read_view_.emplace(shared_.engine.get_snapshot(), sequence, input.read_fixed<Sequence>());
  }
  writes_.import_writes(input);
  statement_start_ = writes_.get_mark();
  has_effects_ = read_flag(input);
  changes_catalog_ = read_flag(input);
  read_list(input, [&] {
    savepoints_.push_back({std::string(input.read_length_prefixed()), input.read_varint()});
  });
  read_list(input, [&] { changed_counters_.insert(input.read_fixed<Space>()); });
  temporary_counters_.import_values(input);
  read_list(input, [&] {
    const std::string name(input.read_length_prefixed());
    named_lock_counts_[name] = input.read_varint();
  });
  read_list(input, [&] {
    const std::string name(input.read_length_prefixed());
    replayed_releases_[name] += input.read_varint();
  });
  shared_.locks.import_locks(locks_, input);
}

}  // namespace tenantdb::txn
