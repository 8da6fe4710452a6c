#include "cli/local/layout.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/file_system.h"
#include "cli/cluster_client.h"
#include "cli/credentials.h"
#include "server/configuration.h"

namespace tenantdb::cli {
namespace {

constexpr std::uint64_t kMinPortBlockSize = 20;
constexpr std::uint64_t kMaxPort = 65535;
constexpr const char* kHost = "127.0.0.1";
constexpr const char* kLayoutFileName = "/local.toml";
constexpr const char* kCertificateDirectoryName = "certificates";
constexpr const char* kOperatorName = "operator";
constexpr const char* kDefaultArchiveAssignment = "archive.url=file:../archive";

// Each kind of port has a block of `port_block_size`. The fourth block is left to the user.
enum PortBlock : std::uint64_t { kSql = 0, kRpc = 1, kAdmin = 2, kShared = 4, kPortBlockCount = 5 };
enum SharedOffset : std::uint64_t {
  kEtcdClient = 0,
  kEtcdPeer = kEtcdClient + kMaxEtcdMemberCount,
  kGatewaySql = kEtcdPeer + kMaxEtcdMemberCount,
  kGatewayAdmin = kGatewaySql + kMaxGatewayCount,
};

server::Settings bind_parameters(auto& parameters) {
  server::Settings settings;
  settings.add_integer("servers", parameters.server_count, 1, kMaxPort, "");
  settings.add_integer("base_port", parameters.base_port, 1, kMaxPort, "");
  settings.add_integer("etcd_members", parameters.etcd_member_count, 1, kMaxEtcdMemberCount, "");
  settings.add_integer("gateways", parameters.gateway_count, 0, kMaxGatewayCount, "");
  settings.add_integer("port_block_size", parameters.port_block_size, 1, kMaxPort, "");
  return settings;
}

net::PeerRole get_role(MemberKind kind) {
  if (kind == MemberKind::kEtcd) {
    return net::PeerRole::kEtcd;
  }
  return kind == MemberKind::kServer ? net::PeerRole::kServer : net::PeerRole::kGateway;
}

bool does_exist(const std::string& path) {
  return get_posix_file_system().get_status(path).ok();
}

Result<void> ignore_existing(const Result<void>& result) {
  return result.has_error(ErrorCode::kAlreadyExists) ? Result<void>() : result;
}

Result<void> write_settings(server::Settings& settings, const std::string& path,
                            const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    TDB_TRY(settings.apply_assignment(assignment));
  }
  return replace_file(get_posix_file_system(), path, settings.format_assigned_values());
}

Result<void> create_archive_directory(const std::string& configuration_path) {
  server::Configuration configuration;
  TDB_TRY(server::bind_settings(configuration).load_file(configuration_path));
  if (absl::string_view path = configuration.archive.store.url;
      absl::ConsumePrefix(&path, "file://")) {
    // The servers report an archive that they cannot use, and run without it.
    std::ignore = create_directories(get_posix_file_system(), std::string(path));
  }
  return {};
}

}  // namespace

Layout::Layout(const std::string& directory)
    : directory_((std::filesystem::absolute(directory) / "").lexically_normal().parent_path()) {}

Result<Layout> Layout::load(const std::string& directory) {
  Layout layout(directory);
  if (!does_exist(layout.directory_ + kLayoutFileName)) {
    return make_error(ErrorCode::kNotFound, "no local cluster: data_dir={}", layout.directory_);
  }
  TDB_TRY(bind_parameters(layout.parameters_).load_file(layout.directory_ + kLayoutFileName));
  return layout;
}

Result<Layout> Layout::prepare(const std::string& directory, const LayoutRequest& request) {
  Result<Layout> existing = load(directory);
  if (!existing && !existing.has_error(ErrorCode::kNotFound)) {
    return existing;
  }
  Layout layout = existing ? *existing : Layout(directory);
  TDB_TRY(layout.apply_request(request, existing.ok()));
  std::vector<std::string> assignments = request.assignments;
  if (!existing) {
    assignments.insert(assignments.begin(), kDefaultArchiveAssignment);
  }
  server::Configuration unused;
  for (const std::string& assignment : assignments) {
    TDB_TRY(server::bind_settings(unused).apply_assignment(assignment));
  }
  TDB_TRY(layout.write_files(assignments));
  if (!existing) {
    TDB_TRY(create_archive_directory(layout.directory_ + "/s0/tenantdb.toml"));
  }
  return layout;
}

