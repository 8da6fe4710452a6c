#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "server/balancing/policy.h"

namespace tenantdb::server {
namespace {

constexpr double kDiskBytes = 1e12;

ServerUsage make_server(std::string name, double cpu_count, double disk_bytes = 0) {
  return {std::move(name), {{disk_bytes, cpu_count, 0, 100}}, {{kDiskBytes, 8, 8, 1}}};
}

MovableAccount make_account(std::string name, double cpu_count, std::string standby,
                            double disk_bytes = 1e9) {
  return {std::move(name), {{disk_bytes, cpu_count, 0, 1}}, {std::move(standby)}};
}

TEST(BalancingPolicyTest, PrefersTheStandby) {
  const auto moves = plan_relief(make_server("a", 4), {make_server("b", 0.5), make_server("c", 1)},
                                 {make_account("shop", 1, "c")}, Resource::kCpu);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].destination, "c");
  EXPECT_EQ(moves[0].amounts[Resource::kDisk], 0);
}

TEST(BalancingPolicyTest, KeepsAnAccountThatWouldOverloadAnyServer) {
  EXPECT_TRUE(plan_relief(make_server("a", 4), {make_server("b", 0.1)},
                          {make_account("shop", 3.9, "b")}, Resource::kCpu)
                  .empty());
}

TEST(BalancingPolicyTest, FullDiskNeedsAServerWithoutACopyAndWithTheLabels) {
  std::vector<ServerUsage> others{make_server("b", 0), make_server("c", 0),
                                  make_server("d", 0, 1e11)};
  others[0].labels = others[2].labels = {"region=eu"};
  MovableAccount account = make_account("shop", 0, "b", 1e11);
  account.required_labels = {"region=eu"};
  const auto moves = plan_relief(make_server("a", 0, 8e11), others, {account}, Resource::kDisk);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].destination, "d");
}

TEST(BalancingPolicyTest, IgnoresSmallDifferencesAndServersThatTakeNothing) {
  EXPECT_FALSE(
      is_overloaded(make_server("a", 0.04), std::vector{make_server("b", 0)}, Resource::kCpu));
  std::vector others{make_server("b", 0)};
  EXPECT_TRUE(is_overloaded(make_server("a", 1), others, Resource::kCpu));
  others[0].accepts_accounts = false;
  EXPECT_FALSE(is_overloaded(make_server("a", 1), others, Resource::kCpu));
}

TEST(BalancingPolicyTest, ContinuesAReliefBelowTheLoadThatStartsOne) {
  const std::vector others(8, make_server("b", 1));
  EXPECT_FALSE(is_overloaded(make_server("a", 1.5), others, Resource::kCpu));
  EXPECT_TRUE(
      is_overloaded(make_server("a", 1.5), others, Resource::kCpu, /*is_relief_running=*/true));
}

// Servers on a ring, each of which sees its eight successors, as in a cluster.
class SimulatedFleet {
 public:
  SimulatedFleet(std::size_t server_count, std::size_t account_count) : accounts_(server_count) {
    for (std::size_t index = 0; index < server_count; ++index) {
      servers_.push_back({std::to_string(index), {}, {{kDiskBytes, 8, 8, 1}}});
    }
    for (std::size_t index = 0; index < server_count * account_count; ++index) {
      const std::size_t owner = index % server_count;
      // The loads follow Zipf's law within each server, and every tenth server has three times as
      // much.
      const std::size_t rank = 1 + index / server_count;
      const double cpu_count = (owner % 10 == 0 ? 0.9 : 0.3) / static_cast<double>(rank);
      MovableAccount account = make_account(std::to_string(index), cpu_count,
                                            get_peer(owner, random_() % kPeerCount).name);
      account.amounts[Resource::kCommits] = cpu_count * static_cast<double>(random_() % 10'000);
      add_amounts(owner, account.amounts, 1);
      accounts_[owner].push_back(std::move(account));
    }
  }

  // Returns the number of moves.
  std::size_t run_round() {
    std::size_t move_count = 0;
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      for (const Resource resource : kResources) {
        std::vector<ServerUsage> peers;
        for (std::size_t offset = 0; offset < kPeerCount; ++offset) {
          peers.push_back(get_peer(index, offset));
        }
        if (is_overloaded(servers_[index], peers, resource)) {
          for (const BalancingMove& move :
               plan_relief(servers_[index], peers, accounts_[index], resource)) {
            apply_move(index, move);
            ++move_count;
          }
        }
      }
    }
    return move_count;
  }

  double get_peak_to_mean_ratio(Resource resource) const {
    double sum = 0;
    double peak = 0;
    for (const ServerUsage& server : servers_) {
      sum += server.amounts[resource];
      peak = std::max(peak, server.amounts[resource]);
    }
    return peak / sum * static_cast<double>(servers_.size());
  }

 private:
  static constexpr std::size_t kPeerCount = 8;

  const ServerUsage& get_peer(std::size_t index, std::size_t offset) const {
    return servers_[(index + 1 + offset) % servers_.size()];
  }

  void add_amounts(std::size_t server, const Amounts& amounts, double factor) {
    for (const Resource resource : kResources) {
      servers_[server].amounts[resource] += factor * amounts[resource];
    }
  }

  void apply_move(std::size_t source, const BalancingMove& move) {
    const auto account = std::ranges::find(accounts_[source], move.account, &MovableAccount::name);
    const std::size_t destination = std::stoul(move.destination);
    std::ranges::replace(account->standbys, move.destination, servers_[source].name);
    add_amounts(source, move.amounts, -1);
    add_amounts(destination, move.amounts, 1);
    accounts_[destination].push_back(*account);
    accounts_[source].erase(account);
  }

  std::mt19937 random_{1};
  std::vector<ServerUsage> servers_;
  std::vector<std::vector<MovableAccount>> accounts_;
};

TEST(BalancingPolicyTest, ThousandServersBecomeEvenAndThenMoveNothing) {
  SimulatedFleet fleet(1000, 50);
  EXPECT_GT(fleet.get_peak_to_mean_ratio(Resource::kCpu), 2);
  int round_count = 0;
  while (fleet.run_round() > 0) {
    ASSERT_LT(++round_count, 10);
  }
  EXPECT_LT(fleet.get_peak_to_mean_ratio(Resource::kCpu), 1.6);  // Where a relief starts.
}

}  // namespace
}  // namespace tenantdb::server
