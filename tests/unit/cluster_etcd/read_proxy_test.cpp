#include "cluster/etcd/read_proxy.h"

#include <gtest/gtest.h>

#include "cluster/directory/memory_directory.h"
#include "cluster/etcd/directory.h"
#include "net/socket_network.h"
#include "unit/net/test_tls.h"

namespace tenantdb::cluster::etcd {
namespace {

TEST(ReadProxyTest, GatewayReadsButCannotWrite) {
  SystemRuntime runtime(2);
  const auto sockets = net::make_socket_network(runtime);
  const net::Credentials authority = net::create_test_authority();
  const auto server_network = make_tls_network(*sockets, create_tls_context(authority));
  const auto gateway_network =
      make_tls_network(*sockets, create_tls_context(authority, net::PeerRole::kGateway));
  const TimePoint deadline = runtime.now() + 60s;
  MemoryDirectory store;
  const Revision revision =
      store.commit({.writes = {{"a", "1"}, {"b", "2"}}}, deadline).value().revision;
  net::RpcNode server(runtime, *server_network);
  register_read_proxy(runtime, server, store);
  net::RpcNode gateway(runtime, *gateway_network);
  const auto directory = make_directory(runtime, make_proxy_connector(gateway),
                                        {{server.listen("127.0.0.1:0").value()}});

  for (const DirectoryTransaction& transaction :
       {DirectoryTransaction{.writes = {{"a", "3"}}},
        DirectoryTransaction{{{"a", revision}}, {{"a", std::nullopt}}}}) {
    EXPECT_NE(directory->commit(transaction, deadline).error().message.find("may only read"),
              std::string::npos);
  }
  EXPECT_FALSE(directory->enable_access_control(deadline).ok());

  const auto entries = directory->get_entries({"a", "missing"}, deadline).value();
  EXPECT_EQ(entries[0].value, "1");
  EXPECT_EQ(entries[0].revision, revision);
  EXPECT_EQ(entries[1].revision, kAbsent);
  EXPECT_EQ(entries[1].read_revision, revision);
  const DirectoryPage page = directory->get_range("a", "c", 1, deadline).value();
  ASSERT_EQ(page.entries.size(), 1U);
  EXPECT_EQ(page.entries[0].key, "a");
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(page.read_revision, revision);
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
