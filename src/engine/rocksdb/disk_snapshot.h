#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/sync.h"
#include "engine/key_range.h"
#include "engine/range_cache.h"
#include "engine/rocksdb/value_filter.h"
#include "engine/snapshot.h"

namespace rocksdb {
class Snapshot;
}  // namespace rocksdb

namespace tenantdb::engine {

// A larger value is copied off the event loop, and charged to its reader.
inline constexpr std::size_t kMaxSharedValueBytes = std::size_t{256} << 10;

class Instance;

// Asks for the start of `range` in `direction`: one entry, and then more up to `max_bytes`.
struct PageRequest {
  KeyRange range;
  Direction direction;
  std::size_t max_bytes;
};

// The contents of an Instance after one flush. Reads first try the block cache, and point reads
// also the page cache, on the calling thread. They suspend for Runtime::run_blocking only if that
// fails. Thread-safe.
class DiskSnapshot {
 public:
  explicit DiskSnapshot(std::shared_ptr<Instance> instance);

  // Lets compactions drop its versions. Later reads fail with kAborted, unless a cache has them.
  void expire() const;
  // Returns whether the key exists.
  Result<bool> get(std::string_view key, std::string& value) const;
  // Requires: an upper bound, unless `kind` is kBulk.
  Result<std::shared_ptr<const Page>> read_page(PageRequest request, ScanKind kind) const;
  // Requires: `range` has an upper bound. Blocks.
  std::uint64_t estimate_bytes(KeyRange range) const;
  // Null once it has expired.
  std::shared_ptr<Instance> share_instance() const;
  // Requires: it cannot expire.
  Instance& get_instance() const { return *instance_; }
  RangeCache::Index& get_pages() const { return pages_; }

 private:
  using Handle = std::shared_ptr<const rocksdb::Snapshot>;

  // Each read holds one, so that expire() does not affect it.
  Result<Handle> acquire_handle() const;
  // Returns null if a block is not cached.
  std::shared_ptr<const Page> read_page_from_cache(const Handle& handle,
                                                   const PageRequest& request) const;
  // Blocks.
  Result<std::shared_ptr<const Page>> read_page_from_disk(const Handle& handle,
                                                          const PageRequest& request, ScanKind kind,
                                                          ValueFilter may_copy) const;

  Instance* const instance_;  // A Handle keeps it, and so its files, open.
  mutable RangeCache::Index pages_;
  mutable SpinLock lock_;
  mutable Handle handle_ TDB_GUARDED_BY(lock_);  // Null once it has expired.
};

}  // namespace tenantdb::engine
