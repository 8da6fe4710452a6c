#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/container/deque.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "changelog/record.h"
#include "txn/store/scratch_space.h"

namespace tenantdb::txn {

using changelog::RecordIndex;

// Consecutive records, in memory, in a synced backlog file or in a part of a shared file. The bytes
// are immutable, and may go on past `end` with records that have been discarded.
struct Chunk {
  RecordIndex first;
  RecordIndex end;
  std::uint64_t size = 0;
  std::shared_ptr<const std::string> bytes;  // nullptr for a chunk on disk.
  ScratchSpace::Path path;
  std::uint64_t file_offset = 0;
  std::optional<std::uint64_t> part_hash;  // Of the bytes, for a part of a shared file.

  bool is_shared() const { return part_hash.has_value(); }
  // Requires: `records` are checked and not empty, and `end` follows the last one.
  static Chunk from_records(std::string records, RecordIndex end);
};

using ChunkList = absl::InlinedVector<Chunk, 4>;

// The records from `first` to `end`. Requires: the chunk's bytes are in memory.
std::string_view get_live_records(const Chunk& chunk);
std::uint64_t count_chunk_bytes(std::span<const Chunk> chunks);
// Whether the records may stay outside the copy's files. Fragments and large commits have files of
// their own, and a drop frees its space only at a flush. Backlog files are not examined.
bool is_deferrable(const Chunk& chunk);

// Copies chunks that are in memory to a new backlog file, durably, and returns its chunks. Blocks.
Result<std::vector<Chunk>> write_backlog_file(FileSystem& file_system, ScratchSpace& scratch,
                                              std::span<const Chunk> chunks);
// The same for a chunk that is on disk. Damaged records stay damaged. Blocks.
Result<Chunk> copy_to_backlog_file(FileSystem& file_system, ScratchSpace& scratch,
                                   const Chunk& chunk);
// Reads and checks a chunk that is on disk. Blocks.
Result<std::shared_ptr<const std::string>> read_backlog_chunk(FileSystem& file_system,
                                                              const Chunk& chunk);

// An account's newest records: all that are not applied, and before those, applied ones that
// are unflushed or that a stream has yet to read. Not thread-safe.
class RecordQueue {
 public:
  void push(Chunk chunk);
  // Removes the records from `end` on.
  void truncate(RecordIndex end);
  // The records before `end` are applied.
  void mark_applied(RecordIndex end);
  // Removes applied chunks that end at or before `first_needed`, and more beyond `max_bytes`.
  // The records from `first_kept` on stay in any case.
  void trim(RecordIndex first_needed, std::uint64_t max_bytes, RecordIndex first_kept);
  // Replaces the chunks that lie within `replacement`, or that begin before it only with records
  // before `first_kept`.
  void replace_chunks(const Chunk& replacement, RecordIndex first_kept);

  // Appends the chunks with the records in [first, end), or a first few of them, clipped to `end`.
  // Returns false if `first` is not in the queue.
  bool copy_chunks(RecordIndex first, RecordIndex end, ChunkList& output) const;
  // The chunks that end after `first`.
  std::vector<Chunk> get_chunks(RecordIndex first) const;
  bool contains(RecordIndex index) const;
  // Whether is_deferrable() holds for all chunks that are not applied.
  bool can_defer_unapplied() const;
  // The hash of the record before `index`, if the record at `index` is in memory.
  std::optional<std::uint64_t> find_previous_hash(RecordIndex index) const;
  std::uint64_t get_applied_bytes() const { return applied_bytes_; }
  std::uint64_t get_unapplied_bytes() const { return unapplied_bytes_; }
  std::uint64_t get_unapplied_memory_bytes() const { return unapplied_memory_bytes_; }

 private:
  void add_unapplied(const Chunk& chunk);
  void subtract_unapplied(const Chunk& chunk);

  boost::container::deque<Chunk> chunks_;  // Unlike std::deque, it allocates nothing at first.
  std::size_t applied_count_ = 0;          // The chunks at the front that are applied in full.
  std::uint64_t applied_bytes_ = 0;
  std::uint64_t unapplied_bytes_ = 0;
  std::uint64_t unapplied_memory_bytes_ = 0;
};

}  // namespace tenantdb::txn
