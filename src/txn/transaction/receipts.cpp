#include "txn/transaction/receipts.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "base/coding.h"

namespace tenantdb::txn {
namespace {

// A receipt starts with these flags. Its fields follow in their order, and a reader ignores the
// bytes after those that it knows.
enum ReceiptField : std::uint8_t { kOutcome = 1, kLostTransactionIds = 2, kLastLostId = 4 };
// The aborts have the two fields of the losses, with their flags shifted by this.
constexpr unsigned kAbortFlagShift = 2;

// An index of this many sessions is kept for the sessions that recover next.
constexpr std::size_t kMaxRetainedOutcomeCount = 1024;
// More than one manager ever begins. Each manager's identifiers ascend from a random start.
constexpr std::uint64_t kMaxTransactionsPerManager = std::uint64_t{1} << 40;

bool has_begun_after(TransactionId id, TransactionId earlier_id) {
  return to_number(id) - to_number(earlier_id) - 1 < kMaxTransactionsPerManager;
}

std::uint64_t get_loss_flags(const LockLosses& losses) {
  return (losses.transaction_ids.empty() ? 0 : kLostTransactionIds) |
         (losses.last_lost_id ? kLastLostId : 0);
}

void append_losses(std::string& receipt, const LockLosses& losses) {
  if (!losses.transaction_ids.empty()) {
    append_varint(receipt, losses.transaction_ids.size());
    for (const TransactionId id : losses.transaction_ids) {
      append_fixed(receipt, id);
    }
  }
  if (losses.last_lost_id) {
    append_fixed(receipt, *losses.last_lost_id);
  }
}

LockLosses read_losses(ByteReader& reader, std::uint64_t flags) {
  LockLosses losses;
  if ((flags & kLostTransactionIds) != 0) {
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
      losses.transaction_ids.push_back(reader.read_fixed<TransactionId>());
    }
  }
  if ((flags & kLastLostId) != 0) {
    losses.last_lost_id = reader.read_fixed<TransactionId>();
  }
  return losses;
}

}  // namespace

bool LockLosses::includes_transaction(TransactionId id) const {
  return (last_lost_id && !has_begun_after(id, *last_lost_id)) ||
         std::ranges::count(transaction_ids, id) > 0;
}

std::string encode_receipt(SessionId session_id, std::optional<std::string_view> outcome,
                           const LockLosses& losses, const LockLosses& aborts) {
  std::string receipt;
  const std::uint64_t flags =
      (outcome ? kOutcome : 0) | get_loss_flags(losses) | get_loss_flags(aborts) << kAbortFlagShift;
  if (flags == 0) {
    return receipt;
  }
  append_varint(receipt, flags);
  if (outcome) {
    append_fixed(receipt, session_id);
    append_length_prefixed(receipt, *outcome);
  }
  append_losses(receipt, losses);
  append_losses(receipt, aborts);
  return receipt;
}

void PendingLockLosses::add_transaction(TransactionId id, TransactionId last_id) {
  const std::lock_guard guard(lock_);
  losses_.transaction_ids.push_back(id);
  if (losses_.transaction_ids.size() > max_count_) {
    losses_ = {.last_lost_id = last_id};
  }
  is_empty_ = false;
}

void PendingLockLosses::replace_losses(LockLosses losses) {
  const std::lock_guard guard(lock_);
  losses_ = std::move(losses);
  is_empty_ = losses_.is_empty();
}

LockLosses PendingLockLosses::get_losses() const {
  if (is_empty_) [[likely]] {
    return {};
  }
  const std::lock_guard guard(lock_);
  return losses_;
}

void PendingLockLosses::remove_losses(const LockLosses& losses, Sequence sequence) {
  if (losses.is_empty()) [[likely]] {
    return;
  }
  const std::lock_guard guard(lock_);
  for (const TransactionId id : losses.transaction_ids) {
    std::erase(losses_.transaction_ids, id);
  }
  if (losses_.last_lost_id == losses.last_lost_id) {
    losses_.last_lost_id.reset();
  }
  last_sequence_ = std::max(last_sequence_.load(), sequence);
  is_empty_ = losses_.is_empty();
}

