#include "server/service.h"

#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <fstream>

#include "archive/account_history.h"
#include "base/log.h"
#include "base/resources/process_memory.h"
#include "cluster/directory/membership.h"
#include "cluster/etcd/read_proxy.h"
#include "server/admin/api.h"
#include "server/metrics.h"
#include "server/version.h"
#include "sql/inspect/restored_logins.h"
#include "txn/generated_paths.h"

namespace tenantdb::server {
namespace {

// With the hand-over, it stays within the TimeoutStopSec of the systemd unit.
constexpr Duration kFinalFlushTimeout = 15s;
constexpr unsigned kHttpNotFound = 404;
constexpr unsigned kHttpServiceUnavailable = 503;

// Returns the permanent MAC addresses of this machine, or none for an endpoint that no other
// machine can take over.
std::vector<std::string> list_hardware_addresses(const Endpoint& endpoint) {
  FileSystem& file_system = get_posix_file_system();
  const std::string directory = "/sys/class/net/";
  const auto interfaces = file_system.list_directory(directory);
  if (!interfaces.ok() ||
      (endpoint.listen.starts_with("127.") && endpoint.listen == endpoint.get_public_address())) {
    return {};
  }
  std::vector<std::string> addresses;
  for (const std::string& name : *interfaces) {
    const Result<std::string> type = read_file(file_system, directory + name + "/addr_assign_type");
    const Result<std::string> address = read_file(file_system, directory + name + "/address");
    if (type.ok() && *type == "0\n" && address.ok() &&
        address->find_first_not_of("0:\n") != std::string::npos) {
      addresses.push_back(*address);
    }
  }
  return addresses;
}

// Requires: the store holds its lock. If the kernel does not identify it, no other process has the
// result.
std::string read_lock_id(Runtime& runtime, const std::string& data_directory) {
  std::string boot_id;
  struct stat status {};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) ||
      stat((data_directory + "/lock").c_str(), &status) != 0) {
    return std::to_string(runtime.generate_random());
  }
  return fmt::format("{}:{}:{}", boot_id, status.st_dev, status.st_ino);
}

cluster::ServerIdentity make_identity(Runtime& runtime, const Configuration& configuration) {
  // A container may have no such file.
  const Result<std::string> machine_id = read_file(get_posix_file_system(), "/etc/machine-id");
  const std::string lock_id = read_lock_id(runtime, configuration.store.directory);
  return {.name = configuration.name,
          .zone = configuration.zone,
          .sql_address = configuration.sql_endpoint.get_public_address(),
          .peer_address = configuration.rpc_endpoint.get_public_address(),
          .admin_address = configuration.admin_endpoint.get_public_address(),
          .data_directory = configuration.store.directory,
          .pid = getpid(),
          .machine_id = machine_id.ok() ? *machine_id : "",
          .peer_listen_address = configuration.rpc_endpoint.listen,
          .hardware_addresses = list_hardware_addresses(configuration.rpc_endpoint),
          .lock_id = configuration.cluster.copy_count == 1 ? lock_id : "",
          .account_lock_id = lock_id};
}

// A stack takes two mappings, and the process aborts if it cannot map one.
std::size_t limit_connections_to_mappings(std::size_t max_connections) {
  // For libraries, the heap, workers, and connections that have changed their loop.
  constexpr std::size_t kOtherMappingCount = 20'384;
  const std::size_t mapping_count = read_max_mapping_count();
  const std::size_t stack_count =
      (mapping_count - std::min(mapping_count / 2, kOtherMappingCount)) / 2;
  const std::size_t limit =
      stack_count - stack_count / 11;  // Resumed sessions may exceed it by a tenth.
  if (limit < max_connections) {
    log_warning(
        "vm.max_map_count is too low for sql.max_connections: max_map_count={} "
        "effective_max_connections={}",
        mapping_count, limit);
  }
  return std::min(limit, max_connections);
}

