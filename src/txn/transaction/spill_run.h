#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "base/runtime.h"
#include "engine/memtable.h"
#include "txn/commit_pipeline.h"

namespace tenantdb::txn {

namespace transfer {
class Run;
}

// The value of a write set's memtable entry.
struct Images {
  std::optional<std::string_view> before;
  std::optional<std::string_view> after;
};

void append_images(std::string& output, const Images& images);
Images decode_images(std::string_view bytes);
// The net change from a key's first write in its memtable through `version`.
KeyChange get_net_change(const engine::Memtable::Version& version);

// A key's net change, and the number of the last write in it.
struct NumberedChange : KeyChange {
  std::uint64_t number = 0;
};

// The temporary file that holds all of one write set's runs. It has no name and is never synced.
struct SpillFile {
  // The size of all of an account's spill files.
  using TotalBytes = std::shared_ptr<std::atomic<std::uint64_t>>;

  static Result<std::shared_ptr<SpillFile>> create(Runtime& runtime, FileSystem& file_system,
                                                   const std::string& directory,
                                                   TotalBytes total_bytes);
  SpillFile(Runtime& runtime, std::unique_ptr<File> file, TotalBytes total_bytes)
      : runtime(runtime), file(std::move(file)), total_bytes(std::move(total_bytes)) {}
  ~SpillFile();

  // Blocks.
  Result<void> append_bytes(std::string_view bytes);
  // Suspends unless the bytes are in the page cache.
  Result<void> read_bytes(std::uint64_t offset, std::span<char> buffer) const;

  Runtime& runtime;
  std::unique_ptr<File> file;
  const TotalBytes total_bytes;
  std::uint64_t size = 0;
};

// One memtable of a write set, moved to disk in key order. It keeps every version, so that a
// rollback to a savepoint only has to lower the number up to which the run is read. Its Bloom
// filter and block index stay in memory, at 2 bytes per key and up to 3% of its size. Immutable.
class SpillRun {
 public:
  // Suspends.
  static Result<std::shared_ptr<const SpillRun>> write(std::shared_ptr<SpillFile> file,
                                                       const engine::Memtable& memtable);
  // Restores a run whose bytes are the last ones in `file`. Returns null if `index` is malformed.
  static std::shared_ptr<const SpillRun> import_index(std::shared_ptr<SpillFile> file,
                                                      const transfer::Run& index);
  void export_index(transfer::Run& output) const;
  std::uint64_t get_file_bytes() const { return file_bytes_; }
  // `offset` counts from the start of the run. May suspend.
  Result<void> read_bytes(std::uint64_t offset, std::span<char> buffer) const {
    return file_->read_bytes(file_offset_ + offset, buffer);
  }

  // The net change of `key` through the write numbered `max_number`. It points into `contents`.
  Result<std::optional<NumberedChange>> find_change(engine::HashedKey key, std::uint64_t max_number,
                                                    std::vector<char>& contents) const;
  // Of the block index, the filter, and the buffer of one iterator.
  std::size_t get_memory_bytes() const;

 private:
  friend class SpillRunIterator;

  struct Block {
    std::string first_key;
    std::string last_key;
    std::uint64_t offset = 0;  // In the run.
    std::size_t size = 0;
    std::uint64_t checksum = 0;
  };

  // Blocks.
  Result<void> write_blocks(const engine::Memtable& memtable);
  // Sets the block's offset.
  void add_block(Block block);
  bool may_contain(std::uint64_t key_hash) const;
  Result<void> read_block(const Block& block, std::vector<char>& contents) const;

  std::shared_ptr<SpillFile> file_;
  std::uint64_t file_offset_ = 0;
  std::uint64_t file_bytes_ = 0;
  std::vector<Block> blocks_;
  std::vector<std::uint64_t> filter_;
};

// Visits each key's net change through the write numbered `max_number`.
class SpillRunIterator {
 public:
  // `run` and the range's bounds must outlive the iterator.
  SpillRunIterator(const SpillRun& run, std::uint64_t max_number, KeyRange range,
                   Direction direction);

  // Moves to the first or next key; false at the end. Suspends to read a block.
  Result<bool> next();
  // Valid until the next call of next().
  const KeyChange& get_change() const { return changes_.back(); }

 private:
  Result<void> load_block(const SpillRun::Block& block);

  const SpillRun* run_;
  std::uint64_t max_number_;
  KeyRange range_;
  Direction direction_;
  std::span<const SpillRun::Block> unread_blocks_;
  std::vector<char> contents_;
  std::vector<KeyChange> changes_;  // The rest of the current block, last one first.
};

}  // namespace tenantdb::txn
