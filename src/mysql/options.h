#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace tenantdb::net {
class TlsContext;
}

namespace tenantdb::mysql {

// A request that ran on this server. The views are valid during the hook's call.
struct SlowQuery {
  std::string_view account;
  std::string_view user;
  std::string_view database;
  // With its literals replaced by "?", so that it holds no password or customer data.
  std::string_view statement;
  Duration duration;
};

struct ServerOptions {
  // "host:port" or "unix:path".
  std::vector<std::string> listen_addresses;
  // Clients may start TLS if this is set.
  std::shared_ptr<net::TlsContext> tls_context;
  // Refuses logins without TLS, except on Unix sockets.
  bool require_tls = false;

  // For the whole process; see ResourceGovernor.
  std::uint64_t max_process_bytes = UINT64_MAX;
  // Client sockets of this process, logged in or not, and sessions that others forward to it.
  std::size_t max_connections = 20000;
  // Per connection.
  std::size_t max_prepared_statements = 16382;
  // Holds the results of large cursors, in unnamed files.
  std::string cursor_directory = "/var/tmp";

  Duration handshake_timeout = 10s;
  // For a client that stops in the middle of a packet, or stops reading a reply.
  Duration read_timeout = 30s;
  Duration write_timeout = 60s;
  Duration max_write_timeout = 1h;
  // A session's request only extends the timeout.
  Duration get_write_timeout(Duration requested) const {
    return std::max(write_timeout, std::min(requested, max_write_timeout));
  }
  // How long a login or a statement is held while its account has no reachable owner.
  Duration routing_timeout = 30s;
  // In a lasting overload, logins are refused once those that wait would take this long to admit.
  Duration max_login_backlog = 400ms;
  // A gateway gives up on a request to a former owner once a ping stays unanswered for this long.
  Duration owner_ping_timeout = 250ms;
  // How long stop() waits for running statements and open transactions.
  Duration drain_timeout = 5s;

  Duration slow_query_threshold = 1s;
  // Called on the statement's fiber; must be thread-safe and must not block.
  std::function<void(const SlowQuery&)> slow_query_hook;
};

}  // namespace tenantdb::mysql
