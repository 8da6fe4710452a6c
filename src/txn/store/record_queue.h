#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "changelog/record.h"
#include "txn/store/scratch_space.h"

namespace tenantdb::txn {

using changelog::RecordIndex;

// Consecutive records, in memory or in a synced backlog file. The bytes are immutable, and may go
// on past `end` with records that have been discarded.
struct Chunk {
  RecordIndex first;
  RecordIndex end;
  std::uint64_t size = 0;
  std::shared_ptr<const std::string> bytes;  // nullptr for a chunk on disk.
  ScratchSpace::Path path;
  std::uint64_t file_offset = 0;

  // Requires: `records` are checked and not empty, and `end` follows the last one.
  static Chunk from_records(std::string records, RecordIndex end);
};

using ChunkList = absl::InlinedVector<Chunk, 4>;

// Copies chunks that are in memory to a new backlog file, durably, and returns its chunks. Blocks.
Result<std::vector<Chunk>> write_backlog_file(FileSystem& file_system, ScratchSpace& scratch,
                                              std::span<const Chunk> chunks);
// Reads and checks a chunk that is on disk. Blocks.
Result<std::shared_ptr<const std::string>> read_backlog_chunk(FileSystem& file_system,
                                                              const Chunk& chunk);

// An account's newest records: all that are not applied, and before those, applied ones that a
// stream has yet to read. Not thread-safe.
class RecordQueue {
 public:
  void push(Chunk chunk);
  // Removes the records from `end` on.
  void truncate(RecordIndex end);
  // The records before `end` are applied.
  void mark_applied(RecordIndex end);
  // Removes applied chunks that end at or before `first_needed`, and more beyond `max_bytes`.
  void trim(RecordIndex first_needed, std::uint64_t max_bytes);
  // Replaces the unapplied chunks in memory that `backlog` covers.
  void replace_with_backlog(std::span<const Chunk> backlog);

  // Appends the chunks with the records in [first, end), or a first few of them, clipped to `end`.
  // Returns false if `first` is not in the queue.
  bool copy_chunks(RecordIndex first, RecordIndex end, ChunkList& output) const;
  std::vector<Chunk> get_unapplied_chunks() const;
  std::uint64_t get_unapplied_bytes() const { return unapplied_bytes_; }
  std::uint64_t get_unapplied_memory_bytes() const { return unapplied_memory_bytes_; }

 private:
  void add_unapplied(const Chunk& chunk);
  void subtract_unapplied(const Chunk& chunk);

  std::deque<Chunk> chunks_;
  std::size_t applied_count_ = 0;  // The chunks at the front that are applied in full.
  std::uint64_t applied_bytes_ = 0;
  std::uint64_t unapplied_bytes_ = 0;
  std::uint64_t unapplied_memory_bytes_ = 0;
};

}  // namespace tenantdb::txn
