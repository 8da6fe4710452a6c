#include <gmock/gmock.h>

#include "base/probe.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

// Returns how long after `fault` the directory names only the other server.
Duration measure_detection(const std::string& server,
                           const std::function<void(ScriptedCluster&)>& fault) {
  Duration duration{};
  ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    cluster.root.sleep_for(1s);
    const TimePoint fault_time = cluster.root.now();
    fault(cluster);
    EXPECT_TRUE(
        cluster.wait_until([&] { return !cluster.get_record("shop").get_first_standby(); }));
    EXPECT_NE(cluster.get_record("shop").owner.server, server);
    duration = cluster.root.now() - fault_time;
  });
  return duration;
}

TEST(DetectionTest, ADeadProcessIsReplacedWithoutATimeout) {
  for (const std::string server : {"s0", "s1"}) {
    EXPECT_LT(measure_detection(
                  server, [&](auto& cluster) { cluster.get_machine(server).kill(std::nullopt); }),
              30ms);
  }
}

TEST(DetectionTest, AProcessThatDiesJustAfterAnAnsweredProbeIsReplacedAsPromptly) {
  constexpr Duration kDelay = 200ms;
  EXPECT_LT(measure_detection("s0",
                              [&](auto& cluster) {
                                cluster.get_machine("s0").pause(150ms);
                                cluster.root.sleep_for(kDelay);
                                cluster.get_machine("s0").kill(std::nullopt);
                              }),
            kDelay + 30ms);
}

TEST(DetectionTest, ASilentMachineIsReplacedAfterItsTimeout) {
  for (const std::string server : {"s0", "s1"}) {
    EXPECT_LT(
        measure_detection(
            server, [&](auto& cluster) { cluster.get_machine(server).cut_power(std::nullopt); }),
        350ms);
    EXPECT_LT(
        measure_detection(server, [&](auto& cluster) { cluster.get_machine(server).pause(1s); }),
        350ms);
    EXPECT_LT(measure_detection(server, [&](auto& cluster) { cluster.isolate_host(server); }),
              350ms);
  }
}

TEST(DetectionTest, TheOwnerWinsWhenOnlyTheLinkBetweenTheCopiesFails) {
  EXPECT_LT(measure_detection("s1",
                              [](auto& cluster) {
                                cluster.fabric.block_link("s0", "s1");
                                cluster.fabric.block_link("s1", "s0");
                              }),
            300ms);
}

TEST(DetectionTest, AFlapBeforeAnOwnersLinkFailsForGoodDoesNotPreventTheFailover) {
  for (Duration down_time = 50ms; down_time <= 700ms; down_time += 50ms) {
    for (const Duration up_time : {20ms, 100ms, 300ms}) {
      ScriptedCluster::run(make_scripted_scenario(2, 2), [&](ScriptedCluster& cluster) {
        cluster.create_account("shop", "s0");
        cluster.isolate_host("s0");
        cluster.root.sleep_for(down_time);
        cluster.fabric.unblock_all_links();
        cluster.root.sleep_for(up_time);
        cluster.isolate_host("s0");
        cluster.root.sleep_for(500ms);
        EXPECT_EQ(cluster.get_record("shop").owner.server, "s1")
            << "down_ms=" << to_milliseconds(down_time) << " up_ms=" << to_milliseconds(up_time);
      });
    }
  }
}

TEST(DetectionTest, FaultsThatNoServerCausesChangeNoPlacement) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const Epoch epoch = cluster.get_record("shop").epoch;
    Writer writer(cluster, "shop", 20ms);
    const auto expect_unchanged = [&](const char* fault) {
      cluster.root.sleep_for(4s);
      EXPECT_EQ(cluster.get_record("shop").epoch, epoch) << fault;
    };
    for (int count = 0; count < 30; ++count) {
      cluster.fabric.reset_random_connection();
      cluster.root.sleep_for(200ms);
    }
    expect_unchanged("connection resets");
    for (Machine& machine : cluster.machines) {
      machine.pause(2s);
    }
    expect_unchanged("a pause of all servers");
    cluster.isolate_host("s0");
    cluster.isolate_host("s1");
    cluster.root.sleep_for(2s);
    cluster.fabric.unblock_all_links();
    expect_unchanged("an outage of the whole network");
    EXPECT_EQ(writer.get_error_count(), 0);
  });
}

TEST(DetectionTest, LateHeartbeatsOfManyPeersCauseABoundedRateOfHandshakes) {
  constexpr int kServerCount = 8;
  constexpr int kAccountCount = 80;
  ScriptedCluster::run(make_scripted_scenario(kServerCount, 2), [](ScriptedCluster& cluster) {
    for (int index = 0; index < kAccountCount; ++index) {
      cluster.create_account(fmt::format("a{}", index), fmt::format("s{}", index % kServerCount));
    }
    auto initial_counts = get_probe_counts();
    const auto count_new = [&](const char* name) {
      return get_probe_counts()[name] - initial_counts[name];
    };
    for (const TimePoint end_time = cluster.root.now() + 10s; cluster.root.now() < end_time;) {
      for (Machine& machine : cluster.machines) {
        machine.pause(170ms);
        cluster.root.sleep_for(50ms);
      }
    }
    // Each server may use a burst of 20, and 4 a second.
    EXPECT_LE(count_new("cluster.probe_with_handshake"), kServerCount * 65);
    EXPECT_GT(count_new("cluster.probe_without_handshake"), 0);
    EXPECT_EQ(count_new("cluster.peer_lost"), 0);
  });
}

TEST(DetectionTest, AnIdleStreamSurvivesAnOutageButNotALostPeer) {
  ScriptedCluster::run(make_scripted_scenario(1, 1), [](ScriptedCluster& cluster) {
    bool has_handler_ended = false;
    cluster.get_machine("s0").call("script", [&](Server& server) {
      server.rpc->register_stream_handler("hold", [&](net::RpcStream& stream) {
        has_handler_ended = stream.receive().has_error(ErrorCode::kUnavailable);
        return Result<void>();
      });
    });
    Process& client = cluster.scheduler.create_process("client");
    const auto network = cluster.fabric.create_network("client", [] {});
    net::RpcNode rpc(client, *network);
    const auto stream = rpc.open_stream("s0:1", net::Lane::kSession, "hold");
    cluster.root.sleep_for(20s);
    cluster.fabric.block_link("client", "s0");
    cluster.root.sleep_for(2s);
    cluster.fabric.unblock_all_links();
    cluster.root.sleep_for(20s);
    EXPECT_FALSE(has_handler_ended);

    client.pause(/*stops_clocks=*/false);
    EXPECT_TRUE(cluster.wait_until([&] { return has_handler_ended; }, 5s));
    client.resume();
  });
}

}  // namespace
}  // namespace tenantdb::simulator
