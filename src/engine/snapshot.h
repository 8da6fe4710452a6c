#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/resources/pinned_memory.h"
#include "base/result.h"
#include "engine/key_range.h"

namespace tenantdb::engine {

struct Generation;
class PendingIngestion;

enum class ScanKind : std::uint8_t {
  // Reads SST files in large batches outside the event loop, and leaves the block cache as it is.
  kBulk,
  // Reads cached blocks on the event loop. The range must not overlap an erased range, because the
  // scan ignores flushed range tombstones: with them enabled, RocksDB 7.8's merging iterator can
  // lose a child's "not cached" or error status and skip keys (journal/engine-choice.md).
  kInteractive,
};

// Iterates over one range of a Snapshot, which it keeps alive. Used by one task at a time.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Restarts the iteration on another range, which it copies. Much cheaper than a new cursor.
  virtual void reset(KeyRange range, Direction direction) = 0;
  // Moves to the first or next key; false at the end. Suspends while it reads from disk.
  virtual Result<bool> next() = 0;
  // The newest commit that has affected the iteration so far, if it is still in memory.
  virtual Sequence get_newest_sequence() const = 0;

  // Valid until the next call of next() or reset().
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }

 protected:
  std::string_view key_;
  std::string_view value_;
};

// An immutable view of an engine's contents. Cheap to copy; thread-safe. It pins the memtables and
// SST files that it reads, and may outlive its Engine, but not the Environment.
class Snapshot {
 public:
  struct Lookup {
    // Points into the snapshot's memory or into the caller's buffer.
    std::optional<std::string_view> value;
    // The commit that wrote or erased the key, if it is still in memory; otherwise 0.
    Sequence sequence{};
  };

  Snapshot() = default;
  // `pending` is a commit that `generation` lacks, or null.
  Snapshot(std::shared_ptr<const Generation> generation, Sequence sequence,
           const std::shared_ptr<PendingIngestion>& pending = nullptr);

  explicit operator bool() const { return generation_ != nullptr; }
  Sequence get_sequence() const { return sequence_; }
  // The later commits are in the memtables that the snapshot keeps alive.
  Sequence get_flushed_sequence() const;
  std::size_t get_memtable_bytes() const;
  // For a MemoryPin. A cursor has its own.
  PinnedIds get_memtable_ids() const;

  // Suspends while it reads from disk. A `table_prefix_size` other than 0 says that the keys with
  // the same prefix of that size form a table, which overlaps no erased range. Lookups beyond the
  // table's last key, as before each auto-increment insert, then do not reach RocksDB.
  Result<Lookup> get(std::string_view key, std::string& buffer,
                     std::size_t table_prefix_size = 0) const;
  // Call reset() on the result before next().
  std::unique_ptr<Cursor> create_cursor(ScanKind kind) const;
  std::unique_ptr<Cursor> open_cursor(KeyRange range, Direction direction = Direction::kForward,
                                      ScanKind kind = ScanKind::kBulk) const;
  // Returns the view at an earlier sequence, unless a flush has merged away its versions.
  std::optional<Snapshot> rewind(Sequence sequence) const;
  // Returns the view at get_flushed_sequence(), which pins no memtable.
  Snapshot copy_flushed_state() const;
  // Returns false only if no key in `range` differs between this snapshot and `earlier`.
  bool may_differ_from(const Snapshot& earlier, KeyRange range) const;
  // Visits the keys that the last `commit_count` commits wrote, unless a flush has taken them. The
  // views are valid as long as the snapshot.
  void visit_recent_keys(std::uint64_t commit_count,
                         absl::FunctionRef<void(std::string_view)> visitor) const;
  // Estimates which fraction of the data in `whole` lies in `part`. May suspend.
  double estimate_fraction(KeyRange part, KeyRange whole) const;

 private:
  std::shared_ptr<const Generation> generation_;
  Sequence sequence_{};
  std::shared_ptr<PendingIngestion> pending_;  // Null unless the snapshot includes that commit.
};

}  // namespace tenantdb::engine
