#include "net/handshake_executor.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "base/task_group.h"

namespace tenantdb::net {
namespace {

TEST(HandshakeExecutorTest, ContinuationOvertakesNewHandshakesWithoutStarvingThem) {
  constexpr int kNewStepCount = 200;
  constexpr int kConcurrency = 4;
  SystemRuntime runtime(1);
  HandshakeExecutor executor(runtime);
  Event queued;
  std::atomic<int> step_count = 0;
  int overtaken_count = 0;
  // Tasks of one loop start in order, so all steps are queued before any completes.
  TaskGroup tasks(runtime);
  for (int count = 0; count < kNewStepCount; ++count) {
    tasks.spawn_on_loop(0, "new handshake", [&] {
      const auto step = [&]() -> Result<bool> {
        queued.wait();
        ++step_count;
        return false;
      };
      EXPECT_TRUE(executor.run_step(kNoDeadline, /*is_continuation=*/false, step).ok());
    });
  }
  // These take all permits, so that no new step runs while a thread is descheduled.
  std::atomic<int> continuation_count = 0;
  Event continued;
  for (int count = 0; count < kConcurrency; ++count) {
    tasks.spawn_on_loop(0, "continuation", [&] {
      const auto step = [&]() -> Result<bool> {
        if (++continuation_count == kConcurrency) {
          overtaken_count = kNewStepCount - step_count;
          continued.set();
        }
        continued.wait();
        return true;
      };
      EXPECT_TRUE(executor.run_step(kNoDeadline, /*is_continuation=*/true, step).ok());
    });
  }
  tasks.spawn_on_loop(0, "release", [&] { queued.set(); });
  tasks.join();
  EXPECT_EQ(overtaken_count, kNewStepCount - kConcurrency);
  EXPECT_EQ(step_count, kNewStepCount);
}

}  // namespace
}  // namespace tenantdb::net
