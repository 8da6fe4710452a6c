// The standby of idle accounts fails while their takeovers are paced: journal/takeover-intents.md.

#include <gtest/gtest.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

constexpr std::size_t kAccountCount = 20;

Scenario make_dense_scenario(std::size_t server_count = 2, int copy_count = 2) {
  Scenario scenario = make_scripted_scenario(server_count, copy_count);
  scenario.cluster.idle_request_count = 1;  // This makes the servers count as dense.
  return scenario;
}

// Accounts on s0, each of which has the key "key".
class IdleAccounts {
 public:
  explicit IdleAccounts(ScriptedCluster& cluster, Duration idle_duration = 70s)
      : cluster_(cluster) {
    while (names.size() < kAccountCount) {
      cluster.create_account(names.emplace_back(fmt::format("idle{}", names.size())), "s0");
      cluster.insert_key(names.back(), "key").value();
    }
    cluster.root.sleep_for(idle_duration);
  }

  std::vector<std::string> list_remaining_names() const {
    std::vector<std::string> remaining_names;
    std::ranges::copy_if(names, std::back_inserter(remaining_names), [&](const std::string& name) {
      return cluster_.get_record(name).owner.server == "s0";
    });
    return remaining_names;
  }

  void wait_for_first_takeover() const {
    ASSERT_TRUE(cluster_.wait_until([&] { return list_remaining_names().size() < kAccountCount; }));
    ASSERT_FALSE(list_remaining_names().empty());
  }

  void expect_no_loss() const {
    for (const std::string& name : names) {
      EXPECT_EQ(cluster_.count_missing_keys(name, {"key"}), 0) << name;
    }
  }

  // Requires: no write to the directory can succeed.
  void expect_commits() const {
    const std::vector<std::string> remaining_names = list_remaining_names();
    ASSERT_FALSE(remaining_names.empty());
    for (const std::string& name : remaining_names) {
      ASSERT_TRUE(cluster_.insert_key(name, "later key").ok()) << name;
    }
  }

  std::vector<std::string> names;

 private:
  ScriptedCluster& cluster_;
};

TEST(SecondCrashTest, RestartedStandbyCompletesTheTakeoversOfIdleAccounts) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster);
    cluster.get_machine("s0").kill(std::nullopt);
    accounts.wait_for_first_takeover();
    cluster.get_machine("s1").kill(10ms);
    cluster.root.sleep_for(60s);
    ASSERT_EQ(accounts.list_remaining_names().size(), 0);
    accounts.expect_no_loss();
  });
}

TEST(SecondCrashTest, TakeoversSurviveRepeatedPowerLosses) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster);
    cluster.get_machine("s0").cut_power(std::nullopt);
    accounts.wait_for_first_takeover();
    for (int count = 0; count < 3; ++count) {
      cluster.get_machine("s1").cut_power(10ms);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_machine("s1").is_ready(); }));
      cluster.root.sleep_for(500ms);
      ASSERT_FALSE(accounts.list_remaining_names().empty());
    }
    cluster.root.sleep_for(60s);
    ASSERT_EQ(accounts.list_remaining_names().size(), 0);
    accounts.expect_no_loss();
  });
}

TEST(SecondCrashTest, TakeoversSurviveACrashRightAfterTheRestart) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster);
    Machine& standby = cluster.get_machine("s1");
    cluster.get_machine("s0").kill(std::nullopt);
    accounts.wait_for_first_takeover();
    for (int count = 0; count < 2; ++count) {
      standby.kill(10ms);
      ASSERT_TRUE(cluster.wait_until([&] { return standby.is_ready(); }));
    }
    cluster.root.sleep_for(60s);
    ASSERT_EQ(accounts.list_remaining_names().size(), 0);
    accounts.expect_no_loss();
  });
}

TEST(SecondCrashTest, OwnerReturnsWhileTheDirectoryIsAtItsQuota) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster);
    cluster.directory.set_full(true);
    cluster.get_machine("s0").pause(10s);
    cluster.root.sleep_for(15s);
    accounts.expect_commits();
  });
}

// Accounts that were used recently are taken over without the delay of idle ones.
TEST(SecondCrashTest, DirectoryFailsDuringAShortPauseOfTheOwner) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster, /*idle_duration=*/5s);
    cluster.get_machine("s0").pause(1s);
    cluster.root.sleep_for(700ms);
    cluster.cut_off_directory();
    cluster.root.sleep_for(5s);
    accounts.expect_commits();
  });
}

// test_open_bugs.py expects this to fail.
TEST(SecondCrashTest, DISABLED_OwnerReturnsAfterTheDirectoryHasFailedDuringTheTakeovers) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster);
    cluster.get_machine("s0").pause(10s);
    accounts.wait_for_first_takeover();
    cluster.cut_off_directory();
    cluster.root.sleep_for(15s);
    accounts.expect_commits();
  });
}

// The owner returns, and commits with the standby. No watermark reveals the standby's image.
TEST(SecondCrashTest, ImageWithWithdrawnIntentsTakesNothingOver) {
  ScriptedCluster::run(make_dense_scenario(), [](ScriptedCluster& cluster) {
    const IdleAccounts accounts(cluster);
    Machine& owner = cluster.get_machine("s0");
    Machine& standby = cluster.get_machine("s1");
    cluster.isolate_host("s0");
    accounts.wait_for_first_takeover();
    std::unique_ptr<Disk> image = standby.get_disk().take_image();
    cluster.fabric.unblock_all_links();
    std::vector<std::string> written_names;
    for (const std::string& name : accounts.list_remaining_names()) {
      if (cluster.insert_key(name, "later key").ok() &&
          cluster.get_record(name).owner.server == "s0") {
        written_names.push_back(name);
      }
    }
    ASSERT_FALSE(written_names.empty());
    owner.cut_power(std::nullopt);
    standby.cut_power(10ms);
    standby.replace_disk(std::move(image));
    cluster.root.sleep_for(30s);
    for (const std::string& name : written_names) {
      EXPECT_EQ(cluster.get_record(name).owner.server, "s0") << name;
    }
    owner.start();
    cluster.root.sleep_for(30s);
    for (const std::string& name : written_names) {
      EXPECT_EQ(cluster.count_missing_keys(name, {"key", "later key"}), 0) << name;
    }
  });
}

// The standby loses its power at one of its steps. The owner returns after that, or has never left.
TEST(SecondCrashTest, EveryAccountConvergesAfterAPowerLossAtEachStep) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    const auto script = [&](ScriptedCluster& cluster) {
      const IdleAccounts accounts(cluster);
      Machine& standby = cluster.get_machine("s1");
      cluster.isolate_host("s0");
      standby.set_trigger(seed < 8 ? Action::kDiskChange : Action::kDirectoryCommit, 1 + seed % 8,
                          [&] { standby.cut_power(10ms); });
      cluster.root.sleep_for(4s + 500ms * (seed % 5));
      cluster.fabric.unblock_all_links();
      ASSERT_TRUE(cluster.wait_until(
          [&] {
            return std::ranges::all_of(accounts.names,
                                       std::bind_front(&ScriptedCluster::is_converged, &cluster));
          },
          120s))
          << seed;
      accounts.expect_no_loss();
    };
    const int copy_count = seed % 3 == 2 ? 3 : 2;
    ScriptedCluster::run(make_dense_scenario(2 + seed % 3, copy_count), script, seed);
  }
}

}  // namespace
}  // namespace tenantdb::simulator
