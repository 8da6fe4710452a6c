#include "engine/range_cache.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace tenantdb::engine {
namespace {

constexpr std::size_t kCapacityBytes = 1 << 20;

std::string get_key(int page_index) {
  return fmt::format("{:05}", page_index);
}

void insert_pages(RangeCache::Index& index, int page_count) {
  for (int page_index = 0; page_index < page_count; ++page_index) {
    auto page = std::make_shared<Page>();
    page->range = {get_key(page_index), get_key(page_index + 1)};
    page->append_entry(page->range.lower, std::string(8000, 'v'));
    index.insert(std::move(page));
  }
}

int count_pages(const RangeCache::Index& index, int page_count) {
  int cached_count = 0;
  for (int page_index = 0; page_index < page_count; ++page_index) {
    cached_count += index.find_covering_page(get_key(page_index)) != nullptr ? 1 : 0;
  }
  return cached_count;
}

TEST(RangeCacheTest, EvictsFromTheLargestIndex) {
  SystemRuntime runtime(1);
  RangeCache cache(runtime, kCapacityBytes);
  RangeCache::Index small(cache);
  RangeCache::Index large(cache);
  RangeCache::Index late(cache);
  insert_pages(small, 10);
  insert_pages(large, 1000);
  insert_pages(late, 30);
  EXPECT_LE(cache.get_used_bytes(), kCapacityBytes);
  EXPECT_EQ(count_pages(small, 10), 10);
  EXPECT_EQ(count_pages(late, 30), 30);
  EXPECT_GT(count_pages(large, 1000), 50);
}

}  // namespace
}  // namespace tenantdb::engine
