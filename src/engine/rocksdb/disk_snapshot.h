#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "engine/key_range.h"
#include "engine/snapshot.h"

namespace rocksdb {
class Iterator;
class Snapshot;
}  // namespace rocksdb

namespace tenantdb::engine {

struct CachedIterator;
class Instance;

// The contents of an Instance after one flush. Reads first try the block cache on the calling
// thread, and suspend for Runtime::run_blocking only if that fails. Thread-safe.
class DiskSnapshot {
 public:
  explicit DiskSnapshot(std::shared_ptr<Instance> instance);
  ~DiskSnapshot();

  // Returns whether the key exists.
  Result<bool> get(std::string_view key, std::string& value) const;
  // Requires: `range` has an upper bound. Blocks.
  std::uint64_t estimate_bytes(KeyRange range) const;
  Instance& get_instance() const { return *instance_; }

 private:
  friend class DiskCursor;

  const std::shared_ptr<Instance> instance_;
  const rocksdb::Snapshot* const snapshot_;
};

class DiskCursor {
 public:
  // `snapshot` may be null, for no keys. It must outlive the cursor.
  DiskCursor(const DiskSnapshot* snapshot, ScanKind kind);
  ~DiskCursor();

  // The range's bounds must outlive the iteration.
  void reset(KeyRange range, Direction direction);
  // Moves to the first or next key.
  Result<void> advance();

  bool is_valid() const { return source_ != Source::kEnd; }
  std::string_view get_key() const { return key_; }
  std::string_view get_value() const { return value_; }

 private:
  enum class Source : std::uint8_t { kNone, kCache, kBatch, kEnd };

  // Positions `iterator` after `key_`, or at the start of the range.
  void seek(rocksdb::Iterator& iterator) const;
  void step(rocksdb::Iterator& iterator) const;
  // Returns false if the next key cannot be determined from the block cache.
  bool advance_in_cache();
  // Blocks.
  Result<void> read_batch();
  void advance_in_batch();

  const DiskSnapshot* const snapshot_;
  const ScanKind kind_;
  KeyRange range_;
  Direction direction_ = Direction::kForward;
  Source source_ = Source::kEnd;
  std::string key_;  // Empty before the first key.
  std::string_view value_;
  std::unique_ptr<CachedIterator> cached_;

  std::string batch_;  // Length-prefixed keys and values.
  std::string_view unread_batch_;
  std::size_t batch_limit_bytes_ = 0;
  bool is_last_batch_ = false;
};

}  // namespace tenantdb::engine
