// Commits complete through a member while the write that replaces it with a witness is delayed. The
// writer then starts from an image of its disk that lacks them, or is lost.

#include <gtest/gtest.h>

#include <deque>

#include "simulator/tests/witness_scripts.h"

namespace tenantdb::simulator {
namespace {

using namespace witness_scripts;

enum class ReplacedMember : std::uint8_t { kStandby, kOwner, kWitness };

constexpr Duration kWriteDelay = 1900ms;
constexpr Duration kPauseDuration = 1s;
// The new witness takes 100 ms to receive it.
constexpr std::size_t kValueBytes = 200 << 10;

struct Parameters {
  ReplacedMember member = ReplacedMember::kStandby;
  Duration crash_delay{};  // From the write.
  bool is_member_silent = false;
  bool is_writer_lost = false;  // The operator then recovers on the other full copy.
};

void crash_writer(ScriptedCluster& cluster, const Parameters& parameters) {
  Machine* writer = &cluster.get_machine("s0");
  Machine* member = &create_shop(cluster);
  if (parameters.member == ReplacedMember::kOwner) {
    std::swap(writer, member);
  }
  Machine& survivor = *member;
  // The new witness then inherits no commit, so its empty log reaches the record's sequence.
  if (parameters.is_writer_lost) {
    cluster.insert_key("shop", "before the image").value();
  }
  if (parameters.member == ReplacedMember::kWitness) {
    member->cut_power(std::nullopt);
    member = &wait_for_witness(cluster);
  }
  // Afterwards, no watermark is due for several seconds.
  cluster.root.sleep_for(10s);
  if (!parameters.is_writer_lost) {
    cluster.insert_key("shop", "before the image").value();
  }
  cluster.root.sleep_for(1s);
  const cluster::AccountRecord record = cluster.get_record("shop");

  cluster.directory.delay_next_account_write(kWriteDelay);
  member->pause(kPauseDuration);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.directory.has_sent_delayed_write(); }));
  std::unique_ptr<Disk> image = writer->get_disk().take_image();
  cluster.insert_key("shop", "after the image", kValueBytes).value();
  ASSERT_EQ(cluster.get_record("shop"), record);
  // It has not learned that its last record is committed.
  if (parameters.is_writer_lost) {
    survivor.cut_power(std::nullopt);
  }

  Event applied;
  cluster.directory.on_account_write = [&](const auto&, const auto&, const auto&) {
    applied.set();
  };
  ASSERT_TRUE(applied.wait_until(cluster.root.now() + kWriteDelay));
  cluster.directory.on_account_write = nullptr;
  ASSERT_NE(cluster.get_record("shop").witness, record.witness);
  cluster.root.sleep_for(parameters.crash_delay);
  if (parameters.is_writer_lost) {
    writer->cut_power(std::nullopt);
    survivor.start();
    cluster.root.sleep_for(3s);
    if (!wait_until_writable(cluster, 1s)) {
      recover_shop(cluster, survivor);
    }
  } else {
    writer->cut_power(100ms);
    writer->replace_disk(std::move(image));
  }
  if (parameters.is_member_silent) {
    member->cut_power(20s);
  }
  ASSERT_TRUE(wait_until_writable(cluster));
  EXPECT_EQ(cluster.count_missing_keys("shop", {"before the image", "after the image"}), 0);
}

Scenario make_delayed_write_scenario() {
  Scenario scenario = make_scenario(4);
  scenario.cluster.directory_timeout = 2 * kWriteDelay;
  scenario.network.bytes_per_second = 2 << 20;
  return scenario;
}

class DelayedWriteTest : public testing::TestWithParam<ReplacedMember> {};

TEST_P(DelayedWriteTest, ImageOfTheWriterLosesNoCommit) {
  for (const Duration crash_delay : {0ms, 50ms}) {
    for (const bool is_member_silent : {false, true}) {
      SCOPED_TRACE(fmt::format("crash_delay_ms={} is_member_silent={}",
                               to_milliseconds(crash_delay), is_member_silent));
      ScriptedCluster::run(make_delayed_write_scenario(), [&](ScriptedCluster& cluster) {
        crash_writer(cluster, {GetParam(), crash_delay, is_member_silent});
      });
    }
  }
}

