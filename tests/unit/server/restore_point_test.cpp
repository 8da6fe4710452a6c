#include "server/history/restore_point.h"

#include <gtest/gtest.h>

#include <vector>

namespace tenantdb::server {
namespace {

constexpr int kNow = 1000;
constexpr std::optional<std::uint64_t> kRefused;

// Commit n has `times[n - 1]`, in seconds.
std::optional<std::uint64_t> find_sequence(const std::vector<int>& times, int target_time,
                                           std::uint64_t restore_sequence = 0) {
  RestorePointSearch search(WallTime(target_time * 1s), {});
  for (std::uint64_t number = 1; number <= times.size(); ++number) {
    if (!search.add_commit({Sequence{number}, WallTime(times[number - 1] * 1s)},
                           number == restore_sequence)) {
      return kRefused;
    }
  }
  const Result<Sequence> sequence = search.finish_search(WallTime(kNow * 1s));
  return sequence ? std::optional(to_number(*sequence)) : kRefused;
}

TEST(RestorePointTest, FindsTheLastCommitAtOrBeforeTheTime) {
  EXPECT_EQ(find_sequence({10, 20, 20, 30}, 5), 0);
  EXPECT_EQ(find_sequence({10, 20, 20, 30}, 20), 3);
  EXPECT_EQ(find_sequence({10, 20, 20, 30}, 500), 4);
}

TEST(RestorePointTest, AWrongTimeAwayFromTheTargetDoesNotMatter) {
  EXPECT_EQ(find_sequence({10, 20, 900, 30, 40}, 15), 1);
  EXPECT_EQ(find_sequence({10, 50, 20, 60, 70}, 65), 4);
  EXPECT_EQ(find_sequence({100, 5, 110, 120}, 115), 3);
}

TEST(RestorePointTest, RefusesAroundAForwardStep) {
  EXPECT_EQ(find_sequence({10, 900, 30, 40}, 35), kRefused);
  EXPECT_EQ(find_sequence({10, 900, 40}, 35), kRefused);
  EXPECT_EQ(find_sequence({10, kNow + 100}, 35), kRefused);
}

TEST(RestorePointTest, RefusesAroundABackwardStep) {
  EXPECT_EQ(find_sequence({100, 5, 130}, 110), kRefused);
  EXPECT_EQ(find_sequence({100, 120, 5}, 110), kRefused);
}

TEST(RestorePointTest, RefusesATimeThatAnEarlierRestoreSkipped) {
  EXPECT_EQ(find_sequence({10, 20, 50, 60}, 30, 3), kRefused);
  EXPECT_EQ(find_sequence({10, 20, 50, 60}, 20, 3), 2);
  EXPECT_EQ(find_sequence({10, 20, 50, 60}, 55, 3), 3);
}

}  // namespace
}  // namespace tenantdb::server
