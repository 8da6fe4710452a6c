#include "cluster/loop_watchdog.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/system_runtime.h"

namespace tenantdb::cluster {
namespace {

TEST(LoopWatchdogTest, ReportsABlockedLoopUntilItRunsAgain) {
  for (const Placement placement : {Placement::kAnyLoop, Placement::kRoleLoop}) {
    SystemRuntime runtime(2);
    LoopWatchdog watchdog(runtime);
    const auto wait_for_stall = [&](bool is_expected) {
      const TimePoint deadline = runtime.now() + 30s;
      while ((watchdog.get_stall_duration() > 0s) != is_expected && runtime.now() < deadline) {
        std::this_thread::sleep_for(10ms);
      }
      EXPECT_EQ(watchdog.get_stall_duration() > 0s, is_expected);
    };
    Event stopped;
    TaskGroup tasks(runtime);
    tasks.spawn(
        "watchdog", [&] { watchdog.run(stopped); }, Placement::kControlLoop);
    TaskGroup(runtime).spawn(
        "blocker", [&] { wait_for_stall(true); }, placement);
    wait_for_stall(false);
    stopped.set();
  }
}

}  // namespace
}  // namespace tenantdb::cluster
