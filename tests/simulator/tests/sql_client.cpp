#include "simulator/tests/sql_client.h"

#include "mysql/protocol/constants.h"
#include "mysql/protocol/packet_writer.h"
#include "mysql/server.h"
#include "sql/inspect.h"

namespace tenantdb::simulator {
namespace {

class SqlService final : public Service {
 public:
  explicit SqlService(Server& server)
      : endpoint_(
            {server.process, *server.network, *server.rpc, server.node->get_router(),
             server.node.get()},
            {.listen_addresses = {get_host(server) + ":3306"}, .starts_governor_threads = false},
            {}) {
    endpoint_.start().value();
  }

  void stop() override { endpoint_.stop(); }

 private:
  static std::string get_host(const Server& server) {
    const std::string& name = server.process.get_name();
    return name.substr(0, name.find('#'));
  }

  mysql::Server endpoint_;
};

}  // namespace

Scenario make_sql_scenario(std::size_t server_count, int copy_count) {
  Scenario scenario = make_scripted_scenario(server_count, copy_count);
  scenario.start_service = [](Server& server) { return std::make_unique<SqlService>(server); };
  return scenario;
}

void create_sql_account(ScriptedCluster& cluster, const std::string& account,
                        const std::string& server) {
  const auto initialize = [&](const std::shared_ptr<txn::Account>& copy) {
    return sql::initialize_account(*copy->get_transactions().value(), account,
                                   sql::hash_password(""));
  };
  cluster
      .call_node(server,
                 [&](cluster::Node& node, TimePoint deadline) {
                   return node.create_account(account, initialize, deadline);
                 })
      .value();
}

SqlClient::SqlClient(ScriptedCluster& cluster, const std::string& server, const std::string& login)
    : network_(cluster.fabric.create_network("client", [] {})),
      stream_(network_->connect(server + ":3306", kNoDeadline).value()),
      reader_(cluster.root, *stream_, 1min) {
  constexpr std::size_t kFixedLoginBytes = 32;
  receive_packet().value();
  std::string response;
  append_fixed<std::uint32_t>(response, mysql::kClientProtocol41 | mysql::kClientSecureConnection |
                                            mysql::kClientDeprecateEof);
  response.resize(kFixedLoginBytes);
  mysql::append_null_terminated(response, login);
  mysql::append_length_encoded_string(response, "");
  send_packet(response).value();
  receive_packet().value();
}

Result<std::string> SqlClient::execute(std::string_view statement) {
  sequence_id_ = 0;
  TDB_TRY(send_packet(fmt::format("\x03{}", statement)));
  TDB_ASSIGN(const std::string_view header, receive_packet());
  const int column_count = static_cast<unsigned char>(header.front());  // 0 in an OK packet.
  for (int index = 0; index < column_count; ++index) {
    TDB_TRY(receive_packet());
  }
  std::string values;
  while (column_count > 0) {
    TDB_ASSIGN(const std::string_view row, receive_packet());
    if (row.front() == '\xfe') {
      break;
    }
    for (ByteReader reader(row); !reader.empty() && reader.ok();) {
      values.append(values.empty() ? "" : ",").append(mysql::read_length_encoded_string(reader));
    }
  }
  return values;
}

Result<void> SqlClient::send_packet(std::string_view payload) {
  mysql::PacketWriter writer;
  writer.set_sequence_id(sequence_id_++);
  writer.begin_packet().append(payload);
  writer.end_packet();
  return stream_->write_all(writer.get_bytes(), kNoDeadline);
}

Result<std::string_view> SqlClient::receive_packet() {
  TDB_ASSIGN(const std::string_view packet, reader_.read_packet(sequence_id_++, 1 << 20));
  if (packet.starts_with('\xff')) {
    return make_error(ErrorCode::kAborted, "{} {}", load_fixed<std::uint16_t>(&packet[1]),
                      packet.substr(3));
  }
  return packet;
}

}  // namespace tenantdb::simulator
