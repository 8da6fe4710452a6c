// A gateway's confirmation beside an owner whose clocks stop.

#include <gtest/gtest.h>

#include "simulator/tests/local_transactions.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {
namespace {

TEST(ParallelConfirmationTest, TicketOfAReplacedOwnerProvesNothing) {
  ScriptedCluster::run(make_scripted_scenario(2, 2), [](ScriptedCluster& cluster) {
    cluster.create_account("shop", "s0");
    const AccountId id = cluster.get_record("shop").id;
    const auto route = cluster.gateway->resolve_login("shop", {}, kNoDeadline)
                           .value()
                           ->get_route(kNoDeadline)
                           .value();
    std::string exported_ticket;
    cluster.get_machine("s0").call("script", [&](Server& server) {
      exported_ticket = get_transaction_manager(server, id)->get_confirmer()->export_ticket();
    });
    Gateway gateway(cluster.root, cluster.fabric, cluster.directory);
    const auto ticket = gateway.confirmer.import_ticket(exported_ticket);
    ASSERT_NE(ticket, nullptr);
    const auto is_confirmed = [&] {
      return cluster::ParallelConfirmer::Confirmation(gateway.confirmer, ticket,
                                                      route->peer_address)
          .wait_for_proof(cluster.root.now() + 10s)
          .ok();
    };
    EXPECT_TRUE(is_confirmed());

    cluster.get_machine("s0").pause(3s, /*stops_clocks=*/true);
    cluster.isolate_host("s0");
    cluster.root.sleep_for(2s);
    ASSERT_EQ(cluster.get_record("shop").owner.server, "s1");
    EXPECT_FALSE(is_confirmed());
  });
}

}  // namespace
}  // namespace tenantdb::simulator
