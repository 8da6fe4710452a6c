// The queue position of a table replacement through changes of owner.

#include <gtest/gtest.h>

#include "simulator/tests/local_transactions.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

using txn::SpaceLockMode;
using txn::TransactionManager;

constexpr txn::Space kTable{DatabaseId{1}, SpaceId{20}};
constexpr txn::SessionId kSession{7};

std::unique_ptr<txn::Transaction> begin_statement(TransactionManager& manager,
                                                  txn::SessionId session_id = {}) {
  auto transaction = manager.begin({.is_single_statement = true, .session_id = session_id});
  transaction->begin_statement({}).value();
  return transaction;
}

struct Script {
  std::string get_owner() const { return cluster.get_record("shop").owner.server; }

  void call_owner(const std::function<void(TransactionManager&)>& function) const {
    const AccountId id = cluster.get_record("shop").id;
    cluster.get_machine(get_owner()).call("session", [&](Server& server) {
      function(*get_transaction_manager(server, id));
    });
  }

  void fail_over() const {
    const std::string owner = get_owner();
    cluster.get_machine(owner).kill(std::nullopt);
    // The directory names the successor before that has the answer to its write.
    const auto get_status = [](cluster::Node& node, TimePoint) {
      return node.get_copy_status("shop");
    };
    ASSERT_TRUE(cluster.wait_until([&] {
      return get_owner() != owner &&
             cluster.call_node(get_owner(), get_status)->role == cluster::CopyRole::kOwner;
    }));
    cluster.get_machine(owner).start();
  }

  // Fails the owner while a replacement waits for a reader.
  void interrupt_replacement() const {
    cluster.create_account("shop", "s0");
    TaskGroup session(cluster.root);
    session.spawn("session", [this] {
      call_owner([](TransactionManager& manager) {
        const auto reader = begin_statement(manager);
        reader->lock_space(kTable, SpaceLockMode::kMetadata).value();
        const auto replacement = begin_statement(manager, kSession);
        replacement->begin_replacement().value();
        EXPECT_FALSE(replacement->lock_space(kTable, SpaceLockMode::kExclusive).ok());
      });
    });
    cluster.root.sleep_for(20ms);
    fail_over();
    session.join();
  }

  Duration measure_write_stall() const {
    const TimePoint start_time = cluster.root.now();
    call_owner([](TransactionManager& manager) {
      begin_statement(manager)->lock_space(kTable, SpaceLockMode::kIntentionExclusive).value();
    });
    return cluster.root.now() - start_time;
  }

  Result<void> restart_replacement() const {
    Result<void> result;
    call_owner([&](TransactionManager& manager) {
      const auto replacement = begin_statement(manager, kSession);
      result = replacement->begin_replacement();
      replacement->lock_space(kTable, SpaceLockMode::kExclusive).value();
    });
    return result;
  }

  ScriptedCluster& cluster;
};

TEST(TableReplacementTest, ReservationLastsWhileItsGatewayReports) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    const Script script{cluster};
    script.interrupt_replacement();
    TaskGroup gateway(cluster.root);
    gateway.spawn("gateway", [&] {
      for (int report_count = 0; report_count < 6; ++report_count) {
        cluster.root.sleep_for(500ms);
        script.call_owner([](TransactionManager& manager) {
          manager.extend_resume_timeout({&kSession, 1});
        });
      }
      EXPECT_TRUE(script.restart_replacement().ok());
    });
    EXPECT_GE(script.measure_write_stall(), 3s);
    gateway.join();

    cluster.root.sleep_for(20ms);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    script.fail_over();
    EXPECT_LT(script.measure_write_stall(), 1s);
  });
}

TEST(TableReplacementTest, ExpiredReservationFailsOneRestartOnAnyLaterOwner) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    const Script script{cluster};
    script.interrupt_replacement();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    cluster.move_account("shop", "s0").value();
    EXPECT_GE(script.measure_write_stall(), 900ms);

    cluster.root.sleep_for(100ms);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged("shop"); }));
    script.fail_over();
    EXPECT_TRUE(script.restart_replacement().has_error(ErrorCode::kLockTimeout));
    EXPECT_TRUE(script.restart_replacement().ok());
  });
}

}  // namespace
}  // namespace tenantdb::simulator
