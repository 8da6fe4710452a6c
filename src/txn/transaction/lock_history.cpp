#include "txn/transaction/lock_history.h"

#include <algorithm>
#include <utility>

#include "txn/transaction/row_evidence.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kEntriesPerChunk = 4096;
constexpr std::size_t kMinChunkCount = 8;
constexpr std::size_t kMaxChunkCount = 256;
// Twice the default time for which a gateway tries to resume a session.
constexpr Duration kRetentionAge = std::chrono::seconds(60);
// From its lowest bit, an entry has 6 bits of modes, 2 of its kind, and 56 of a hash or identifier.
constexpr unsigned kKindShift = 6;
constexpr unsigned kValueShift = 8;
constexpr std::uint64_t kModeMask = (1U << kKindShift) - 1;
constexpr std::uint64_t kValueMask = UINT64_MAX >> kValueShift;

}  // namespace

std::uint64_t LockHistory::hash_lock(Space space, std::optional<std::string_view> key) {
  const std::uint64_t hash = RowEvidence::hash_key(space, key.value_or(""));
  return (key ? hash : ~hash) & kValueMask;
}

void LockHistory::append_entry(Kind kind, std::uint64_t value, ModeSet modes) {
  append_encoded_entry(value << kValueShift | static_cast<std::uint64_t>(kind) << kKindShift |
                       (modes & kModeMask));
}

void LockHistory::append_encoded_entry(std::uint64_t entry) {
  if (entries_.size() == kEntriesPerChunk) {
    seal_chunk();
  }
  entries_.push_back(entry);
}

std::uint64_t LockHistory::get_end_index() const {
  return first_index_ + chunks_.size() * kEntriesPerChunk + entries_.size();
}

bool LockHistory::export_piece(std::uint64_t& next_index,
                               transfer::LockHistoryPiece& output) const {
  if (next_index >= get_end_index()) {
    return false;
  }
  next_index = std::max(next_index, first_index_);
  const std::size_t chunk_index = (next_index - first_index_) / kEntriesPerChunk;
  const auto entries =
      std::span(chunk_index < chunks_.size() ? *chunks_[chunk_index].entries : entries_)
          .subspan((next_index - first_index_) % kEntriesPerChunk);
  output.set_first_index(next_index);
  output.mutable_entries()->Assign(entries.begin(), entries.end());
  next_index += entries.size();
  return true;
}

void LockHistory::import_piece(const transfer::LockHistoryPiece& input) {
  if (input.first_index() != get_end_index()) {
    skip_to_index(input.first_index());
  }
  for (const std::uint64_t entry : input.entries()) {
    append_encoded_entry(entry);
  }
}

void LockHistory::skip_to_index(std::uint64_t next_index) {
  *this = LockHistory(*runtime_);
  first_index_ = next_index;
}

void LockHistory::seal_chunk() {
  const TimePoint now = runtime_->now();
  chunks_.push_back({std::make_shared<const Entries>(std::exchange(entries_, {})), now});
  entries_.reserve(kEntriesPerChunk);
  while (chunks_.size() > kMaxChunkCount ||
         (chunks_.size() > kMinChunkCount && now - chunks_.front().end_time > kRetentionAge)) {
    chunks_.erase(chunks_.begin());
    first_index_ += kEntriesPerChunk;
  }
}

void LockHistory::record_release(SessionId session_id, std::uint64_t lock_hash, ModeSet modes) {
  if (session_id_ != session_id) {
    session_id_ = session_id;
    append_entry(Kind::kSession, to_number(session_id));
  }
  append_entry(Kind::kRelease, lock_hash, modes);
}

void LockHistory::record_loss(TransactionId id) {
  append_entry(Kind::kLoss, to_number(id));
  session_id_.reset();
}

bool LockHistory::proves_unused(const ModesByHash& locks, SessionId session_id,
                                TransactionId lost_id) const {
  bool is_proven = first_index_ == 0;
  bool is_own_session = false;
  const auto check_entry = [&](std::uint64_t entry) {
    const std::uint64_t value = entry >> kValueShift;
    const auto kind = static_cast<Kind>(static_cast<std::uint8_t>(entry) >> kKindShift);
    if (kind == Kind::kLoss) {
      is_proven |= value == (to_number(lost_id) & kValueMask);
    } else if (kind == Kind::kSession) {
      is_own_session = value == (to_number(session_id) & kValueMask);
    } else if (const auto lock = locks.find(value); lock != locks.end() && !is_own_session) {
      for (unsigned mode = 0; mode < kKindShift; ++mode) {
        is_proven &= (entry >> mode & 1) == 0 ||
                     (get_conflicts(static_cast<SpaceLockMode>(mode)) & lock->second) == 0;
      }
    }
  };
  for (const Chunk& chunk : chunks_) {
    std::ranges::for_each(*chunk.entries, check_entry);
    yield_if_due();
  }
  std::ranges::for_each(entries_, check_entry);
  return is_proven;
}

}  // namespace tenantdb::txn
