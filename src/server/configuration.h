#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "archive/options.h"
#include "cluster/options.h"
#include "mysql/options.h"
#include "net/tls.h"
#include "server/cluster_access.h"
#include "server/logging.h"
#include "server/settings.h"
#include "sql/inspect.h"
#include "sql/session.h"
#include "txn/store.h"

namespace tenantdb::server {

enum class ProcessKind : std::uint8_t { kServer, kGateway };

struct Endpoint {
  std::string listen;
  std::string advertise;  // What the directory publishes; `listen` if empty.

  const std::string& get_public_address() const { return advertise.empty() ? listen : advertise; }
};

// The settings of a server or a gateway. docs/configuration.md describes them.
struct Configuration {
  std::string name;
  std::string zone;
  std::size_t thread_count = 0;
  bool pins_threads = true;
  bool uses_real_time_priority = true;
  // Polling spares a request the wake-ups of event loops. It is off because it burns idle CPU time;
  // turn it on where the process has its CPUs to itself. See journal/request-path.md.
  Duration busy_poll_time{};
  Duration handover_timeout = 45s;
  std::optional<std::uint64_t> server_memory_bytes;  // By default, most of the available memory.

  Endpoint sql_endpoint{"127.0.0.1:3306"};
  std::string sql_socket;
  net::TlsFiles sql_tls;
  Endpoint rpc_endpoint{"127.0.0.1:7401"};
  Endpoint admin_endpoint{"127.0.0.1:7402"};
  std::string metrics_address;

  AccessOptions access;
  LoggingOptions logging;
  mysql::ServerOptions mysql;
  sql::NewAccountDefaults account_defaults;
  sql::SqlOptions sql;
  txn::StoreOptions store;
  archive::ArchiveOptions archive;
  cluster::ClusterOptions cluster;
};

// A gateway accepts every setting, and ignores those about storage and replication.
Settings bind_settings(Configuration& configuration);

// Reads the file at `path` unless that is empty, applies the NAME=VALUE `assignments`, and checks
// the settings against each other.
Result<Configuration> load_configuration(ProcessKind kind, const std::string& path,
                                         const std::vector<std::string>& assignments);

}  // namespace tenantdb::server
