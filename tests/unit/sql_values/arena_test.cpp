#include "sql/types/arena.h"

#include <gtest/gtest.h>

#include "sql/error.h"

namespace tenantdb::sql {
namespace {

TEST(ArenaTest, RewindDestroysOnlyLaterObjects) {
  const auto counter = std::make_shared<int>();
  Arena arena;
  arena.create<std::shared_ptr<int>>(counter);
  const Arena::Mark mark = arena.get_mark();
  const std::size_t marked_bytes = arena.allocated_bytes();
  for (int count = 0; count < 10'000; ++count) arena.create<std::shared_ptr<int>>(counter);
  arena.rewind(mark);
  EXPECT_EQ(counter.use_count(), 2);
  EXPECT_EQ(arena.allocated_bytes(), marked_bytes);
  arena.reset();
  EXPECT_EQ(counter.use_count(), 1);
}

TEST(ArenaTest, RefusesToExceedItsLimit) {
  Arena arena(100'000);
  arena.allocate(60'000);
  EXPECT_THROW(arena.allocate(60'000), SqlError);
  arena.reset();
  EXPECT_NE(arena.allocate(60'000), nullptr);
}

}  // namespace
}  // namespace tenantdb::sql
