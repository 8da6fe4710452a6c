#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "txn/transaction/lock_queue.h"

namespace tenantdb::txn {

namespace transfer {
class LockHistoryPiece;
}

// The locks that an account has released most recently. A move carries them. They show whether
// another session has had a transaction's locks between its loss and its replay. The LockTable's
// spin lock guards it. A copy is cheap, and needs no lock.
class LockHistory {
 public:
  using ModesByHash = absl::flat_hash_map<std::uint64_t, ModeSet>;

  explicit LockHistory(Runtime& runtime) : runtime_(&runtime) {}

  // `key` is absent for the lock on `space` itself.
  static std::uint64_t hash_lock(Space space, std::optional<std::string_view> key = {});

  void record_release(SessionId session_id, std::uint64_t lock_hash, ModeSet modes);
  // Call it before the releases of a transaction that has not committed.
  void record_loss(TransactionId id);
  // Whether it shows that no other session has released a lock that conflicts with `locks` since
  // `lost_id` was lost, or else since the history began.
  bool proves_unused(const ModesByHash& locks, SessionId session_id, TransactionId lost_id) const;

  // Exports some entries from `next_index` on, and advances it. Returns false if none remain.
  bool export_piece(std::uint64_t& next_index, transfer::LockHistoryPiece& output) const;
  void import_piece(const transfer::LockHistoryPiece& input);
  // Forgets all entries, so that it proves nothing about earlier losses. Requires: `next_index` >
  // 0.
  void skip_to_index(std::uint64_t next_index);

 private:
  enum class Kind : std::uint8_t { kRelease, kSession, kLoss };

  using Entries = std::vector<std::uint64_t>;

  struct Chunk {
    std::shared_ptr<const Entries> entries;
    TimePoint end_time;
  };

  void append_entry(Kind kind, std::uint64_t value, ModeSet modes = 0);
  void append_encoded_entry(std::uint64_t entry);
  std::uint64_t get_end_index() const;
  // Moves `entries_` into a new chunk, and drops the chunks beyond the limits of size and age.
  void seal_chunk();

  Runtime* runtime_;
  std::vector<Chunk> chunks_;            // Oldest first.
  Entries entries_;                      // They follow `chunks_`.
  std::uint64_t first_index_ = 0;        // The number of entries that it has dropped.
  std::optional<SessionId> session_id_;  // Of the releases at the end.
};

}  // namespace tenantdb::txn
