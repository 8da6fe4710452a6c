#include "sql/types/arena.h"

#include <gtest/gtest.h>

#include <deque>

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
  Arena arena({100'000});
  arena.allocate(60'000);
  EXPECT_THROW(arena.allocate(60'000), SqlError);
  arena.reset();
  EXPECT_NE(arena.allocate(60'000), nullptr);
}

TEST(ArenaTest, ArenasOfOneAccountShareALimit) {
  AccountMemory account_memory = 0;
  const MemoryLimit limit{100'000, &account_memory};
  std::deque<Arena> arenas;
  for (int count = 0; count < 8; ++count) arenas.emplace_back(limit).allocate(99'000);
  Arena last(limit);
  EXPECT_THROW(last.allocate(90'000), SqlError);
  EXPECT_NE(last.allocate(8000), nullptr);
  arenas.pop_back();
  EXPECT_NE(last.allocate(90'000), nullptr);
  arenas.clear();
  last.reset();
  EXPECT_EQ(account_memory, 0);
}

}  // namespace
}  // namespace tenantdb::sql
