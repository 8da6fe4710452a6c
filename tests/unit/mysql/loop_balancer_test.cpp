#include "mysql/gateway/loop_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace tenantdb::mysql {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

constexpr std::size_t kLoopCount = 8;

class LoopBalancerTest : public testing::Test {
 protected:
  struct Connection {
    AccountId account;
    double busy_fraction;
    LoopBalancer::Assignment assignment;
  };

  void add_connections(std::uint64_t account, std::size_t count, double busy_fraction) {
    connections_.insert(connections_.end(), count, {AccountId{account}, busy_fraction});
  }

  // Returns how often a connection changed its loop.
  std::size_t run_intervals(int interval_count) {
    std::size_t change_count = 0;
    for (int interval = 0; interval < interval_count; ++interval) {
      now_ += LoopBalancer::kInterval;
      for (auto& [account, busy_fraction, assignment] : connections_) {
        const std::size_t loop_index = assignment.loop_index;
        balancer_.update_assignment(assignment, {account, busy_fraction}, now_);
        change_count += assignment.loop_index != loop_index ? 1 : 0;
      }
    }
    return change_count;
  }

  std::vector<int> count_connections_by_loop(std::uint64_t account) const {
    std::vector<int> counts(kLoopCount);
    for (const Connection& connection : connections_) {
      counts[connection.assignment.loop_index] += connection.account == AccountId{account} ? 1 : 0;
    }
    return counts;
  }

  LoopBalancer balancer_{kLoopCount};
  TimePoint now_{1h};
  std::vector<Connection> connections_;
};

TEST_F(LoopBalancerTest, SmallAccountsSettleOnFewLoops) {
  constexpr int kAccountCount = 200;
  for (int account = 1; account <= kAccountCount; ++account) {
    add_connections(account, 5, 0.5);
  }
  run_intervals(5);
  EXPECT_EQ(run_intervals(5), 0);
  std::set<std::pair<AccountId, std::size_t>> account_loops;
  std::vector<int> connection_counts(kLoopCount);
  for (const Connection& connection : connections_) {
    account_loops.emplace(connection.account, connection.assignment.loop_index);
    ++connection_counts[connection.assignment.loop_index];
  }
  EXPECT_LT(account_loops.size(), kAccountCount * 3 / 2);  // Random placement gives 780.
  EXPECT_THAT(connection_counts, Each(Le(150)));
}

TEST_F(LoopBalancerTest, OneAccountUsesEveryLoop) {
  add_connections(1, kLoopCount, 1);
  run_intervals(3);
  EXPECT_THAT(count_connections_by_loop(1), Each(1));
  EXPECT_EQ(run_intervals(5), 0);
}

TEST_F(LoopBalancerTest, BusyAccountSpreadsAmongMostlyIdleConnections) {
  add_connections(1, 32, 1);
  for (int account = 2; account < 500; ++account) {
    add_connections(account, 1, 0.001);
  }
  run_intervals(5);
  EXPECT_THAT(count_connections_by_loop(1), Each(AllOf(Ge(1), Le(8))));
}

TEST_F(LoopBalancerTest, LoopWithOtherWorkShedsConnectionsUntilUtilizationsAreClose) {
  constexpr double kConnectionUtilization = 0.004;
  constexpr double kLinkUtilization = 0.3;
  add_connections(1, 100 * kLoopCount, 0.02);
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    connections_[index].assignment.loop_index = index % kLoopCount;
  }
  const auto run_one_second = [&] {
    for (int interval = 0; interval < 5; ++interval) {
      const std::vector<int> counts = count_connections_by_loop(1);
      for (auto& [account, busy_fraction, assignment] : connections_) {
        now_ += LoopBalancer::kInterval / connections_.size();
        const double utilization = counts[assignment.loop_index] * kConnectionUtilization +
                                   (assignment.loop_index == 0 ? kLinkUtilization : 0);
        balancer_.update_assignment(assignment, {account, busy_fraction, true, utilization}, now_);
      }
    }
    return count_connections_by_loop(1);
  };
  run_one_second();
  const std::vector<int> counts = run_one_second();
  EXPECT_THAT(counts[0], AllOf(Ge(30), Le(65)));
  EXPECT_EQ(run_one_second(), counts);
}

TEST_F(LoopBalancerTest, ConnectionThatMakesUpItsLoopsUtilizationStays) {
  LoopBalancer::Assignment assignment{.loop_index = 3};
  balancer_.update_assignment(assignment, {AccountId{1}, 0.6, true, 0.7}, now_);
  EXPECT_EQ(assignment.loop_index, 3);
}

TEST_F(LoopBalancerTest, LoadOfClosedConnectionsExpires) {
  add_connections(1, 800, 1);
  run_intervals(3);
  connections_.clear();
  add_connections(2, kLoopCount, 1);
  run_intervals(6);
  EXPECT_THAT(count_connections_by_loop(2), Each(1));
}

}  // namespace
}  // namespace tenantdb::mysql
