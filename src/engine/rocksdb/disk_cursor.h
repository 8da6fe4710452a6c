#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "base/result.h"
#include "engine/range_cache.h"
#include "engine/rocksdb/disk_snapshot.h"

namespace tenantdb::engine {

// Scans a DiskSnapshot page by page. Pages grow as the scan goes on, so that a short scan reads
// little ahead and a long one rarely changes threads.
class DiskCursor {
 public:
  // `snapshot` may be null, for no keys. It must outlive the cursor.
  DiskCursor(const DiskSnapshot* snapshot, ScanKind kind) : snapshot_(snapshot), kind_(kind) {}

  // The range's bounds must outlive the iteration.
  void reset(KeyRange range, Direction direction);
  // Moves to the first or next key.
  Result<void> advance() {
    if (unread_entries_.empty()) [[unlikely]] {
      return advance_to_next_page();
    }
    take_entry();
    return {};
  }

  bool is_valid() const { return entry_ != nullptr; }
  std::string_view get_key() const { return page_->get_key(*entry_); }
  std::string_view get_value() const { return page_->get_value(*entry_); }

 private:
  static constexpr std::size_t kPrefetchDistance = 4;
  static constexpr std::size_t kCacheLineBytes = 64;
  static constexpr std::size_t kMaxPrefetchBytes = 512;

  void take_entry() {
    const bool is_forward = direction_ == Direction::kForward;
    entry_ = is_forward ? &unread_entries_.front() : &unread_entries_.back();
    unread_entries_ = unread_entries_.subspan(is_forward ? 1 : 0, unread_entries_.size() - 1);
    if (unread_entries_.size() > kPrefetchDistance) {
      prefetch_entry(is_forward ? entry_[kPrefetchDistance] : *(entry_ - kPrefetchDistance));
    }
  }
  // Decoding a row is a chain of dependent loads, which would each miss the CPU's caches.
  void prefetch_entry(const Page::Entry& entry) const {
    const std::size_t size =
        std::min<std::size_t>(entry.key_size + entry.value_size, kMaxPrefetchBytes);
    for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
      __builtin_prefetch(page_->bytes.data() + entry.offset + offset);
    }
  }
  Result<void> advance_to_next_page();
  Result<std::shared_ptr<const Page>> load_page();
  void enter_page(std::shared_ptr<const Page> page);

  const DiskSnapshot* const snapshot_;
  const ScanKind kind_;
  Direction direction_ = Direction::kForward;
  KeyRange unread_range_;  // Beyond `page_`, whose bound it may point to.
  bool has_unread_range_ = false;
  std::shared_ptr<const Page> page_;
  std::span<const Page::Entry> unread_entries_;
  const Page::Entry* entry_ = nullptr;
  std::size_t uncached_bytes_ = 0;  // Read from RocksDB since reset().
};

}  // namespace tenantdb::engine