Result<void> Layout::apply_request(const LayoutRequest& request, bool exists) {
  const Parameters previous = parameters_;
  parameters_.server_count = request.server_count.value_or(previous.server_count);
  parameters_.base_port = request.base_port.value_or(previous.base_port);
  parameters_.etcd_member_count = request.etcd_member_count.value_or(previous.etcd_member_count);
  parameters_.gateway_count = request.gateway_count.value_or(previous.gateway_count);
  if (!exists) {
    parameters_.port_block_size = std::max(kMinPortBlockSize, parameters_.server_count);
  } else if (parameters_.base_port != previous.base_port ||
             parameters_.etcd_member_count != previous.etcd_member_count ||
             parameters_.gateway_count < previous.gateway_count ||
             parameters_.server_count < previous.server_count ||
             parameters_.server_count > previous.port_block_size) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the cluster in {} needs --base-port {}, --etcd-members {}, --servers from {} "
        "to {}, and --gateways of at least {}",
        directory_, previous.base_port, previous.etcd_member_count, previous.server_count,
        previous.port_block_size, previous.gateway_count);
  }
  const std::uint64_t port_count = kPortBlockCount * parameters_.port_block_size;
  if (parameters_.base_port + port_count - 1 > kMaxPort) {
    return make_error(ErrorCode::kInvalidArgument, "--base-port {} leaves no room for {} ports",
                      parameters_.base_port, port_count);
  }
  return {};
}

Result<void> Layout::write_files(const std::vector<std::string>& assignments) {
  umask(S_IRWXG | S_IRWXO);
  const std::string certificates = fmt::format("{}/{}", directory_, kCertificateDirectoryName);
  TDB_TRY(ignore_existing(write_authority(certificates, net::CertificateRequest().validity)));
  TDB_TRY(
      ignore_existing(write_certificate(certificates, {kOperatorName, net::PeerRole::kOperator})));
  for (const Member& member : list_members()) {
    TDB_TRY(create_directories(get_posix_file_system(), member.directory));
    if (member.kind == MemberKind::kGateway && does_exist(member.get_configuration_path())) {
      TDB_TRY(migrate_gateway(member, certificates));
    }
    TDB_TRY(ignore_existing(write_certificate(
        certificates, {member.name, get_role(member.kind), {kHost, "localhost"}})));
    if (member.kind != MemberKind::kEtcd) {
      TDB_TRY(write_configuration(member, assignments));
    }
  }
  if (const auto path = fmt::format("{}/{}", directory_, kClusterFileName); !does_exist(path)) {
    server::AccessOptions options;
    server::Settings settings;
    server::bind_access_settings(settings, options);
    TDB_TRY(write_settings(settings, path,
                           make_access_assignments(kCertificateDirectoryName, kOperatorName)));
  }
  return replace_file(get_posix_file_system(), directory_ + kLayoutFileName,
                      bind_parameters(parameters_).format_current_values());
}

// A gateway of an earlier release lacks `directory.servers`, and has a certificate that etcd
// accepts.
Result<void> Layout::migrate_gateway(const Member& member,
                                     const std::string& certificate_directory) const {
  server::Configuration configuration;
  server::Settings settings = server::bind_settings(configuration);
  TDB_TRY(settings.load_file(member.get_configuration_path()));
  if (!configuration.access.directory_servers.empty()) {
    return {};
  }
  if (const auto path = get_certificate_path(certificate_directory, member.name);
      does_exist(path)) {
    TDB_TRY(revoke_certificate(certificate_directory, member.name));
    TDB_TRY(remove_tree(get_posix_file_system(),
                        get_private_key_path(certificate_directory, member.name)));
    TDB_TRY(remove_tree(get_posix_file_system(), path));
  }
  return write_settings(settings, member.get_configuration_path(),
                        {make_directory_servers_assignment()});
}

std::string Layout::make_directory_servers_assignment() const {
  constexpr std::uint64_t kMaxAddressCount = 5;
  std::vector<std::string> addresses;
  for (std::uint64_t index = 0; index < std::min(parameters_.server_count, kMaxAddressCount);
       ++index) {
    addresses.push_back(get_address(kRpc, index));
  }
  return fmt::format("directory.servers=['{}']", fmt::join(addresses, "','"));
}

// A new member starts from the first server's file, so that it shares the cluster's settings.
Result<void> Layout::write_configuration(const Member& member,
                                         const std::vector<std::string>& assignments) const {
  server::Configuration configuration;
  server::Settings settings = server::bind_settings(configuration);
  const std::string path = member.get_configuration_path();
  if (does_exist(path)) {
    if (assignments.empty()) {
      return {};
    }
    TDB_TRY(settings.load_file(path));
    return write_settings(settings, path, assignments);
  }
  std::vector<std::string> all_assignments = make_initial_assignments(member);
  all_assignments.insert(all_assignments.end(), assignments.begin(), assignments.end());
  if (const std::string first_path = directory_ + "/s0/tenantdb.toml"; does_exist(first_path)) {
    TDB_TRY(settings.load_file(first_path));
    for (const char* name : {"data_directory", "sql.advertise", "sql.socket", "rpc.listen",
                             "rpc.advertise", "admin.advertise", "metrics.listen"}) {
      settings.forget_assignment(name);
    }
  }
  return write_settings(settings, path, all_assignments);
}

