#include "txn/transaction/receipts.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <mutex>

#include "base/coding.h"

namespace tenantdb::txn {
namespace {

// A receipt starts with these flags. Its fields follow in their order, and a reader ignores the
// bytes after those that it knows.
enum ReceiptField : std::uint8_t { kOutcome = 1, kLostTransactionIds = 2, kLastLostId = 4 };

constexpr std::size_t kMaxPendingLossCount = 256;
// An index of this many sessions is kept for the sessions that recover next.
constexpr std::size_t kMaxRetainedOutcomeCount = 1024;
// More than one manager ever begins. Each manager's identifiers ascend from a random start.
constexpr std::uint64_t kMaxTransactionsPerManager = std::uint64_t{1} << 40;

bool has_begun_after(TransactionId id, TransactionId earlier_id) {
  return to_number(id) - to_number(earlier_id) - 1 < kMaxTransactionsPerManager;
}

}  // namespace

std::string encode_receipt(SessionId session_id, std::optional<std::string_view> outcome,
                           const LockLosses& losses) {
  std::string receipt;
  if (!outcome && losses.is_empty()) {
    return receipt;
  }
  append_varint(receipt, (outcome ? kOutcome : 0) |
                             (losses.transaction_ids.empty() ? 0 : kLostTransactionIds) |
                             (losses.last_lost_id ? kLastLostId : 0));
  if (outcome) {
    append_fixed(receipt, session_id);
    append_length_prefixed(receipt, *outcome);
  }
  if (!losses.transaction_ids.empty()) {
    append_varint(receipt, losses.transaction_ids.size());
    for (const TransactionId id : losses.transaction_ids) {
      append_fixed(receipt, id);
    }
  }
  if (losses.last_lost_id) {
    append_fixed(receipt, *losses.last_lost_id);
  }
  return receipt;
}

void PendingLockLosses::add_transaction(TransactionId id, TransactionId last_id) {
  const std::lock_guard guard(lock_);
  losses_.transaction_ids.push_back(id);
  if (losses_.transaction_ids.size() > kMaxPendingLossCount) {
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

void PendingLockLosses::remove_losses(const LockLosses& losses) {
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
  is_empty_ = losses_.is_empty();
}

Result<SessionHistory> ReceiptIndex::find_session_history(SessionId session_id,
                                                          TransactionId transaction_id,
                                                          Sequence after, Sequence through) {
  std::unique_lock lock(lock_);
  ++caller_count_;
  const absl::Cleanup release_memory = [this]() TDB_REQUIRES(lock_) {
    if (--caller_count_ == 0) {
      requested_range_.reset();
      if (contents_.last_outcomes.size() > kMaxRetainedOutcomeCount) {
        contents_ = {};
      }
    }
  };
  while (after < contents_.range.after || through > contents_.range.through) {
    requested_range_ = {std::min(after, requested_range_.value_or(Range{after}).after),
                        std::max(through, requested_range_.value_or(Range{}).through)};
    if (is_reading_) {
      read_ended_.wait(lock);
    } else {
      TDB_TRY(read_requested_range(after));
    }
  }
  SessionHistory history{.has_lost_locks = contents_.lost_transaction_ids.contains(transaction_id)};
  for (const auto& [sequence, last_lost_id] : contents_.last_lost_ids) {
    history.has_lost_locks |= sequence > after && !has_begun_after(transaction_id, last_lost_id);
  }
  if (const auto outcome = contents_.last_outcomes.find(session_id);
      outcome != contents_.last_outcomes.end() && outcome->second.sequence > after) {
    history.last_outcome = outcome->second.bytes;
  }
  return history;
}

Result<void> ReceiptIndex::read_requested_range(Sequence required_after) {
  Contents added{.range = *std::exchange(requested_range_, std::nullopt)};
  if (added.range.after > contents_.range.through) {
    contents_ = {.range = {added.range.after, added.range.after}};
  }
  const Range known = contents_.range;
  const auto read_range = [&](Sequence after, Sequence through) -> Result<void> {
    if (after >= through) {
      return {};
    }
    return pipeline_.visit_receipts(after, through,
                                    std::bind_front(&Contents::add_receipt, &added));
  };
  is_reading_ = true;
  lock_.unlock();
  Result<void> result = read_range(added.range.after, known.after);
  if (result) {
    result = read_range(known.through, added.range.through);
  }
  lock_.lock();
  is_reading_ = false;
  read_ended_.notify_all();
  if (!result) {
    // The caller then reads only its own range, since the failure may lie before that.
    contents_ = {};
    return added.range.after < required_after ? Result<void>() : result;
  }
  contents_.add_contents(std::move(added));
  return {};
}

void ReceiptIndex::Contents::add_contents(Contents other) {
  range = {std::min(range.after, other.range.after), std::max(range.through, other.range.through)};
  for (auto& [session_id, outcome] : other.last_outcomes) {
    if (Outcome& last = last_outcomes[session_id]; outcome.sequence > last.sequence) {
      last = std::move(outcome);
    }
  }
  lost_transaction_ids.merge(other.lost_transaction_ids);
  std::ranges::copy(other.last_lost_ids, std::back_inserter(last_lost_ids));
}

Result<void> ReceiptIndex::Contents::add_receipt(Sequence sequence, std::string_view receipt) {
  ByteReader reader(receipt);
  const std::uint64_t fields = reader.read_varint();
  if ((fields & kOutcome) != 0) {
    Outcome& outcome = last_outcomes[reader.read_fixed<SessionId>()];
    if (const std::string_view bytes = reader.read_length_prefixed(); sequence > outcome.sequence) {
      outcome = {sequence, std::string(bytes)};
    }
  }
  if ((fields & kLostTransactionIds) != 0) {
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
      lost_transaction_ids.insert(reader.read_fixed<TransactionId>());
    }
  }
  if ((fields & kLastLostId) != 0) {
    last_lost_ids.emplace_back(sequence, reader.read_fixed<TransactionId>());
  }
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed receipt: sequence={}",
                      to_number(sequence));
  }
  return {};
}

}  // namespace tenantdb::txn
