#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <thread>

#include "archive/archiver.h"
#include "archive/history_offloader.h"
#include "base/system_runtime.h"
#include "mysql/server.h"
#include "server/admin/operations.h"
#include "server/certificate_expiry.h"
#include "server/configuration.h"
#include "server/crash_reporter.h"
#include "server/directory_monitor.h"
#include "server/local_logins.h"
#include "server/pending_space_collector.h"

namespace tenantdb::server {

// All components of one server or gateway, and the order in which they start and stop.
class Service {
 public:
  Service(SystemRuntime& runtime, ProcessKind kind, Configuration configuration);
  // Stops whatever is running.
  ~Service();

  // Recovers the data directory and opens the peer and admin ports.
  Result<void> open();
  // Joins the cluster, which waits for the directory, and opens the MySQL port.
  Result<void> start();
  // Later connections use the certificates that `configuration` names. An error changes nothing.
  Result<void> reload_certificates(const Configuration& configuration);
  // Makes a start() that has not finished fail. Callable from another task.
  void interrupt_start();
  // Hands the accounts over to their standbys, so that the stop causes no failover.
  void hand_over_accounts();

 private:
  enum class State : std::uint8_t { kStarting, kReady, kStopping };

  Result<void> open_storage();
  Result<void> create_mysql_server();
  Result<void> open_http_ports();
  // Returns false if the target is not /metrics, /healthz or /readyz.
  bool serve_monitoring_request(net::HttpExchange& exchange) const;
  OperationResult run_admin_request(std::string_view target, Request& request) const;
  json::object describe_status() const;
  std::string format_metrics() const;
  // Why this process cannot use the directory, or "".
  std::string describe_directory_problem() const;
  const char* get_state_name() const;

  SystemRuntime& runtime_;
  const ProcessKind kind_;
  const Configuration configuration_;
  std::atomic<State> state_ = State::kStarting;

  std::atomic<std::shared_ptr<const CertificateExpiries>> certificate_expiries_;
  std::shared_ptr<net::TlsContext> sql_tls_context_;  // Null without TLS for clients.
  std::unique_ptr<ClusterAccess> access_;
  std::unique_ptr<DirectoryMonitor> directory_monitor_;
  std::unique_ptr<txn::Store> store_;  // Null in a gateway.
  std::unique_ptr<net::RpcNode> rpc_;
  std::jthread stop_watchdog_;                    // Ends after the archive's users.
  std::unique_ptr<archive::Repository> archive_;  // Null without an archive, as are its users.
  std::unique_ptr<archive::HistoryOffloader> history_offloader_;
  std::unique_ptr<cluster::Node> node_;              // Null in a gateway.
  std::unique_ptr<cluster::Router> gateway_router_;  // Null in a server.
  std::unique_ptr<mysql::Server> mysql_server_;
  std::optional<CrashReporter> crash_reporter_;           // Empty in a gateway.
  std::optional<ServerParts> parts_;                      // Empty in a gateway.
  std::optional<PendingSpaceCollector> space_collector_;  // Empty in a gateway.
  std::unique_ptr<archive::Archiver> archiver_;
  std::vector<std::unique_ptr<net::HttpServer>> http_servers_;
};

}  // namespace tenantdb::server
