#include <gmock/gmock.h>

#include "cluster/ownership.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

TEST(RepairOrderTest, MostExposedAndThenSmallestAccountIsCopiedFirst) {
  Scenario scenario = make_scripted_scenario(4, 2);
  scenario.cluster.max_transfer_count = 1;
  scenario.cluster.transfer_bytes_per_second = 1 << 20;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    const auto set_draining = [&](const std::string& server, bool is_draining) {
      cluster
          .call_node(server,
                     [&](cluster::Node& node, TimePoint deadline) {
                       return node.set_draining(is_draining, deadline);
                     })
          .value();
      cluster.root.sleep_for(3s);
    };
    // The accounts with three copies keep the one on s2. All lose the one on s1.
    set_draining("s2", true);
    set_draining("s3", true);
    const std::vector<std::pair<std::string, std::size_t>> sizes = {
        {"three_a", 1200}, {"three_b", 1200}, {"large", 2400}, {"medium", 1800}, {"small", 1300}};
    std::vector<std::string> accounts;
    for (const auto& [account, kibibytes] : sizes) {
      cluster.create_account(accounts.emplace_back(account), "s0", kibibytes << 10);
    }
    set_draining("s2", false);
    for (const std::string account : {"three_a", "three_b"}) {
      cluster
          .call_node("s0",
                     [&](cluster::Node& node, TimePoint deadline) {
                       return node.set_copy_count(account, 3, deadline);
                     })
          .value();
    }
    ASSERT_TRUE(cluster.wait_until(
        [&] { return cluster.is_converged("three_a") && cluster.is_converged("three_b"); }));
    set_draining("s3", false);
    cluster.get_machine("s1").kill(std::nullopt);

    std::vector<std::string> order;
    ASSERT_TRUE(cluster.wait_until(
        [&] {
          for (const std::string& account : accounts) {
            if (!cluster.is_converged(account) || std::ranges::count(order, account) != 0 ||
                cluster::find_copy_id(cluster.get_record(account), "s1")) {
              continue;
            }
            order.push_back(account);
          }
          return order.size() == accounts.size();
        },
        120s));
    // The first one has found the slot free.
    std::vector<std::string> expected = {"small", "medium", "large", "three", "three"};
    for (std::string& account : order) {
      account = account.substr(0, account.find('_'));
    }
    std::rotate(expected.begin(), std::ranges::find(expected, order.front()),
                std::ranges::find(expected, order.front()) + 1);
    EXPECT_EQ(order, expected);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
