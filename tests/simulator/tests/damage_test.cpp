#include <gmock/gmock.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

// Too large to be copied by replaying its history.
constexpr std::size_t kAccountBytes = 2 << 20;

// Creates "shop" on s0, with all its commits in SST files and change log segments.
void create_flushed_account(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0", kAccountBytes);
  cluster.root.sleep_for(1s);
  for (Machine& machine : cluster.machines) {
    machine.call("script", [](Server& server) { server.store->run_checkpoint().value(); });
  }
}

void damage_file(ScriptedCluster& cluster, const std::string& server, std::string_view suffix) {
  ASSERT_TRUE(cluster.get_machine(server).get_disk().flip_bit(suffix));
}

// Returns the number of the server's copies that fail a full check.
std::size_t count_damaged_copies(ScriptedCluster& cluster, const std::string& server) {
  std::size_t damaged_count = 0;
  cluster.get_machine(server).call("script", [&](Server& process) {
    for (const auto& copy : process.store->list_copies()) {
      damaged_count += copy->verify_contents().ok() ? 0 : 1;
    }
  });
  return damaged_count;
}

Scenario make_uncached_scenario(std::size_t server_count) {
  Scenario scenario = make_scripted_scenario(server_count, 2);
  scenario.store.engine.block_cache_bytes = 0;
  return scenario;
}

TEST(DamageTest, IntactTablesWithADamagedLogOutliveACopyWithDamagedTables) {
  for (const std::string survivor : {"s0", "s1"}) {
    ScriptedCluster::run(make_uncached_scenario(2), [&](ScriptedCluster& cluster) {
      create_flushed_account(cluster);
      const std::string other = survivor == "s0" ? "s1" : "s0";
      damage_file(cluster, survivor, ".log");
      damage_file(cluster, other, ".sst");
      EXPECT_EQ(count_damaged_copies(cluster, survivor), 1);
      cluster.root.sleep_for(20s);

      EXPECT_EQ(cluster.get_record("shop").owner.server, survivor);
      EXPECT_TRUE(cluster.is_converged("shop"));
      // The quarantined copy has the only intact history.
      EXPECT_EQ(cluster.count_stored_copies(other), 2);
      cluster.get_machine(survivor).cut_power(std::nullopt);
      EXPECT_EQ(cluster.count_missing_keys("shop", {"fill0", "fill1048576"}), 0);
    });
  }
}

// Inverts a byte of `marker` in the file below `inode` that contains it.
bool damage_marker(Inode& inode, std::string_view marker) {
  if (const std::size_t offset = inode.contents.rfind(marker); offset != std::string::npos) {
    inode.contents[offset] = inode.durable_contents[offset] = static_cast<char>(~marker.front());
    return true;
  }
  return std::ranges::any_of(
      inode.entries, [&](const auto& entry) { return damage_marker(*entry.second, marker); });
}

// Each seed keeps other unsynced sectors through the power loss.
TEST(DamageTest, DamagedLastWalGroupStopsAnAccountThatCommitsOnOneDisk) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    const auto script = [&](ScriptedCluster& cluster) {
      cluster.create_account("shop", "s0");
      if (seed % 2 == 0) {
        const auto set_copy_count = [](cluster::Node& node, TimePoint deadline) {
          return node.set_copy_count("shop", 1, deadline);
        };
        cluster.call_node("s0", set_copy_count).value();
      } else {
        cluster.get_machine("s1").cut_power(std::nullopt);
      }
      cluster.root.sleep_for(10s);
      cluster.insert_key("shop", "last commit").value();
      Machine& owner = cluster.get_machine("s0");
      owner.cut_power(100ms);
      ASSERT_TRUE(damage_marker(*owner.get_disk().get_root(), "last commit"));
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").needs_recovery; }))
          << seed;
    };
    ScriptedCluster::run(make_scripted_scenario(2, 2), script, seed);
  }
}

TEST(DamageTest, CopiesThatBothHaveADamagedLogKeepTheirRoles) {
  ScriptedCluster::run(make_uncached_scenario(3), [](ScriptedCluster& cluster) {
    create_flushed_account(cluster);
    const cluster::AccountRecord record = cluster.get_record("shop");
    Writer writer(cluster, "shop", 100ms);
    for (const std::string& server : get_copy_servers(record)) {
      damage_file(cluster, server, ".log");
    }
    EXPECT_EQ(count_damaged_copies(cluster, "s0"), 1);
    cluster.root.sleep_for(30s);
    EXPECT_EQ(cluster.get_record("shop"), record);
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(DamageTest, AChecksumMismatchThatBothCopiesShareStopsNeither) {
  ScriptedCluster::run(make_uncached_scenario(2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const cluster::AccountRecord record = cluster.get_record("shop");
    // The second commit has a wrong before image.
    cluster.insert_key("shop", "key").value();
    cluster.insert_key("shop", "key").value();
    cluster.root.sleep_for(1s);
    EXPECT_EQ(count_damaged_copies(cluster, "s0") + count_damaged_copies(cluster, "s1"), 2);
    cluster.root.sleep_for(30s);
    EXPECT_EQ(cluster.get_record("shop"), record);
    EXPECT_TRUE(cluster.insert_key("shop", "other").ok());
  });
}

TEST(DamageTest, ACopyThatIsBeingReplacedSurvivesARestartAndCanBeRecovered) {
  Scenario scenario = make_uncached_scenario(2);
  scenario.cluster.transfer_bytes_per_second = 256 << 10;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    create_flushed_account(cluster);
    damage_file(cluster, "s1", ".log");
    EXPECT_EQ(count_damaged_copies(cluster, "s1"), 1);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_stored_copies("s1") == 2; }));
    cluster.get_machine("s0").cut_power(std::nullopt);
    cluster.get_machine("s1").cut_power(10ms);
    cluster.root.sleep_for(30s);

    const auto recovered = cluster.call_node("s1", [](cluster::Node& node, TimePoint deadline) {
      return node.recover_account("shop", deadline);
    });
    ASSERT_TRUE(recovered.ok()) << recovered.error().message;
    EXPECT_EQ(cluster.count_missing_keys("shop", {"fill0", "fill1048576"}), 0);
  });
}

