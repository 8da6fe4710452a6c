#include "engine/row_cache.h"

#include <gtest/gtest.h>

#include <array>

#include "base/system_runtime.h"

namespace tenantdb::engine {
namespace {

constexpr int kRowCount = 500;

class RowCacheTest : public testing::Test {
 protected:
  void insert_rows(const RowCache::Owner& owner) {
    for (int index = 0; index < kRowCount; ++index) {
      cache_.insert(owner.id, hash_key(std::to_string(index), 0), Sequence{1}, "value",
                    [] { return true; });
    }
  }

  int count_rows(const RowCache::Owner& owner) {
    int row_count = 0;
    std::string value;
    for (int index = 0; index < kRowCount; ++index) {
      row_count += cache_.find(owner.id, hash_key(std::to_string(index), 0), Sequence{1}, value);
    }
    return row_count;
  }

  bool wait_until_used_bytes(std::size_t expected_bytes) {
    const TimePoint deadline = runtime_.now() + 30s;
    while (cache_.get_used_bytes() != expected_bytes && runtime_.now() < deadline) {
      runtime_.sleep_for(1ms);
    }
    return cache_.get_used_bytes() == expected_bytes;
  }

  SystemRuntime runtime_{1};
  Event is_unused_;
  RowCache cache_{runtime_, 1 << 20, [this] { is_unused_.set(); }, /*sweep_delay=*/1ms};
};

TEST_F(RowCacheTest, SweepFreesOnlyTheEntriesOfReleasedOwners) {
  RowCache::Owner kept = cache_.create_owner();
  insert_rows(kept);
  const std::size_t kept_bytes = cache_.get_used_bytes();
  insert_rows(cache_.create_owner());
  ASSERT_TRUE(wait_until_used_bytes(kept_bytes));
  EXPECT_EQ(count_rows(kept), kRowCount);
  EXPECT_FALSE(is_unused_.is_set());

  kept = {};
  ASSERT_TRUE(is_unused_.wait_until(runtime_.now() + 30s));
  EXPECT_EQ(cache_.get_used_bytes(), 0);
  const RowCache::Owner next = cache_.create_owner();
  insert_rows(next);
  EXPECT_EQ(count_rows(next), kRowCount);
}

TEST_F(RowCacheTest, ConcurrentListingsGetTheKeysOfTheirOwnersWithinTheLimit) {
  const std::array owners{cache_.create_owner(), cache_.create_owner()};
  insert_rows(owners[0]);
  cache_.insert(owners[1].id, hash_key("other", 0), Sequence{1}, "value", [] { return true; });
  run_in_parallel(runtime_, 16, 16, [&](std::size_t) {
    EXPECT_EQ(cache_.list_keys(owners[0].id, 1 << 20).size(), kRowCount);
    EXPECT_LE(cache_.list_keys(owners[0].id, 30).size(), 30);
    EXPECT_EQ(cache_.list_keys(owners[1].id, 1 << 20), std::vector<std::string>{"other"});
  });
}

}  // namespace
}  // namespace tenantdb::engine
