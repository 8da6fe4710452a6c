#include "base/blocking_pool.h"

#include <gtest/gtest.h>

#include <thread>

namespace tenantdb {
namespace {

TEST(BlockingPoolTest, RunsAJobForWhichAllWorkersWait) {
  constexpr int kJobCount = 8;
  BlockingPool pool(ThreadKind::kBackground, /*max_worker_count=*/2);
  const TimePoint deadline = std::chrono::steady_clock::now() + 30s;
  std::atomic<int> started_count = 0;
  Event all_started;
  std::vector<std::jthread> callers(kJobCount);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      pool.execute([&] {
        if (++started_count == kJobCount) {
          all_started.set();
        }
        EXPECT_TRUE(all_started.wait_until(deadline));
      });
    });
  }
}

}  // namespace
}  // namespace tenantdb
