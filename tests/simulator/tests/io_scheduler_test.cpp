#include "base/io_scheduler.h"

#include <gtest/gtest.h>

#include <map>

#include "base/task_group.h"
#include "simulator/environment/scheduler.h"

namespace tenantdb::simulator {
namespace {

constexpr std::uint64_t kOperationBytes = 256 << 10;

struct Usage {
  std::uint64_t max_running_bytes = 0;
  std::map<IoPriority, int> operation_counts;
};

// For one second, 20 tasks for each of `priorities` repeat an operation of 1 ms.
Usage measure_usage(Duration wal_latency, const std::vector<IoPriority>& priorities) {
  Scheduler scheduler(1);
  Runtime& runtime = scheduler.get_root();
  Usage usage;
  scheduler.run(
      [&] {
        IoScheduler io_scheduler(runtime, 1ms);
        io_scheduler.record_wal_sync(100us);
        const TimePoint end_time = runtime.now() + 1s;
        std::uint64_t running_bytes = 0;
        const auto run_operations = [&](IoPriority priority) {
          for (; runtime.now() < end_time; ++usage.operation_counts[priority]) {
            io_scheduler.run_operation(priority, kOperationBytes, [&] {
              usage.max_running_bytes =
                  std::max(usage.max_running_bytes, running_bytes += kOperationBytes);
              runtime.sleep_for(1ms);
              io_scheduler.record_wal_sync(wal_latency);
              running_bytes -= kOperationBytes;
            });
          }
        };
        const std::size_t task_count = 20 * priorities.size();
        run_in_parallel(runtime, task_count, task_count, [&](std::size_t index) {
          run_operations(priorities[index % priorities.size()]);
        });
      },
      1min);
  return usage;
}

TEST(IoSchedulerTest, FillsTheWindowWhileSyncsAreFast) {
  EXPECT_EQ(measure_usage(200us, {IoPriority::kBulk}).max_running_bytes, IoWindow::kMaxBytes);
}

TEST(IoSchedulerTest, LeavesTheDeviceIdleHalfOfTheTimeWhileSyncsAreSlow) {
  EXPECT_NEAR(measure_usage(10ms, {IoPriority::kBulk}).operation_counts[IoPriority::kBulk], 500,
              50);
  EXPECT_NEAR(measure_usage(10ms, {IoPriority::kFlush}).operation_counts[IoPriority::kFlush], 1000,
              50);
}

TEST(IoSchedulerTest, PausesOnlyAfterASlowDiscardBesideCommits) {
  Scheduler scheduler(1);
  Runtime& runtime = scheduler.get_root();
  IoScheduler io_scheduler(runtime, 1ms);
  const auto time_discard = [&](Duration duration) {
    const TimePoint start_time = runtime.now();
    const auto discard = [&] {
      runtime.sleep_for(duration);
      return Result<void>();
    };
    io_scheduler.run_discard(kOperationBytes, discard).value();
    return runtime.now() - start_time;
  };
  scheduler.run(
      [&] {
        EXPECT_LT(time_discard(10ms), 11ms);
        io_scheduler.record_wal_sync(100us);
        EXPECT_LT(time_discard(1ms), 2ms);
        EXPECT_GE(time_discard(10ms), 40ms);
      },
      1min);
}

TEST(IoSchedulerTest, FlushesGetTheWindowWithoutStarvingBulkWork) {
  Usage usage = measure_usage(200us, {IoPriority::kFlush, IoPriority::kBulk});
  EXPECT_GT(usage.operation_counts[IoPriority::kFlush], 7000);
  EXPECT_NEAR(usage.operation_counts[IoPriority::kBulk], 1000, 50);
}

}  // namespace
}  // namespace tenantdb::simulator