// A request to a hanging mount never returns. Nothing durable depends on the rest of the stop.
void exit_after_archive_timeout(const std::stop_token& token) {
  constexpr auto kTimeout = 15s;  // Longer than a stalled S3 request.
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, token, kTimeout, [] { return false; });
  if (!token.stop_requested()) {
    log_error("exiting without the end of all tasks; the archive may hang: timeout_seconds={}",
              kTimeout.count());
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace

Service::Service(SystemRuntime& runtime, ProcessKind kind, Configuration configuration)
    : runtime_(runtime), kind_(kind), configuration_(std::move(configuration)) {}

Service::~Service() {
  const bool has_served = state_.exchange(State::kStopping) != State::kStarting;
  if (directory_monitor_) {
    directory_monitor_->stop();
  }
  if (archiver_) {
    archiver_->request_stop();
  }
  if (history_offloader_) {
    history_offloader_->request_stop();
  }
  if (space_collector_) {
    space_collector_->request_stop();
  }
  if (mysql_server_) {
    mysql_server_->stop();
  }
  if (node_) {
    for (const std::shared_ptr<txn::Account>& account : store_->list_copies()) {
      account->release_counter_reservations();
    }
    node_->stop();
  }
  if (gateway_router_) {
    gateway_router_->stop();
  }
  if (rpc_) {
    rpc_->stop();
  }
  if (store_) {
    if (const auto result = has_served ? store_->run_checkpoint(runtime_.now() + kFinalFlushTimeout)
                                       : Result<void>();
        !result) {
      log_warning("the final checkpoint failed: error={}", result.error().message);
    }
    store_->stop();  // Ends the admin operations that are still running.
  }
  if (archive_) {
    stop_watchdog_ = std::jthread(exit_after_archive_timeout);
  }
}

Result<void> Service::open() {
  TDB_ASSIGN(access_, ClusterAccess::open(runtime_, configuration_.access, /*keep_warm=*/true));
  TDB_ASSIGN(CertificateExpiries expiries, read_certificate_expiries(configuration_));
  certificate_expiries_ = std::make_shared<const CertificateExpiries>(std::move(expiries));
  directory_monitor_ = std::make_unique<DirectoryMonitor>(
      runtime_, *access_, /*enables_access_control=*/kind_ == ProcessKind::kServer);
  rpc_ = std::make_unique<net::RpcNode>(runtime_, access_->get_tls_network());
  if (kind_ == ProcessKind::kServer) {
    TDB_TRY(open_storage());
    parts_->directory = &access_->get_directory();
    parts_->archive_options = &configuration_.archive;
    parts_->archive = archive_.get();
    cluster::etcd::register_read_proxy(runtime_, *rpc_, access_->get_directory().get_store());
  } else {
    gateway_router_ = cluster::make_gateway_router(runtime_, access_->get_directory(), *rpc_);
  }
  TDB_TRY(create_mysql_server());
  if (node_) {
    TDB_TRY(rpc_->listen(configuration_.rpc_endpoint.listen));
  }
  return open_http_ports();
}

Result<void> Service::start() {
  if (node_) {
    directory_monitor_->wait_for_access_control();
    TDB_TRY(node_->start(kNoDeadline));
    space_collector_.emplace(runtime_, *store_);
    if (archive_) {
      archive::ArchiveOptions options = configuration_.archive;
      options.retention_age = configuration_.store.log_retention_age;
      archiver_ = std::make_unique<archive::Archiver>(
          archive::Archiver::Dependencies{*archive_, *store_, *node_, access_->get_directory(),
                                          sql::find_restore_time, sql::is_login_record},
          std::move(options), configuration_.name, configuration_.store.directory);
      parts_->archiver = archiver_.get();
    }
  }
  TDB_TRY(mysql_server_->start());
  state_ = State::kReady;
  return {};
}

Result<void> Service::reload_certificates(const Configuration& configuration) {
  if (configuration.sql_tls.certificate.empty() != (sql_tls_context_ == nullptr)) {
    return Error{ErrorCode::kFailedPrecondition,
                 "setting or removing sql.certificate takes a restart"};
  }
  TDB_ASSIGN(CertificateExpiries expiries, read_certificate_expiries(configuration));
  TDB_ASSIGN(auto context, net::TlsContext::load(configuration.access.tls));
  std::shared_ptr<net::TlsContext> sql_context;
  if (sql_tls_context_) {
    TDB_ASSIGN(sql_context, net::TlsContext::load(configuration.sql_tls));
  }
  TDB_TRY(access_->replace_credentials(std::move(context)));
  if (sql_tls_context_) {
    sql_tls_context_->replace_credentials(std::move(sql_context));
  }
  if (node_) {
    node_->set_certificate_expiry(expiries.at("tls.certificate"));
  }
  certificate_expiries_ = std::make_shared<const CertificateExpiries>(std::move(expiries));
  return {};
}

void Service::interrupt_start() {
  if (node_ && state_ == State::kStarting) {
    node_->stop();
    directory_monitor_->stop();
  }
}

void Service::hand_over_accounts() {
  State expected = State::kReady;
  if (!state_.compare_exchange_strong(expected, State::kStopping) || !node_) {
    return;
  }
  const auto result = node_->hand_over_accounts(runtime_.now() + configuration_.handover_timeout);
  if (!result) {
    log_warning("not all accounts were handed over: error={}", result.error().message);
  }
}

Result<void> Service::open_storage() {
  FileSystem& file_system = get_posix_file_system();
  txn::StoreOptions store_options = configuration_.store;
  if (!configuration_.archive.store.url.empty()) {
    // Only transactions call these, and none starts before the offloader exists.
    store_options.read_archived_receipts = [this](txn::CopyKey key, txn::SequenceRange range) {
      return history_offloader_->read_receipts(key, range);
    };
    store_options.visit_archived_commits = [this](txn::CopyKey key, txn::SequenceRange range,
                                                  changelog::RecordVisitor visitor) {
      const std::shared_ptr<txn::Account> account = store_->find_copy(key);
      return account == nullptr
                 ? Error{ErrorCode::kNotFound, "the copy has been deleted"}
                 : archive::AccountHistory(archive_.get(), *account, /*pack_servers=*/{})
                       .visit_commits(range, visitor);
    };
  }
  TDB_ASSIGN(store_, txn::Store::open(runtime_, file_system, std::move(store_options)));
  const std::string upload_directory = configuration_.store.directory + "/uploads";
  TDB_TRY(create_directories(file_system, upload_directory));
  TDB_ASSIGN(const auto unused_uploads,
             txn::list_generated_paths(file_system, upload_directory, "[0-9a-f]{16}"));
  for (const std::string& path : unused_uploads) {
    TDB_TRY(remove_tree(file_system, path));
  }
  cluster::ClusterOptions options = configuration_.cluster;
  options.certificate_expiry = certificate_expiries_.load()->at("tls.certificate");
  if (const archive::ArchiveOptions& archive = configuration_.archive; !archive.store.url.empty()) {
    TDB_ASSIGN(archive_, archive::Repository::open(runtime_, file_system, archive.store,
                                                   archive.encryption_key_file));
    history_offloader_ = std::make_unique<archive::HistoryOffloader>(*archive_, *store_, *rpc_,
                                                                     archive, configuration_.name);
    options.history_archive = history_offloader_.get();
  }
  node_ =
      std::make_unique<cluster::Node>(runtime_, file_system, access_->get_directory(), *rpc_,
                                      *store_, make_identity(runtime_, configuration_), options);
  // An orderly exit, so that a service manager does not start the process again.
  node_->set_replacement_handler([] { kill(getpid(), SIGINT); });
  node_->get_router().set_login_fallback(std::bind_front(
      &LocalLogins::find_account, std::make_shared<LocalLogins>(runtime_, *store_)));
  constexpr std::uint64_t kMemoryPerPermit = 256 << 20;
  const auto permit_count =
      std::max<std::size_t>(1, configuration_.mysql.max_process_bytes / kMemoryPerPermit);
  parts_.emplace(ServerParts{runtime_, file_system, *store_, *node_, configuration_.name,
                             upload_directory, std::make_unique<Semaphore>(permit_count),
                             std::make_unique<Semaphore>(permit_count),
                             configuration_.account_defaults});
  return {};
}

Result<void> Service::create_mysql_server() {
  mysql::ServerOptions options = configuration_.mysql;
  options.max_connections = limit_connections_to_mappings(options.max_connections);
  if (!configuration_.sql_endpoint.listen.empty()) {
    options.listen_addresses.push_back(configuration_.sql_endpoint.listen);
  }
  if (!configuration_.sql_socket.empty()) {
    options.listen_addresses.push_back("unix:" + configuration_.sql_socket);
  }
  if (!configuration_.sql_tls.certificate.empty()) {
    TDB_ASSIGN(sql_tls_context_, net::TlsContext::load(configuration_.sql_tls));
    options.tls_context = sql_tls_context_;
  }
  options.slow_query_hook = make_slow_query_logger(runtime_);
  const mysql::Server::Dependencies dependencies{
      runtime_,    access_->get_plain_network(),
      *rpc_,       node_ ? node_->get_router() : *gateway_router_,
      node_.get(), store_.get()};
  sql::SqlOptions sql_options = configuration_.sql;
  if (sql_options.max_storage_bytes == 0) {
    sql_options.max_storage_bytes = txn::CommitLimits::kUnlimited;
  } else if (store_) {
    // With the shares of the change logs and of spill files, one account cannot fill the disk.
    sql_options.max_storage_bytes =
        std::min(sql_options.max_storage_bytes, store_->get_statistics().disk_total_bytes / 2);
  }
  mysql_server_ = std::make_unique<mysql::Server>(dependencies, std::move(options), sql_options);
  if (parts_) {
    parts_->governor = &mysql_server_->get_governor();
    parts_->sql_options = sql_options;
    parts_->sessions = &mysql_server_->get_session_registry();
    crash_reporter_.emplace(runtime_, *rpc_, *node_,
                            mysql_server_->get_governor().get_quarantine());
  }
  return {};
}

Result<void> Service::open_http_ports() {
  if (const std::string& address = configuration_.admin_endpoint.listen; !address.empty()) {
    TDB_ASSIGN(auto listener, access_->get_tls_network().listen(address));
    http_servers_.push_back(std::make_unique<net::HttpServer>(
        runtime_, std::move(listener), [this](net::HttpExchange& exchange) {
          if (!serve_monitoring_request(exchange)) {
            serve_operation(exchange, [&](Request& request) {
              return run_admin_request(exchange.get_target(), request);
            });
          }
        }));
  }
  if (const std::string& address = configuration_.metrics_address; !address.empty()) {
    TDB_ASSIGN(auto listener, access_->get_plain_network().listen(address));
    http_servers_.push_back(std::make_unique<net::HttpServer>(
        runtime_, std::move(listener), [this](net::HttpExchange& exchange) {
          if (!serve_monitoring_request(exchange)) {
            (void)exchange.send_response(kHttpNotFound, "text/plain", "not found\n");
          }
        }));
  }
  return {};
}

bool Service::serve_monitoring_request(net::HttpExchange& exchange) const {
  const std::string_view target = exchange.get_target();
  if (target == "/metrics") {
    // Metrics are sums over all copies, which would delay the clients of this event loop.
    std::string metrics;
    TaskGroup task(runtime_);
    task.spawn(
        "metrics", [&] { metrics = format_metrics(); }, Placement::kBulkLoop);
    task.join();
    (void)exchange.send_response(net::kHttpOk, "text/plain; version=0.0.4", metrics);
  } else if (target == "/healthz" || target == "/readyz") {
    const bool passes = target == "/healthz" || state_ == State::kReady;
    // Commits need no directory, so its outage must not take the process out of a load balancer.
    const std::string problem = target == "/readyz" ? describe_directory_problem() : "";
    (void)exchange.send_response(
        passes ? net::kHttpOk : kHttpServiceUnavailable, "text/plain",
        fmt::format("{}\n{}", get_state_name(),
                    problem.empty() ? "" : "directory (etcd) unavailable: " + problem + "\n"));
  } else {
    return false;
  }
  return true;
}

OperationResult Service::run_admin_request(std::string_view target, Request& request) const {
  if (const auto name = find_text(request.get_parameters(), "expected_server");
      name && (*name != configuration_.name || !node_)) {
    return make_error(ErrorCode::kUnavailable, "another process has its address: {}={}",
                      node_ ? "server" : "gateway", configuration_.name);
  }
  if (target == "/v1/server/status") {
    return describe_status();
  }
  if (!parts_) {
    return make_error(ErrorCode::kInvalidArgument, "a gateway has no operation {}", target);
  }
  if (state_ == State::kStarting && !target.starts_with("/v1/directory/")) {
    return make_error(ErrorCode::kUnavailable, "server={} is starting", configuration_.name);
  }
  return run_operation(*parts_, target, request);
}

json::object Service::describe_status() const {
  json::object status = {
      {"name", configuration_.name},
      {"kind", node_ ? "server" : "gateway"},
      {"state", get_state_name()},
      {"version", get_version()},
      {"connection_count", mysql_server_->get_statistics().open_connection_count}};
  if (const std::string problem = describe_directory_problem(); !problem.empty()) {
    status["directory_error"] = problem;
  }
  if (!node_ || state_ == State::kStarting) {
    return status;
  }
  if (const std::string problem = node_->get_statistics().disk_problem; !problem.empty()) {
    status["disk_problem"] = problem;
  }
  const CopySummary copies =
      summarize_copies(node_->list_copies(), configuration_.cluster.copy_count);
  json::array degraded_accounts;
  for (const DegradedAccount& account : copies.degraded_accounts) {
    // The commits before the witness's log that the archive still lacks. The archiver knows
    // that only for an account that serves.
    std::optional<std::uint64_t> archive_gap;
    if (account.witness && account.is_serving && archiver_) {
      const Sequence archived = archiver_->get_archived_sequence(account.id);
      archive_gap =
          to_number(account.witness_start) - to_number(std::min(archived, account.witness_start));
    }
    degraded_accounts.push_back({{"name", account.name},
                                 {"server", configuration_.name},
                                 {"problem", account.problem},
                                 {"detail", account.detail},
                                 {"witness", encode_optional(account.witness)},
                                 {"archive_gap", encode_optional(archive_gap)},
                                 {"commits_alone", account.commits_alone}});
  }
  json::array unexplained_copies;
  for (const cluster::UnexplainedCopy& copy : node_->get_membership().list_unexplained_copies()) {
    unexplained_copies.push_back({{"name", copy.account_name},
                                  {"server", configuration_.name},
                                  {"reason", copy.reason},
                                  {"is_undecided", copy.is_undecided}});
  }
  status.insert({{"unexplained_copies", std::move(unexplained_copies)},
                 {"owner_count", copies.owner_count},
                 {"standby_count", copies.standby_count},
                 {"witness_count", node_->get_statistics().witness_count},
                 {"move_count", node_->list_moves().size()},
                 {"commits_per_second", copies.commits_per_second},
                 {"usable_disk_bytes", store_->get_disk_statistics().disk_usable_bytes},
                 {"degraded_accounts", std::move(degraded_accounts)}});
  return status;
}

std::string Service::format_metrics() const {
  std::string text = format_process_metrics(state_ == State::kReady) +
                     format_isolation_metrics(mysql_server_->get_governor().get_statistics()) +
                     format_sql_metrics(mysql_server_->get_statistics());
  text += format_certificate_metrics(*certificate_expiries_.load());
  text += format_archive_metrics(state_ == State::kReady && archiver_ ? archiver_->get_status()
                                                                      : archive::ArchiveStatus());
  text += format_directory_metrics(
      access_->get_directory().get_health(), describe_directory_problem().empty(),
      access_->count_unavailable_members(),
      node_ ? node_->get_membership().list_unexplained_copies().size() : 0);
  if (node_) {
    text += format_storage_metrics(store_->get_statistics());
    text += format_cluster_metrics(
        summarize_copies(node_->list_copies(), configuration_.cluster.copy_count),
        node_->list_moves(), node_->get_statistics());
  }
  return text;
}

std::string Service::describe_directory_problem() const {
  const std::optional<std::string> reason =
      node_ ? node_->get_membership().get_registration().get_rebuild_reason() : std::nullopt;
  return reason ? *reason : directory_monitor_->describe_outage();
}

const char* Service::get_state_name() const {
  const State state = state_;
  if (state == State::kStarting && node_ &&
      node_->get_membership().get_registration().get_rebuild_reason()) {
    return "awaiting_rebuild";
  }
  return state == State::kStarting ? "starting" : state == State::kReady ? "ready" : "stopping";
}

}  // namespace tenantdb::server
