#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

// Expected to fail: journal/bugs/standby_restart_interrupts_paced_takeovers.md.
TEST(SecondCrashTest, RestartedStandbyCompletesTheTakeoversOfIdleAccounts) {
  constexpr std::size_t kAccountCount = 20;
  Scenario scenario = make_scripted_scenario(2, 2);
  scenario.cluster.idle_request_count = 1;  // This makes the servers count as dense.
  std::size_t ownerless_count = 0;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    std::vector<std::string> names;
    while (names.size() < kAccountCount) {
      cluster.create_account(names.emplace_back(fmt::format("idle{}", names.size())), "s0");
      cluster.insert_key(names.back(), "key").value();
    }
    cluster.root.sleep_for(70s);
    const auto is_ownerless = [&](const std::string& name) {
      return cluster.get_record(name).owner.server == "s0";
    };
    cluster.get_machine("s0").kill(std::nullopt);
    ASSERT_TRUE(cluster.wait_until([&] { return !std::ranges::all_of(names, is_ownerless); }));
    cluster.get_machine("s1").kill(10ms);
    cluster.root.sleep_for(60s);
    ownerless_count = std::ranges::count_if(names, is_ownerless);

    for (const std::string& name : names) {
      cluster
          .call_node("s1", [&](cluster::Node& node,
                               TimePoint deadline) { return node.recover_account(name, deadline); })
          .value();
      EXPECT_EQ(cluster.count_missing_keys(name, {"key"}), 0);
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ownerless_count, 0), "ownerless_count");
}

}  // namespace
}  // namespace tenantdb::simulator
