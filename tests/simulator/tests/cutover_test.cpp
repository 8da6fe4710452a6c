// Injects one fault at each step of a cutover in turn, and checks the 2-second limit.

#include <gtest/gtest.h>

#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

enum class FaultKind { kPowerLoss, kPause, kPartition };

struct CutoverCase {
  int copy_count;
  bool targets_source;
  FaultKind fault;
};

constexpr Duration kOutage = 4s;

void inject_fault(ScriptedCluster& cluster, FaultKind fault, Machine& machine) {
  switch (fault) {
    case FaultKind::kPowerLoss:
      return machine.cut_power(kOutage);
    case FaultKind::kPause:
      return machine.pause(kOutage);
    case FaultKind::kPartition:
      return cluster.isolate_host(machine.get_name());
  }
}

// Returns whether the fault came before the move had ended and the copies had converged.
bool run_cutover(const CutoverCase& test_case, Action action, std::uint64_t step) {
  bool was_in_time = false;
  const auto script = [&](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const auto standby = cluster.get_record("shop").get_first_standby();
    const std::string destination = standby && standby->server == "s1" ? "s2" : "s1";
    Machine& target = cluster.get_machine(test_case.targets_source ? "s0" : destination);
    Writer writer(cluster, "shop", 25ms);
    cluster.root.sleep_for(50ms);
    cluster.start_move("shop", destination).value();
    target.set_trigger(action, step, [&] {
      const cluster::AccountRecord record = cluster.get_record("shop");
      was_in_time = record.move || !cluster.is_converged("shop");
      // The last copy's own failure cannot be masked.
      if (record.get_first_standby() || record.owner.server != target.get_name()) {
        inject_fault(cluster, test_case.fault, target);
      }
    });
    cluster.root.sleep_for(kOutage - 1s);
    const cluster::AccountRecord record = cluster.get_record("shop");
    if (test_case.copy_count == 2 || record.owner.server != target.get_name()) {
      EXPECT_LT(to_milliseconds(writer.get_longest_stall()), 2000);
    }
    target.clear_trigger();
    cluster.fabric.unblock_all_links();
    EXPECT_TRUE(
        cluster.wait_until([&] { return target.is_ready() && cluster.is_converged("shop"); }));
    writer.stop();
    EXPECT_EQ(writer.count_missing_keys(), 0);
    cluster.root.sleep_for(1s);
  };
  ScriptedCluster::run(make_scripted_scenario(3, test_case.copy_count), script, step);
  return was_in_time;
}

class CutoverTest : public testing::TestWithParam<std::tuple<int, bool, FaultKind>> {};
INSTANTIATE_TEST_SUITE_P(AllFaults, CutoverTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool(),
                                          testing::Values(FaultKind::kPowerLoss, FaultKind::kPause,
                                                          FaultKind::kPartition)));

TEST_P(CutoverTest, WritesResumeWithinTwoSecondsOfAFaultAtAnyStep) {
  const auto [copy_count, targets_source, fault] = GetParam();
  for (const Action action : {Action::kNetworkSend, Action::kDirectoryCommit}) {
    std::uint64_t step = 1;
    for (bool was_in_time = true; was_in_time && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("action={} step={}", to_number(action), step));
      was_in_time = run_cutover({copy_count, targets_source, fault}, action, step);
    }
    EXPECT_GT(step, action == Action::kNetworkSend ? 10 : 1);
  }
}

}  // namespace
}  // namespace tenantdb::simulator
