#include "engine/range_cache.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/coding.h"
#include "base/resources/allocation_sampler.h"

namespace tenantdb::engine {
namespace {

constexpr std::size_t kPagesPerEvictionStep = 4;
// Bounds the work of one insert, which runs on an event loop.
constexpr int kMaxEvictionSteps = 32;
// The largest index is searched anew after eviction has visited this fraction of the capacity.
constexpr std::size_t kVictimDivisor = 256;
constexpr std::size_t kPagesFreedAtOnce = 32;

std::shared_ptr<const Page> mark_referenced(std::shared_ptr<const Page> page) {
  if (!page->is_referenced.load(std::memory_order_relaxed)) {
    page->is_referenced.store(true, std::memory_order_relaxed);
  }
  return page;
}

}  // namespace

void Page::append_entry(std::string_view key, std::string_view value) {
  entries.push_back({static_cast<std::uint32_t>(bytes.size()),
                     static_cast<std::uint32_t>(key.size()),
                     static_cast<std::uint32_t>(value.size())});
  bytes.append(key).append(value);
}

std::vector<Page::Entry>::const_iterator Page::find_entry(std::string_view key) const {
  return std::partition_point(entries.begin(), entries.end(),
                              [&](const Entry& entry) { return get_key(entry) < key; });
}

std::size_t Page::get_memory_bytes() const {
  return sizeof(Page) + range.lower.capacity() + range.upper.capacity() + bytes.capacity() +
         entries.capacity() * sizeof(Entry);
}

RangeCache::Index::Bound::Bound(std::string_view key) : bytes(key) {
  std::array<char, sizeof prefix> padded{};
  key.copy(padded.data(), padded.size());
  prefix = load_big_endian<std::uint64_t>(padded.data());
}

RangeCache::Index::Index(RangeCache& cache) : cache_(cache) {
  const std::lock_guard guard(cache_.mutex_);
  position_ = cache_.indexes_.insert(cache_.indexes_.end(), this);
}

RangeCache::Index::~Index() {
  const std::lock_guard guard(cache_.mutex_);
  cache_.indexes_.erase(position_);
  if (cache_.victim_ == this) {
    cache_.victim_ = nullptr;
  }
  cache_.used_bytes_ -= used_bytes_;
  // The last reader of a flushed state should not pay for freeing all its pages.
  if (pages_.size() > kPagesFreedAtOnce) {
    cache_.tasks_.spawn("free pages", [pages = std::move(pages_)]() mutable {
      for (auto& [lower, page] : pages) {
        page.reset();
        yield_if_due();
      }
    });
  }
}

void RangeCache::Index::add_used_bytes(std::ptrdiff_t byte_count) {
  used_bytes_ += byte_count;
  cache_.used_bytes_ += byte_count;
}

std::shared_ptr<const Page> RangeCache::Index::find(KeyRange range, Direction direction,
                                                    OwnedKeyRange& gap) const {
  const bool is_forward = direction == Direction::kForward;
  const std::shared_lock lock(mutex_);
  const auto next = is_forward ? pages_.upper_bound(range.lower) : pages_.lower_bound(range.upper);
  if (next != pages_.begin()) {
    const std::shared_ptr<const Page>& page = std::prev(next)->second;
    if (is_forward ? range.lower < page->range.upper : range.upper <= page->range.upper) {
      return mark_referenced(page);
    }
    range.lower = std::max<std::string_view>(range.lower, page->range.upper);
  }
  gap.lower = range.lower;
  gap.upper = next == pages_.end() ? range.upper : std::min(range.upper, next->first.bytes);
  return nullptr;
}

std::shared_ptr<const Page> RangeCache::Index::find_covering_page(std::string_view key) const {
  const std::shared_lock lock(mutex_);
  const auto next = pages_.upper_bound(key);
  return next != pages_.begin() && key < std::prev(next)->second->range.upper
             ? mark_referenced(std::prev(next)->second)
             : nullptr;
}

void RangeCache::Index::insert(std::shared_ptr<const Page> page) {
  const UnchargedScope uncharged;
  if (!has_capacity_for(*page) && !cache_.evict_for(page->get_memory_bytes())) {
    return;
  }
  const std::lock_guard guard(mutex_);
  const auto next = pages_.lower_bound(Bound(page->range.upper));
  if (next != pages_.begin() && std::prev(next)->second->range.upper > page->range.lower) {
    return;
  }
  add_used_bytes(page->get_memory_bytes());
  const std::string_view lower = page->range.lower;
  pages_.emplace_hint(next, lower, std::move(page));
}

void RangeCache::Index::adopt_pages(Index& source, FindLastChange find_last_change) {
  std::unique_lock lock(source.mutex_);
  const auto pages = std::exchange(source.pages_, {});
  source.add_used_bytes(-source.used_bytes_);
  lock.unlock();
  for (const auto& [lower, page] : pages) {
    const std::optional<std::string_view> changed_key = find_last_change(page->range.view());
    if (!changed_key) {
      insert(page);
    } else if (page->entries.empty()) {
      auto remainder = std::make_shared<Page>();
      remainder->range = {std::string(*changed_key) + '\0', page->range.upper};
      if (remainder->range.lower < remainder->range.upper) {
        insert(std::move(remainder));
      }
    }
  }
}

std::size_t RangeCache::Index::evict_some_pages() {
  const std::lock_guard guard(mutex_);
  std::size_t visited_bytes = 0;
  auto entry = pages_.lower_bound(Bound(clock_hand_));
  for (std::size_t count = kPagesPerEvictionStep; count > 0 && entry != pages_.end(); --count) {
    const std::size_t byte_count = entry->second->get_memory_bytes();
    visited_bytes += byte_count;
    if (entry->second->is_referenced.exchange(false, std::memory_order_relaxed)) {
      ++entry;
    } else {
      add_used_bytes(-byte_count);
      entry = pages_.erase(entry);
    }
  }
  clock_hand_ = entry == pages_.end() ? std::string_view() : entry->first.bytes;
  return visited_bytes;
}

bool RangeCache::evict_for(std::size_t byte_count) {
  const auto has_room = [&] { return get_used_bytes() + byte_count <= capacity_bytes_; };
  const std::unique_lock lock(mutex_, std::try_to_lock);
  for (int step = 0; lock.owns_lock() && step < kMaxEvictionSteps && !has_room(); ++step) {
    if (victim_ == nullptr || victim_->used_bytes_ == 0 ||
        victim_visited_bytes_ > capacity_bytes_ / kVictimDivisor) {
      victim_ = std::ranges::max(indexes_, {},
                                 [](const Index* index) { return index->used_bytes_.load(); });
      victim_visited_bytes_ = 0;
    }
    victim_visited_bytes_ += victim_->evict_some_pages();
  }
  return has_room();
}

}  // namespace tenantdb::engine
