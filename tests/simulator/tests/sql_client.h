#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "mysql/protocol/packet_reader.h"
#include "simulator/tests/scripted_cluster.h"

namespace tenantdb::simulator {

// As make_scripted_scenario(), with the production MySQL endpoint on each server.
Scenario make_sql_scenario(std::size_t server_count, int copy_count);
// The account's main login has an empty password.
void create_sql_account(ScriptedCluster& cluster, const std::string& account,
                        const std::string& server);

// A MySQL connection over the simulated network.
class SqlClient {
 public:
  SqlClient(ScriptedCluster& cluster, const std::string& server, const std::string& login);

  // Returns the result's values, separated by commas. An error packet is kAborted, and its message
  // starts with the error number.
  Result<std::string> execute(std::string_view statement);

 private:
  Result<void> send_packet(std::string_view payload);
  Result<std::string_view> receive_packet();

  const std::unique_ptr<net::Network> network_;
  const std::unique_ptr<net::Stream> stream_;
  mysql::PacketReader reader_;
  std::uint8_t sequence_id_ = 0;
};

}  // namespace tenantdb::simulator
