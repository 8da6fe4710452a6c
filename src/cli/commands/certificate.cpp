#include "cli/commands/commands.h"
#include "cli/credentials.h"

namespace tenantdb::cli {
namespace {

constexpr std::uint64_t kMaxValidityDays = 36500;

struct CertificateOptions {
  std::string directory;
  std::string name = kAuthorityName;
  std::string role;
  std::vector<std::string> hosts;
  std::uint64_t validity_days = net::CertificateRequest().validity.count();
};

void print_paths(const Context& context, const CertificateOptions& options) {
  const std::string certificate = get_certificate_path(options.directory, options.name);
  const std::string private_key = get_private_key_path(options.directory, options.name);
  print_result(context, {{"certificate", certificate}, {"private_key", private_key}},
               fmt::format("Wrote {} and {}.", certificate, private_key));
}

Result<void> run_create_authority(Context& context, const CertificateOptions& options) {
  TDB_TRY(write_authority(options.directory, std::chrono::days(options.validity_days)));
  print_paths(context, options);
  return {};
}

Result<void> run_issue(Context& context, const CertificateOptions& options) {
  TDB_ASSIGN(const net::PeerRole role, net::parse_role(options.role));
  TDB_TRY(write_certificate(options.directory, {options.name, role, options.hosts,
                                                std::chrono::days(options.validity_days)}));
  print_paths(context, options);
  return {};
}

Result<void> run_revoke(Context& context, const CertificateOptions& options) {
  TDB_TRY(revoke_certificate(options.directory, options.name));
  const std::string path = get_revocation_list_path(options.directory);
  print_result(context, {{"revocation_list", path}},
               fmt::format("Wrote {}. Copy it to every server, gateway and etcd member.", path));
  return {};
}

Result<void> run_merge(Context& context, const CertificateOptions& options) {
  TDB_TRY(write_merged_list(options.directory));
  const std::string path = get_merged_list_path(options.directory);
  print_result(context, {{"revocation_list", path}},
               fmt::format("Wrote {}. Install it as revoked.pem of each etcd member.", path));
  return {};
}

void add_directory_option(Command& command, CertificateOptions& options) {
  command.add_parameter("--directory", options.directory, "The directory of the authority's files")
      .set_required();
}

void add_creation_options(Command& command, CertificateOptions& options) {
  add_directory_option(command, options);
  command.add_parameter("--days", options.validity_days, "How long the certificate is valid")
      .set_range(1, kMaxValidityDays);
}

}  // namespace

void add_certificate_commands(Command root) {
  Command group = root.add_subcommand("certificate", "Manage the credentials for mutual TLS");
  Command create = group.add_subcommand("create-authority", "Create a cluster's authority");
  add_creation_options(create, create.set_action(run_create_authority));

  Command issue = group.add_subcommand("issue", "Issue a certificate with one role");
  CertificateOptions& options = issue.set_action(run_issue);
  issue.add_parameter("NAME", options.name, "The holder; names the files").set_required();
  issue.add_parameter("--role", options.role, "server, gateway, operator, monitor or etcd")
      .set_required();
  issue.add_parameter("--host", options.hosts,
                      "A DNS name or IP address of the holder, which etcd and Prometheus check");
  add_creation_options(issue, options);

  Command revoke = group.add_subcommand("revoke", "Add a certificate to the revocation list");
  CertificateOptions& revoke_options = revoke.set_action(run_revoke);
  revoke.add_parameter("NAME", revoke_options.name, "The holder").set_required();
  add_directory_option(revoke, revoke_options);

  Command merge = group.add_subcommand(
      "merge-lists", "Merge the revocation lists of several authorities for etcd");
  add_directory_option(merge, merge.set_action(run_merge));
}

}  // namespace tenantdb::cli