Result<SessionHistory> ReceiptIndex::find_session_history(SessionId session_id,
                                                          TransactionId transaction_id,
                                                          Sequence after, Sequence through) {
  std::unique_lock lock(mutex_);
  if (++caller_count_ == 1 && after > contents_.range.through) {
    contents_ = {};
  }
  const absl::Cleanup release_memory = [this]() TDB_REQUIRES(mutex_) {
    if (--caller_count_ == 0 && contents_.last_outcomes.size() > kMaxRetainedOutcomeCount) {
      contents_ = {};
    }
  };
  const auto is_covered = [&]() TDB_REQUIRES(mutex_) {
    return contents_.range.after <= after && through <= contents_.range.through;
  };
  pass_ended_.wait(lock, [&]() TDB_REQUIRES(mutex_) {
    return is_covered() || running_passes_.lower_bound(after) == running_passes_.end();
  });
  if (!is_covered()) {
    running_passes_.insert(after);
    const Range known = after > contents_.range.through ? Range{after, after} : contents_.range;
    lock.unlock();
    const Result<void> result = read_receipts({after, through}, known);
    lock.lock();
    running_passes_.erase(after);
    pass_ended_.notify_all();
    TDB_TRY(result);
    add_range({std::min(after, known.after), std::max(through, known.through)});
  }
  SessionHistory history{.has_lost_locks = contents_.lost_transaction_ids.contains(transaction_id)};
  for (const auto& [sequence, last_lost_id] : contents_.last_lost_ids) {
    history.has_lost_locks |= sequence > after && !has_begun_after(transaction_id, last_lost_id);
  }
  for (const auto& [sequence, aborts] : contents_.aborts) {
    history.is_aborted |=
        sequence > after && sequence <= through && aborts.includes_transaction(transaction_id);
  }
  if (const auto outcome = contents_.last_outcomes.find(session_id);
      outcome != contents_.last_outcomes.end() && outcome->second.sequence > after) {
    // A new owner commits its whole log, whose end may be on no other disk.
    TDB_TRY(pipeline_.check_replication(outcome->second.sequence));
    history.last_outcome = outcome->second.bytes;
  }
  return history;
}

Result<void> ReceiptIndex::read_receipts(Range range, Range known) {
  const auto add = [this](Sequence sequence, std::string_view receipt) {
    const std::lock_guard guard(mutex_);
    return add_receipt(sequence, receipt);
  };
  for (const Range gap : {Range{range.after, known.after}, Range{known.through, range.through}}) {
    if (gap.after < gap.through) {
      TDB_TRY(pipeline_.visit_receipts(gap.after, gap.through, add));
    }
  }
  return {};
}

void ReceiptIndex::add_range(Range range) {
  Range& known = contents_.range;
  if (range.after > known.through) {
    known = range;
  } else if (range.through >= known.after) {
    known = {std::min(known.after, range.after), std::max(known.through, range.through)};
  }
}

Result<void> ReceiptIndex::add_receipt(Sequence sequence, std::string_view receipt) {
  ByteReader reader(receipt);
  const std::uint64_t fields = reader.read_varint();
  if ((fields & kOutcome) != 0) {
    Outcome& outcome = contents_.last_outcomes[reader.read_fixed<SessionId>()];
    if (const std::string_view bytes = reader.read_length_prefixed(); sequence > outcome.sequence) {
      outcome = {sequence, std::string(bytes)};
    }
  }
  const LockLosses losses = read_losses(reader, fields);
  contents_.lost_transaction_ids.insert(losses.transaction_ids.begin(),
                                        losses.transaction_ids.end());
  if (losses.last_lost_id) {
    contents_.last_lost_ids.emplace_back(sequence, *losses.last_lost_id);
  }
  if (LockLosses aborts = read_losses(reader, fields >> kAbortFlagShift); !aborts.is_empty()) {
    contents_.aborts.emplace_back(sequence, std::move(aborts));
  }
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed receipt: sequence={}",
                      to_number(sequence));
  }
  return {};
}

}  // namespace tenantdb::txn
