#include "engine/rocksdb/disk_cursor.h"

#include <algorithm>

#include "base/resources/account_usage.h"
#include "base/resources/allocation_sampler.h"

namespace tenantdb::engine {
namespace {

constexpr std::size_t kMinPageBytes = std::size_t{8} << 10;
constexpr std::size_t kMaxPageBytes = std::size_t{256} << 10;
// A page exceeds kMaxPageBytes only if it has a single entry.
constexpr std::size_t kMaxCachedPageBytes = std::size_t{1} << 20;
// Beyond this much, a scan fills only free space in the range cache, so that it cannot flush it.
constexpr std::size_t kMaxCachedBytesPerScan = std::size_t{16} << 20;
constexpr std::string_view kLowestKey("\0", 1);  // Above kStateKey.

// The cache outlives the reader that has been charged for `page`.
std::shared_ptr<const Page> copy_uncharged_page(const Page& page) {
  const UnchargedScope uncharged;
  auto copy = std::make_shared<Page>();
  copy->range = page.range;
  copy->bytes = page.bytes;
  copy->entries = page.entries;
  return copy;
}

}  // namespace

void DiskCursor::reset(KeyRange range, Direction direction) {
  direction_ = direction;
  unread_range_ = {std::max(range.lower, kLowestKey), range.upper};
  has_unread_range_ = snapshot_ != nullptr && unread_range_.is_below_upper(unread_range_.lower);
  unread_entries_ = {};
  uncached_bytes_ = 0;
}

Result<void> DiskCursor::advance_to_next_page() {
  entry_ = nullptr;
  while (unread_entries_.empty()) {
    if (!has_unread_range_) {
      return {};
    }
    TDB_ASSIGN(std::shared_ptr<const Page> page, load_page());
    enter_page(std::move(page));
  }
  take_entry();
  return {};
}

Result<std::shared_ptr<const Page>> DiskCursor::load_page() {
  if (kind_ == ScanKind::kBulk || unread_range_.upper.empty()) {
    return snapshot_->read_page({unread_range_, direction_, kMaxPageBytes}, ScanKind::kBulk);
  }
  OwnedKeyRange gap;
  if (auto cached = snapshot_->get_pages().find(unread_range_, direction_, gap)) {
    return cached;
  }
  const std::size_t max_bytes = std::clamp(4 * uncached_bytes_, kMinPageBytes, kMaxPageBytes);
  TDB_ASSIGN(std::shared_ptr<const Page> page,
             snapshot_->read_page({gap.view(), direction_, max_bytes}, kind_));
  uncached_bytes_ += page->bytes.size();
  const bool is_charged = page->bytes.size() > kMaxSharedValueBytes;
  if (page->bytes.size() <= kMaxCachedPageBytes &&
      !(is_charged && MemoryCharge::is_budget_exceeded()) &&
      (uncached_bytes_ <= kMaxCachedBytesPerScan ||
       snapshot_->get_pages().has_capacity_for(*page))) {
    snapshot_->get_pages().insert(is_charged ? copy_uncharged_page(*page) : page);
  }
  return page;
}

void DiskCursor::enter_page(std::shared_ptr<const Page> page) {
  const KeyRange covered = page->range.view();
  const bool covers_start = covered.lower <= unread_range_.lower;
  const bool covers_end = covered.upper.empty() ||
                          (!unread_range_.upper.empty() && unread_range_.upper <= covered.upper);
  unread_entries_ = {covered.lower < unread_range_.lower ? page->find_entry(unread_range_.lower)
                                                         : page->entries.begin(),
                     covers_end && covered.upper != unread_range_.upper
                         ? page->find_entry(unread_range_.upper)
                         : page->entries.end()};
  if (direction_ == Direction::kForward) {
    has_unread_range_ = !covers_end;
    unread_range_.lower = covered.upper;
  } else {
    has_unread_range_ = !covers_start;
    unread_range_.upper = covered.lower;
  }
  page_ = std::move(page);
}

}  // namespace tenantdb::engine