std::vector<std::string> Layout::make_initial_assignments(const Member& member) const {
  std::vector<std::string> assignments =
      make_access_assignments(fmt::format("../{}", kCertificateDirectoryName), member.name);
  assignments.push_back("name=" + member.name);
  if (member.kind == MemberKind::kServer) {
    assignments.emplace_back("data_directory=data");
    assignments.push_back("sql.listen=" + get_address(kSql, member.index));
    assignments.push_back("rpc.listen=" + get_address(kRpc, member.index));
    assignments.push_back("admin.listen=" + get_address(kAdmin, member.index));
  } else {
    assignments.push_back(make_directory_servers_assignment());
    assignments.push_back("sql.listen=" + get_address(kShared, kGatewaySql + member.index));
    assignments.push_back("admin.listen=" + get_address(kShared, kGatewayAdmin + member.index));
  }
  return assignments;
}

std::vector<std::string> Layout::make_access_assignments(const std::string& certificate_directory,
                                                         const std::string& holder) const {
  std::vector<std::string> endpoints;
  for (std::uint64_t index = 0; index < parameters_.etcd_member_count; ++index) {
    endpoints.push_back(get_etcd_client_address(index));
  }
  return {fmt::format("directory.endpoints=['{}']", fmt::join(endpoints, "','")),
          "tls.authority=" + get_certificate_path(certificate_directory, kAuthorityName),
          "tls.certificate=" + get_certificate_path(certificate_directory, holder),
          "tls.private_key=" + get_private_key_path(certificate_directory, holder),
          "tls.revocation_list=" + get_revocation_list_path(certificate_directory)};
}

std::vector<Member> Layout::list_members() const {
  std::vector<Member> members;
  const auto add_members = [&](MemberKind kind, const char* prefix, std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      const std::string name = fmt::format("{}{}", prefix, index);
      members.push_back({kind, index, name, fmt::format("{}/{}", directory_, name)});
    }
  };
  add_members(MemberKind::kEtcd, "etcd", parameters_.etcd_member_count);
  add_members(MemberKind::kServer, "s", parameters_.server_count);
  add_members(MemberKind::kGateway, "g", parameters_.gateway_count);
  return members;
}

std::vector<std::string> Layout::make_command(const Member& member) const {
  if (member.kind == MemberKind::kEtcd) {
    return make_etcd_command(member);
  }
  return {std::filesystem::read_symlink("/proc/self/exe"),
          member.kind == MemberKind::kServer ? "server" : "gateway", "--config",
          member.get_configuration_path()};
}

// docs/deployment.md explains the timing, compaction and quota options.
std::vector<std::string> Layout::make_etcd_command(const Member& member) const {
  const auto get_peer_url = [this](std::uint64_t index) {
    return "https://" + get_address(kShared, kEtcdPeer + index);
  };
  std::vector<std::string> peers;
  for (std::uint64_t index = 0; index < parameters_.etcd_member_count; ++index) {
    peers.push_back(fmt::format("etcd{}={}", index, get_peer_url(index)));
  }
  const std::string client_url = "https://" + get_etcd_client_address(member.index);
  std::vector<std::string> command = {"etcd",
                                      "--name=" + member.name,
                                      "--data-dir=" + member.directory + "/data",
                                      "--listen-client-urls=" + client_url,
                                      "--advertise-client-urls=" + client_url,
                                      "--listen-peer-urls=" + get_peer_url(member.index),
                                      "--initial-advertise-peer-urls=" + get_peer_url(member.index),
                                      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                                      "--heartbeat-interval=30",
                                      "--election-timeout=300",
                                      "--pre-vote",
                                      "--enable-grpc-gateway=false",
                                      "--auto-compaction-mode=periodic",
                                      "--auto-compaction-retention=5m",
                                      "--quota-backend-bytes=8589934592",
                                      "--snapshot-count=10000",
                                      "--logger=zap",
                                      "--log-level=warn"};
  const std::string certificates = fmt::format("{}/{}", directory_, kCertificateDirectoryName);
  for (const std::string prefix : {"--", "--peer-"}) {
    command.push_back(prefix + "client-cert-auth");
    command.push_back(prefix +
                      "trusted-ca-file=" + get_certificate_path(certificates, kAuthorityName));
    command.push_back(prefix + "cert-file=" + get_certificate_path(certificates, member.name));
    command.push_back(prefix + "key-file=" + get_private_key_path(certificates, member.name));
  }
  command.push_back(fmt::format("--peer-cert-allowed-cn={}", get_role_name(net::PeerRole::kEtcd)));
  command.push_back("--client-crl-file=" + get_merged_list_path(certificates));
  command.push_back("--peer-crl-file=" + get_merged_list_path(certificates));
  return command;
}

Result<void> Layout::write_revocation_list() const {
  return write_merged_list(fmt::format("{}/{}", directory_, kCertificateDirectoryName));
}

std::string Layout::get_etcd_client_address(std::uint64_t index) const {
  return get_address(kShared, kEtcdClient + index);
}

std::string Layout::get_address(std::uint64_t block, std::uint64_t offset) const {
  return fmt::format("{}:{}", kHost,
                     parameters_.base_port + block * parameters_.port_block_size + offset);
}

}  // namespace tenantdb::cli
