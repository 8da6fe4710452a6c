#include "cli/cluster_client.h"

#include <unistd.h>

#include <filesystem>

#include "base/task_group.h"
#include "cli/credentials.h"
#include "cluster/directory/placement.h"
#include "cluster/etcd/directory.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kDirectoryTimeout = 5s;
constexpr Duration kOwnerTimeout = 10s;
constexpr Duration kRetryInterval = 50ms;
constexpr std::size_t kMaxParallelCalls = 256;
constexpr std::size_t kMaxRepeatedCalls = 16;

}  // namespace

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kNotOwner || error.code == ErrorCode::kUnavailable ||
         error.code == ErrorCode::kTimeout || error.code == ErrorCode::kCancelled ||
         error.code == ErrorCode::kOutcomeUnknown;
}

Result<std::unique_ptr<ClusterClient>> ClusterClient::open(SystemRuntime& runtime,
                                                           const std::string& cluster_directory) {
  server::AccessOptions options;
  server::Settings settings;
  server::bind_access_settings(settings, options);
  TDB_TRY(settings.load_file(fmt::format("{}/{}", cluster_directory, kClusterFileName)));
  TDB_ASSIGN(auto access, server::ClusterAccess::open(runtime, options, /*keep_warm=*/false));
  // These roles can use neither etcd nor the admin API, and etcd would not say why.
  if (const net::PeerRole role = access->get_role();
      role == net::PeerRole::kMonitor || role == net::PeerRole::kEtcd) {
    TDB_TRY(net::require_role(role, net::PeerRole::kOperator,
                              "tls.certificate=" + options.tls.certificate));
  }
  return std::make_unique<ClusterClient>(
      runtime, std::move(access), std::filesystem::absolute(options.tls.authority).parent_path());
}

Result<void> ClusterClient::consume_setup_token() const {
  FileSystem& file_system = get_posix_file_system();
  const std::string path = get_setup_token_path(certificate_directory_);
  // A token that cannot be deleted would initialize every emptied directory.
  if (!file_system.get_status(path).ok() || access(certificate_directory_.c_str(), W_OK) != 0) {
    return {};
  }
  TDB_TRY(get_registry().initialize_directory(make_deadline()));
  std::ignore = remove_tree(file_system, path);  // A concurrent command may have deleted it.
  return file_system.sync_directory(certificate_directory_);
}

TimePoint ClusterClient::make_deadline() const {
  return runtime_.now() + kDirectoryTimeout;
}

bool ClusterClient::can_read_from(const std::string& etcd_endpoint) const {
  const auto directory =
      cluster::etcd::make_directory(runtime_, access_->get_tls_network(), {{etcd_endpoint}});
  return directory->get_entries({"health"}, make_deadline()).ok();
}

std::vector<std::string> ClusterClient::list_unavailable_etcd_members() const {
  std::vector<std::string> endpoints = access_->get_directory_endpoints();
  run_in_parallel(runtime_, endpoints.size(), kMaxParallelCalls, [&](std::size_t index) {
    if (can_read_from(endpoints[index]) && access_->probe_member(index, make_deadline())) {
      endpoints[index].clear();
    }
  });
  std::erase(endpoints, "");
  return endpoints;
}

Result<cluster::AccountRecord> ClusterClient::get_account(const std::string& name) const {
  TDB_ASSIGN(cluster::AccountRecord record, get_registry().get_account(name, make_deadline()));
  if (!cluster::allows_handover(record)) {
    return record;
  }
  // The destination may be the owner already, and not have told the directory yet.
  std::string bytes;
  cluster::wire::Record message;
  if (call_server(record.move->destination, {.operation = "account/record",
                                             .parameters = {{"account", name}},
                                             .on_output = append_output(bytes)}) &&
      message.ParseFromString(bytes)) {
    if (auto current = cluster::from_wire(message);
        current && current->id == record.id && cluster::is_newer(*current, record)) {
      return current;
    }
  }
  return record;
}

Result<cluster::ServerRecord> ClusterClient::get_server(const std::string& name) const {
  return get_registry().get_server(name, make_deadline());
}

Result<std::vector<cluster::ServerRecord>> ClusterClient::list_servers() const {
  return get_registry().list_servers(make_deadline());
}

