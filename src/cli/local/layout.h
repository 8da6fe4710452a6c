#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenantdb::cli {

enum class MemberKind : std::uint8_t { kEtcd, kServer, kGateway };

// One process of a local cluster.
struct Member {
  MemberKind kind;
  std::uint64_t index = 0;
  std::string name;
  std::string directory;

  std::string get_configuration_path() const { return directory + "/tenantdb.toml"; }
};

inline constexpr std::uint64_t kMaxEtcdMemberCount = 5;
inline constexpr std::uint64_t kMaxGatewayCount = 5;

// What `cluster up` asks for. An absent value keeps an existing cluster's, or takes the default.
struct LayoutRequest {
  std::optional<std::uint64_t> server_count;
  std::optional<std::uint64_t> base_port;
  std::optional<std::uint64_t> etcd_member_count;
  std::optional<std::uint64_t> gateway_count;
  std::vector<std::string> assignments;  // NAME=VALUE, for every server and gateway.
};

// The files and ports of a local cluster. docs/cli.md has the table.
class Layout {
 public:
  static Result<Layout> load(const std::string& directory);
  // Creates what is missing: the directory, certificates and configuration files.
  static Result<Layout> prepare(const std::string& directory, const LayoutRequest& request);

  const std::string& get_directory() const { return directory_; }
  // The etcd members come first.
  std::vector<Member> list_members() const;
  std::vector<std::string> make_command(const Member& member) const;
  // Call it before an etcd member starts.
  Result<void> write_revocation_list() const;
  std::string get_etcd_client_address(std::uint64_t index) const;

 private:
  explicit Layout(const std::string& directory);

  Result<void> apply_request(const LayoutRequest& request, bool exists);
  Result<void> write_files(const std::vector<std::string>& assignments);
  Result<void> write_configuration(const Member& member,
                                   const std::vector<std::string>& assignments) const;
  Result<void> migrate_gateway(const Member& member,
                               const std::string& certificate_directory) const;
  std::string make_directory_servers_assignment() const;
  std::vector<std::string> make_initial_assignments(const Member& member) const;
  std::vector<std::string> make_access_assignments(const std::string& certificate_directory,
                                                   const std::string& holder) const;
  std::vector<std::string> make_etcd_command(const Member& member) const;
  std::string get_address(std::uint64_t block, std::uint64_t offset) const;

  struct Parameters {
    std::uint64_t server_count = 3;
    std::uint64_t base_port = 4000;
    std::uint64_t etcd_member_count = 1;
    std::uint64_t gateway_count = 0;
    std::uint64_t port_block_size = 0;  // Also the most servers.
  };

  std::string directory_;
  Parameters parameters_;
};

}  // namespace tenantdb::cli
