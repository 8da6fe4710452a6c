#include "load/connection.h"

#include <errmsg.h>
#include <fcntl.h>
#include <mysql.h>
#include <sys/socket.h>

#include "base/event_loop.h"
#include "net/network.h"

namespace tenantdb::load {
namespace {

constexpr std::chrono::duration<unsigned> kReplyTimeout{120};
constexpr std::chrono::duration<unsigned> kConnectTimeout{20};

}  // namespace

Connection::Connection(SystemRuntime& runtime, const Group& group, std::size_t account_index,
                       std::size_t client_index)
    : runtime_(runtime), handle_(mysql_init(nullptr), mysql_close) {
  const std::size_t address_index =
      group.workload == Workload::kContended ? client_index : account_index;
  const net::HostAndPort address =
      net::split_address(group.addresses[address_index % group.addresses.size()]).value();
  const unsigned read_seconds = kReplyTimeout.count();
  const unsigned connect_seconds = kConnectTimeout.count();
  mysql_optionsv(handle_.get(), MYSQL_OPT_READ_TIMEOUT, &read_seconds);
  mysql_optionsv(handle_.get(), MYSQL_OPT_CONNECT_TIMEOUT, &connect_seconds);
  if (!runtime.run_blocking([&] {
        return mysql_real_connect(handle_.get(), address.host.c_str(),
                                  group.get_account_name(account_index).c_str(),
                                  group.password.c_str(), nullptr, std::stoi(address.port), nullptr,
                                  0) != nullptr;
      })) {
    throw_last_error();
  }
  if (group.connects_per_operation()) {
    // Sockets in TIME_WAIT would use up the ephemeral ports, and so limit the rate of pages.
    const linger no_time_wait{.l_onoff = 1, .l_linger = 0};
    setsockopt(mysql_get_socket(handle_.get()), SOL_SOCKET, SO_LINGER, &no_time_wait,
               sizeof no_time_wait);
  }
  if (EventLoop::get_current() != nullptr) {
    // A duplicate, because the library closes its own descriptor after an error.
    socket_.emplace(runtime,
                    Descriptor(fcntl(mysql_get_socket(handle_.get()), F_DUPFD_CLOEXEC, 0)));
  }
}

std::uint64_t Connection::execute(std::string_view statement) {
  constexpr auto kRead = net::PolledSocket::kRead;
  const std::uint64_t edge_count = socket_ ? socket_->get_edge_count(kRead) : 0;
  if (mysql_send_query(handle_.get(), statement.data(), statement.size()) != 0) {
    throw_last_error();
  }
  if (socket_ && !socket_->wait_for_edge(kRead, edge_count, runtime_.now() + kReplyTimeout).ok()) {
    throw SqlFailure(CR_SERVER_LOST, fmt::format("no reply within {} s", kReplyTimeout.count()));
  }
  if (mysql_read_query_result(handle_.get()) != 0) {
    throw_last_error();
  }
  return mysql_affected_rows(handle_.get());
}

void Connection::query_rows(std::string_view statement, RowHandler handle_row) {
  execute(statement);
  const std::unique_ptr<MYSQL_RES, decltype(&mysql_free_result)> result(
      mysql_store_result(handle_.get()), mysql_free_result);
  if (result == nullptr) {
    throw_last_error();
  }
  while (MYSQL_ROW row = mysql_fetch_row(result.get())) {
    handle_row(row);
  }
}

void Connection::throw_last_error() const {
  throw SqlFailure(mysql_errno(handle_.get()), mysql_error(handle_.get()));
}

}  // namespace tenantdb::load
