#include "cli/rebalance_plan.h"

#include <gtest/gtest.h>

#include <map>

namespace tenantdb::cli {
namespace {

constexpr std::uint64_t kGiB = 1 << 30;

ServerInventory make_server(const std::string& name, int account_count,
                            const OwnedAccount& prototype = {}) {
  ServerInventory server{name, 1000 * kGiB};
  for (int index = 0; index < account_count; ++index) {
    server.accounts.push_back(prototype);
    server.accounts.back().name = name + std::to_string(index);
  }
  return server;
}

TEST(RebalancePlanTest, LeavesBalancedAndTrivialFleetsAlone) {
  EXPECT_TRUE(plan_rebalance({}, 10).empty());
  EXPECT_TRUE(plan_rebalance({make_server("a", 0), make_server("b", 0)}, 10).empty());
  EXPECT_TRUE(plan_rebalance({make_server("a", 1), make_server("b", 0)}, 10).empty());
  EXPECT_TRUE(plan_rebalance({make_server("a", 105), make_server("b", 95)}, 10).empty());
}

TEST(RebalancePlanTest, MovesStandbysOnlyToPeersOfTheirOwner) {
  std::vector servers = {make_server("a", 30, {.standby = "b"}),
                         make_server("b", 30, {.standby = "a"}), make_server("c", 0),
                         make_server("d", 0)};
  servers[0].peers = {"b", "c"};
  servers[1].peers = {"a"};
  const std::vector<PlannedMove> moves = plan_standby_rebalance(servers, 100);
  EXPECT_NEAR(moves.size(), 14, 1);
  for (const PlannedMove& move : moves) {
    EXPECT_EQ(move.source + move.destination, "bc");
  }
}

TEST(RebalancePlanTest, FillsAnEmptyServerFromAllOthers) {
  const std::vector servers = {make_server("a", 30), make_server("b", 30), make_server("c", 0)};
  std::map<std::string, int> move_counts;
  for (const PlannedMove& move : plan_rebalance(servers, 100)) {
    EXPECT_EQ(move.destination, "c");
    ++move_counts[move.source];
  }
  EXPECT_NEAR(move_counts["a"], 9, 1);
  EXPECT_NEAR(move_counts["b"], 9, 1);
  EXPECT_EQ(plan_rebalance(servers, 3).size(), 3U);
}

TEST(RebalancePlanTest, SeparatesBusyAccounts) {
  std::vector servers = {make_server("a", 50), make_server("b", 50)};
  servers[0].accounts[7].commits_per_second = servers[0].accounts[9].commits_per_second = 5000;
  const std::vector<PlannedMove> moves = plan_rebalance(servers, 100);
  ASSERT_EQ(moves.size(), 1U);
  EXPECT_EQ(moves[0].account.commits_per_second, 5000U);
}

TEST(RebalancePlanTest, PrefersAMoveToTheStandby) {
  std::vector servers = {make_server("a", 2), make_server("b", 0)};
  servers[0].accounts[1].standby = "b";
  EXPECT_EQ(plan_rebalance(servers, 100).at(0).account.name, "a1");
}

TEST(RebalancePlanTest, UsesAtMostHalfOfTheFreeDisk) {
  std::vector servers = {make_server("a", 20, {.disk_bytes = kGiB}), make_server("b", 0)};
  servers[1].available_disk_bytes = 7 * kGiB;
  EXPECT_EQ(plan_rebalance(servers, 100).size(), 3U);
}

}  // namespace
}  // namespace tenantdb::cli
