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

inline void recover_shop(ScriptedCluster& cluster, const Machine& machine) {
  cluster
      .call_node(machine.get_name(),
                 [](cluster::Node& node, TimePoint deadline) {
                   return node.recover_account("shop", deadline);
                 })
      .value();
}

}  // namespace tenantdb::simulator::witness_scripts
