#include <gtest/gtest.h>

#include "base/fiber.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

TEST(SchedulerTest, KilledServerLeavesNoFibersToLaterSimulations) {
  const double initial_usage = Fiber::get_capacity_usage();
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.get_machine("s0").kill(std::nullopt);
  });
  EXPECT_EQ(Fiber::get_capacity_usage(), initial_usage);
}

}  // namespace
}  // namespace tenantdb::simulator