Result<std::string> ClusterClient::choose_server(
    const std::string& requested_server, const std::set<std::string>& excluded_servers) const {
  if (!requested_server.empty()) {
    return requested_server;
  }
  TDB_ASSIGN(auto servers, list_servers());
  cluster::remove_unconfirmed_disks(servers, runtime_.get_wall_time());
  std::erase_if(
      servers, [&](const auto& server) { return excluded_servers.contains(server.identity.name); });
  // A wrong clock makes running servers' registrations look old, so the second pass ignores age.
  for (const WallTime now : {runtime_.get_wall_time(), WallTime()}) {
    // A registration outlives its server by some seconds, so each draw is checked.
    while (const auto name = cluster::choose_server(servers, now, runtime_.generate_random())) {
      TDB_ASSIGN(AdminClient client, make_client(*name));
      if (client.is_ready()) {
        return *name;
      }
      std::erase_if(servers, [&](const auto& server) { return server.identity.name == *name; });
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "no server accepts accounts: each is down, draining or short of disk space, or "
                    "has a new disk that `tenantdb drain SERVER --cancel` must confirm");
}

// A server that has started since an election of etcd refuses while another one is silent. One that
// ran through the election does not.
Result<std::string> ClusterClient::create_account(const std::string& name,
                                                  const std::string& password,
                                                  const std::string& requested_server) const {
  constexpr std::size_t kMaxAttemptCount = 5;  // A refusal can take 2 s.
  std::set<std::string> refusing_servers;
  TDB_ASSIGN(std::string server, choose_server(requested_server));
  while (true) {
    const Result<json::object> result =
        call_server(server, {"account/create", {{"account", name}, {"password", password}}});
    if (result.ok()) {
      return server;
    }
    refusing_servers.insert(server);
    if (!requested_server.empty() || !result.has_error(ErrorCode::kFailedPrecondition) ||
        refusing_servers.size() == kMaxAttemptCount) {
      return result.error();
    }
    const Result<std::string> next_server = choose_server("", refusing_servers);
    if (!next_server.ok()) {
      return result.error();
    }
    server = *next_server;
  }
}

AdminClient ClusterClient::make_client(const std::string& server_name,
                                       const std::string& admin_address) const {
  return {runtime_, access_->get_tls_network(), server_name, admin_address};
}

Result<AdminClient> ClusterClient::make_client(const std::string& server_name) const {
  TDB_ASSIGN(const cluster::ServerRecord server, get_server(server_name));
  return make_client(server_name, server.identity.admin_address);
}

Result<json::object> ClusterClient::call_server(const std::string& server_name,
                                                const AdminRequest& request) const {
  TDB_ASSIGN(AdminClient client, make_client(server_name));
  return client.call(request);
}

Result<OwnerResponse> ClusterClient::call_owner(const std::string& account_name,
                                                AdminRequest request,
                                                std::optional<AccountId> id) const {
  request.parameters.emplace("account", account_name);
  if (id) {
    request.parameters.emplace("account_id", to_number(*id));
  }
  const TimePoint deadline = runtime_.now() + kOwnerTimeout;
  while (true) {
    std::optional<cluster::AccountRecord> renamed;
    if (id) {
      TDB_ASSIGN(renamed, get_registry().find_renamed_account(*id, make_deadline()));
    }
    TDB_ASSIGN(cluster::AccountRecord record, get_account(renamed ? renamed->name : account_name));
    Result<json::object> body = call_server(record.owner.server, request);
    if (body) {
      return OwnerResponse{std::move(record), std::move(*body)};
    }
    if (!is_transient(body.error()) || runtime_.now() >= deadline) {
      return body.error();
    }
    report_demand(record, body);
    runtime_.sleep_for(kRetryInterval);
  }
}

void ClusterClient::report_demand(const cluster::AccountRecord& record,
                                  const Result<json::object>& owner_result) const {
  const bool has_owner_answered = owner_result || owner_result.has_error(ErrorCode::kNotOwner);
  const auto members = cluster::list_full_members(record);
  run_in_parallel(runtime_, members.size(), kMaxParallelCalls, [&](std::size_t index) {
    const std::string& server = members[index].server;
    if (server != record.owner.server || has_owner_answered) {
      std::string output;
      std::ignore =
          call_server(server, {.operation = "account/record",
                               .parameters = {{"account", record.name}, {"reports_demand", true}},
                               .on_output = append_output(output)});
    }
  });
}

std::vector<Result<json::object>> ClusterClient::call_servers(
    const std::vector<cluster::ServerRecord>& servers, const AdminRequest& request) const {
  std::vector<Result<json::object>> results(servers.size(), json::object());
  run_in_parallel(runtime_, servers.size(), kMaxParallelCalls, [&](std::size_t index) {
    const cluster::ServerIdentity& identity = servers[index].identity;
    results[index] = make_client(identity.name, identity.admin_address).call(request);
  });
  return results;
}

// With a large fleet, the command's own TLS handshakes and parsing can use up a call's timeout. A
// server therefore counts as silent only after a call that few others have competed with.
std::vector<Result<json::object>> ClusterClient::query_servers(
    const std::vector<cluster::ServerRecord>& servers, const AdminRequest& request) const {
  auto results = call_servers(servers, request);
  if (servers.size() > kMaxRepeatedCalls) {
    run_in_parallel(runtime_, servers.size(), kMaxRepeatedCalls, [&](std::size_t index) {
      if (!results[index]) {
        results[index] = std::move(call_servers({servers[index]}, request).front());
      }
    });
  }
  return results;
}

}  // namespace tenantdb::cli
