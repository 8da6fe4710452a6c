#pragma once

#include <gtest/gtest.h>

#include "simulator/tests/scripted_cluster.h"

// The steps that the tests of witnesses share. They concern one account, "shop".
namespace tenantdb::simulator::witness_scripts {

// No new standby is copied during the test, unless it waits for that.
inline Scenario make_scenario(std::size_t server_count) {
  Scenario scenario = make_scripted_scenario(server_count, 2);
  scenario.cluster.rebuild_delay = 60s;
  return scenario;
}

// Creates "shop" on s0, and returns its standby's machine.
inline Machine& create_shop(ScriptedCluster& cluster) {
  cluster.create_account("shop", "s0");
  return cluster.get_machine(cluster.get_record("shop").standbys.at(0).server);
}

// Returns the witness's machine, once that has had time to attach.
inline Machine& wait_for_witness(ScriptedCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_record("shop").witness.has_value(); }));
  cluster.root.sleep_for(500ms);
  return cluster.get_machine(cluster.get_record("shop").witness.value().location.server);
}

inline bool wait_until_writable(ScriptedCluster& cluster, Duration timeout = 30s) {
  return cluster.wait_until(
      [&] { return cluster.insert_key("shop", cluster.generate_bytes(8)).ok(); }, timeout);
}

// Returns whether the record of "shop" has `commits_alone` at any time within `duration`.
inline bool watch_commits_alone(ScriptedCluster& cluster, Duration duration) {
  for (const TimePoint end = cluster.root.now() + duration; cluster.root.now() < end;) {
    if (cluster.get_record("shop").commits_alone) {
      return true;
    }
    cluster.root.sleep_for(1ms);
  }
  return false;
}

// Returns the machine of the next witness, once the record has no `commits_alone`.
inline Machine& replace_witness(ScriptedCluster& cluster, const std::function<void()>& fault) {
  const cluster::CopyLocation previous = cluster.get_record("shop").witness.value().location;
  fault();
  EXPECT_TRUE(cluster.wait_until([&] {
    const cluster::AccountRecord record = cluster.get_record("shop");
    return record.witness && record.witness->location != previous && !record.commits_alone;
  }));
  return wait_for_witness(cluster);
}

// Loses the owner, and expects `predecessor` to take over with all that `writer` has committed.
inline void expect_takeover(ScriptedCluster& cluster, Machine& predecessor, Writer& writer) {
  cluster.get_machine("s0").cut_power(std::nullopt);
  predecessor.start();
  const bool is_writable = wait_until_writable(cluster);
  writer.stop();
  ASSERT_TRUE(is_writable);
  EXPECT_EQ(cluster.get_record("shop").owner.server, predecessor.get_name());
  EXPECT_EQ(writer.count_missing_keys(), 0);
}

inline void recover_shop(ScriptedCluster& cluster, const Machine& machine) {
  cluster
      .call_node(machine.get_name(),
                 [](cluster::Node& node, TimePoint deadline) {
                   return node.recover_account("shop", deadline);
                 })
      .value();
}

}  // namespace tenantdb::simulator::witness_scripts
