#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "engine/key_range.h"

namespace tenantdb::engine {

// All entries of one flushed state within a key range, merged and decoded. Immutable once shared.
struct Page {
  struct Entry {
    std::uint32_t offset;  // Of the key in `bytes`; the value follows it.
    std::uint32_t key_size;
    std::uint32_t value_size;
  };

  void append_entry(std::string_view key, std::string_view value);
  std::string_view get_key(const Entry& entry) const {
    return {bytes.data() + entry.offset, entry.key_size};
  }
  std::string_view get_value(const Entry& entry) const {
    return {bytes.data() + entry.offset + entry.key_size, entry.value_size};
  }
  // The first entry at or after `key`.
  std::vector<Entry>::const_iterator find_entry(std::string_view key) const;
  std::size_t get_memory_bytes() const;

  OwnedKeyRange range;
  std::string bytes;
  std::vector<Entry> entries;  // In key order.
  mutable std::atomic<bool> is_referenced = false;
};

// Caches the results of scans of SST files, for all engines. A cached scan walks an array, where
// RocksDB merges its levels anew for every key. The largest index loses pages first, by CLOCK, so
// one account's scans cannot evict the few pages of the others. Thread-safe.
class RangeCache {
 public:
  // The disjoint pages of one flushed state. They go when it does.
  class Index {
   public:
    explicit Index(RangeCache& cache);
    ~Index();

    // Returns the page in which a scan of `range` starts. If there is none, it returns null and
    // sets `gap` to the start of `range`, up to the next page. Requires: an upper bound.
    std::shared_ptr<const Page> find(KeyRange range, Direction direction, OwnedKeyRange& gap) const;
    std::shared_ptr<const Page> find_covering_page(std::string_view key) const;
    // Does nothing if another page overlaps it, or if a short eviction makes no room.
    void insert(std::shared_ptr<const Page> page);
    // Empties `source`, and inserts its unchanged pages. Of a changed page without entries, the
    // part above the last change remains: after appends, it still marks the end of the table.
    using FindLastChange = absl::FunctionRef<std::optional<std::string_view>(KeyRange)>;
    void adopt_pages(Index& source, FindLastChange find_last_change);
    // Whether insert() would evict nothing.
    bool has_capacity_for(const Page& page) const {
      return cache_.get_used_bytes() + page.get_memory_bytes() <= cache_.capacity_bytes_;
    }

   private:
    friend class RangeCache;

    // A view of a key. Most comparisons are decided by `prefix`, without a cache miss.
    struct Bound {
      Bound(std::string_view key);
      bool operator<(const Bound& other) const {
        return prefix != other.prefix ? prefix < other.prefix : bytes < other.bytes;
      }

      std::uint64_t prefix;  // The first eight bytes, big-endian and padded with zeros.
      std::string_view bytes;
    };

    // Returns the bytes of the pages that it has visited.
    std::size_t evict_some_pages();
    void add_used_bytes(std::ptrdiff_t byte_count);

    RangeCache& cache_;
    std::list<Index*>::iterator position_;
    mutable std::shared_mutex mutex_;
    absl::btree_map<Bound, std::shared_ptr<const Page>> pages_;  // By lower bound.
    std::atomic<std::size_t> used_bytes_ = 0;
    std::string clock_hand_;
  };

  RangeCache(Runtime& runtime, std::size_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), tasks_(runtime) {}

  std::size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }

 private:
  // Returns whether `byte_count` more bytes fit afterwards.
  bool evict_for(std::size_t byte_count);

  const std::size_t capacity_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
  ThreadMutex mutex_;  // Taken before an index's.
  std::list<Index*> indexes_ TDB_GUARDED_BY(mutex_);
  Index* victim_ TDB_GUARDED_BY(mutex_) = nullptr;
  std::size_t victim_visited_bytes_ TDB_GUARDED_BY(mutex_) = 0;
  TaskGroup tasks_;
};

}  // namespace tenantdb::engine