TEST_P(DelayedWriteTest, RecoveryWithoutTheWriterLosesNoCommit) {
  for (Duration crash_delay{}; crash_delay <= 300ms; crash_delay += 25ms) {
    SCOPED_TRACE(fmt::format("crash_delay_ms={}", to_milliseconds(crash_delay)));
    ScriptedCluster::run(make_delayed_write_scenario(), [&](ScriptedCluster& cluster) {
      crash_writer(cluster,
                   {.member = GetParam(), .crash_delay = crash_delay, .is_writer_lost = true});
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Members, DelayedWriteTest,
                         testing::Values(ReplacedMember::kStandby, ReplacedMember::kOwner,
                                         ReplacedMember::kWitness));

// The owner promotes its standby itself, which starts from an image before its first write.
TEST(ReplacedMemberTest, ImageOfTheSuccessorOfASlowDiskLosesNoCommit) {
  Scenario scenario = make_scenario(3);
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 1ms;
  scenario.cluster.slow_standby_delay = 1h;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& owner = cluster.get_machine("s0");
    Writer writer(cluster, "shop", 200ms);
    Event promoted;
    cluster.directory.on_account_write = [&](const auto&, const auto&, const auto&) {
      promoted.set();
    };
    owner.get_disk().set_sync_time_factor(400);
    std::deque<std::unique_ptr<Disk>> images;
    while (!promoted.wait_until(cluster.root.now() + 500ms)) {
      images.push_back(standby.get_disk().take_image());
      if (images.size() > 4) {
        images.pop_front();
      }
    }
    cluster.directory.on_account_write = nullptr;
    standby.cut_power(100ms);
    standby.replace_disk(std::move(images.front()));
    ASSERT_EQ(cluster.get_record("shop").owner.server, standby.get_name());
    owner.get_disk().set_sync_time_factor(1);
    if (!wait_until_writable(cluster, 5s)) {
      recover_shop(cluster, owner);
    }
    ASSERT_TRUE(wait_until_writable(cluster));
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

// journal/bugs/image_during_slow_owners_promotion_loses_commits.md
TEST(ReplacedMemberTest, DISABLED_ImageDuringThePromotionByASlowDiskLosesNoCommit) {
  Scenario scenario = make_scenario(3);
  scenario.disk.min_sync_time = scenario.disk.max_sync_time = 1ms;
  scenario.cluster.slow_standby_delay = 1h;
  ScriptedCluster::run(scenario, [&](ScriptedCluster& cluster) {
    Machine& standby = create_shop(cluster);
    Machine& owner = cluster.get_machine("s0");
    Writer writer(cluster, "shop", 20ms);
    cluster.directory.delay_next_account_write(scenario.cluster.directory_timeout * 2 / 5);
    owner.get_disk().set_sync_time_factor(400);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.directory.has_sent_delayed_write(); }));
    std::unique_ptr<Disk> image = standby.get_disk().take_image();
    Event promoted;
    cluster.directory.on_account_write = [&](const auto&, const auto&, const auto&) {
      promoted.set();
    };
    ASSERT_TRUE(promoted.wait_until(cluster.root.now() + kWriteDelay));
    cluster.directory.on_account_write = nullptr;
    standby.cut_power(100ms);
    standby.replace_disk(std::move(image));
    ASSERT_EQ(cluster.get_record("shop").owner.server, standby.get_name());
    owner.get_disk().set_sync_time_factor(1);
    if (!wait_until_writable(cluster, 5s)) {
      recover_shop(cluster, owner);
    }
    ASSERT_TRUE(wait_until_writable(cluster));
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
  });
}

// Without an image, the owner needs the lost standby only until the witness has stored its log.
TEST(ReplacedMemberTest, RebootOfTheOwnerAndTheWitnessNeedsNoOtherServer) {
  for (const bool erases_witness : {false, true}) {
    ScriptedCluster::run(make_scenario(3), [&](ScriptedCluster& cluster) {
      Machine& standby = create_shop(cluster);
      Writer writer(cluster, "shop", 20ms);
      standby.cut_power(std::nullopt);
      Machine& witness = wait_for_witness(cluster);
      cluster.get_machine("s0").cut_power(100ms);
      witness.cut_power(100ms);
      if (erases_witness) {
        witness.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
      }
      ASSERT_TRUE(wait_until_writable(cluster));
      writer.stop();
      EXPECT_EQ(writer.count_missing_keys(), 0);
    });
  }
}

TEST(ReplacedMemberTest, ConfirmationOfTheWitnessDiskDoesNotHideTheLossOfItsLog) {
  ScriptedCluster::run(make_scenario(3), [](ScriptedCluster& cluster) {
    create_shop(cluster).cut_power(std::nullopt);
    Machine& witness = wait_for_witness(cluster);
    cluster.get_machine("s0").cut_power(10s);
    witness.cut_power(100ms);
    witness.replace_disk(std::make_unique<Disk>(cluster.scheduler, cluster.scenario.disk));
    cluster.root.sleep_for(5s);
    cluster
        .call_node(witness.get_name(),
                   [](cluster::Node& node, TimePoint deadline) {
                     return node.set_draining(false, deadline);
                   })
        .value();
    EXPECT_TRUE(wait_until_writable(cluster));
  });
}

}  // namespace
}  // namespace tenantdb::simulator