TEST(DamageTest, AReplacedCopyIsDeletedOnceItsReplacementIsTheStandby) {
  ScriptedCluster::run(make_uncached_scenario(2), [](ScriptedCluster& cluster) {
    create_flushed_account(cluster);
    damage_file(cluster, "s0", ".log");
    Writer writer(cluster, "shop", 50ms);
    EXPECT_EQ(count_damaged_copies(cluster, "s0"), 1);
    cluster.root.sleep_for(10s);
    EXPECT_TRUE(cluster.is_converged("shop"));
    EXPECT_EQ(cluster.count_stored_copies("s0"), 1);
    EXPECT_EQ(count_damaged_copies(cluster, "s0"), 0);
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(DamageTest, DamagedStandbyIsReplacedWhenAMoveStartsDuringItsRemoval) {
  ScriptedCluster::run(make_uncached_scenario(2), [](ScriptedCluster& cluster) {
    create_flushed_account(cluster);
    const Epoch initial_epoch = cluster.get_record("shop").epoch;
    damage_file(cluster, "s1", ".log");
    EXPECT_EQ(count_damaged_copies(cluster, "s1"), 1);
    const TimePoint removal_deadline = cluster.root.now() + 5s;
    while (cluster.directory.get_pending_commit_count() == 0) {
      ASSERT_LT(cluster.root.now(), removal_deadline);
      cluster.root.sleep_for(50us);
    }
    cluster.get_machine("s0").call("script", [](Server& server) {
      EXPECT_TRUE(server.node->start_move("shop", "s1", server.process.now() + 1s).ok());
    });
    cluster.root.sleep_for(10s);
    EXPECT_TRUE(cluster.is_converged("shop"));
    EXPECT_EQ(count_damaged_copies(cluster, "s1"), 0);
    EXPECT_LT(to_number(cluster.get_record("shop").epoch), to_number(initial_epoch) + 10);
  });
}

TEST(DamageTest, TheStandbyReplacesAnOwnerThatCannotBeOpened) {
  Scenario scenario = make_uncached_scenario(2);
  scenario.store.idle_timeout = 30s;
  ScriptedCluster::run(scenario, [](ScriptedCluster& cluster) {
    create_flushed_account(cluster);
    cluster.root.sleep_for(2 * cluster.scenario.store.idle_timeout);
    const CopyId copy_id = cluster.get_record("shop").owner.copy_id;
    cluster.get_machine("s0").get_disk().break_files(fmt::format("{:016x}", to_number(copy_id)),
                                                     "CURRENT");
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.insert_key("shop", "key").ok(); }, 10s));
    EXPECT_EQ(cluster.count_missing_keys("shop", {"fill0", "fill1048576"}), 0);
  });
}

TEST(DamageTest, ACopyWithUnreadableFilesIsReplaced) {
  for (const char* suffix : {".sst", ".log"}) {
    ScriptedCluster::run(make_uncached_scenario(2), [&](ScriptedCluster& cluster) {
      create_flushed_account(cluster);
      const CopyId copy_id = cluster.get_record("shop").owner.copy_id;
      cluster.get_machine("s0").get_disk().break_files(fmt::format("{:016x}", to_number(copy_id)),
                                                       suffix);
      EXPECT_EQ(count_damaged_copies(cluster, "s0"), 1);
      cluster.root.sleep_for(10s);
      EXPECT_TRUE(cluster.is_converged("shop"));
      EXPECT_EQ(cluster.get_record("shop").owner.server, "s1");
      EXPECT_EQ(count_damaged_copies(cluster, "s0"), 0);
    });
  }
}

TEST(DamageTest, ADrainToASingleCopyKeepsTheIntactOne) {
  ScriptedCluster::run(make_uncached_scenario(2), [](ScriptedCluster& cluster) {
    create_flushed_account(cluster);
    damage_file(cluster, "s0", ".sst");
    cluster
        .call_node("s1", [](cluster::Node& node,
                            TimePoint deadline) { return node.set_draining(true, deadline); })
        .value();
    cluster.root.sleep_for(60s);
    EXPECT_EQ(cluster.count_stored_copies("s1"), 1);
    EXPECT_EQ(count_damaged_copies(cluster, "s1"), 0);
  });
}

}  // namespace
}  // namespace tenantdb::simulator
