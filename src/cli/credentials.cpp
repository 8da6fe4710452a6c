#include "cli/credentials.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/file_system.h"
#include "cluster/directory/records.h"

namespace tenantdb::cli {
namespace {

Result<void> check_absent(const std::string& directory, const std::string& name) {
  const std::string path = get_certificate_path(directory, name);
  if (get_posix_file_system().get_status(path)) {
    return make_error(ErrorCode::kAlreadyExists, "certificate exists: path={}", path);
  }
  return {};
}

// The certificate comes last, so that its presence implies the key's.
Result<void> store_credentials(const std::string& directory, const std::string& name,
                               const net::Credentials& credentials) {
  FileSystem& file_system = get_posix_file_system();
  const mode_t previous_mask = umask(S_IRWXG | S_IRWXO);
  const Result<void> key_result =
      replace_file(file_system, get_private_key_path(directory, name), credentials.private_key);
  umask(previous_mask);
  TDB_TRY(key_result);
  return replace_file(file_system, get_certificate_path(directory, name), credentials.certificate);
}

Result<net::Credentials> read_authority(const std::string& directory) {
  FileSystem& file_system = get_posix_file_system();
  net::Credentials authority;
  TDB_ASSIGN(authority.certificate,
             read_file(file_system, get_certificate_path(directory, kAuthorityName)));
  TDB_ASSIGN(authority.private_key,
             read_file(file_system, get_private_key_path(directory, kAuthorityName)));
  return authority;
}

}  // namespace

std::string get_certificate_path(const std::string& directory, const std::string& name) {
  return fmt::format("{}/{}.pem", directory, name);
}

std::string get_private_key_path(const std::string& directory, const std::string& name) {
  return fmt::format("{}/{}.key", directory, name);
}

std::string get_revocation_list_path(const std::string& directory) {
  return get_certificate_path(directory, "revoked");
}

std::string get_setup_token_path(const std::string& directory) {
  return directory + "/new_cluster";
}

Result<void> write_authority(const std::string& directory, std::chrono::days validity) {
  TDB_TRY(check_absent(directory, kAuthorityName));
  TDB_ASSIGN(const auto authority, net::create_authority(validity));
  TDB_ASSIGN(const std::string list, net::extend_revocation_list(authority, "", ""));
  TDB_TRY(create_directories(get_posix_file_system(), directory));
  TDB_TRY(replace_file(get_posix_file_system(), get_revocation_list_path(directory), list));
  TDB_TRY(replace_file(get_posix_file_system(), get_setup_token_path(directory),
                       "The first command that reaches the cluster initializes its directory, and "
                       "deletes this file. Do not copy it.\n"));
  return store_credentials(directory, kAuthorityName, authority);
}

Result<void> write_certificate(const std::string& directory,
                               const net::CertificateRequest& request) {
  TDB_TRY(cluster::validate_name("name", request.holder_name));
  TDB_TRY(check_absent(directory, request.holder_name));
  TDB_ASSIGN(const net::Credentials authority, read_authority(directory));
  TDB_ASSIGN(const auto credentials, net::issue_certificate(authority, request));
  return store_credentials(directory, request.holder_name, credentials);
}

Result<void> revoke_certificate(const std::string& directory, const std::string& name) {
  TDB_TRY(cluster::validate_name("name", name));
  FileSystem& file_system = get_posix_file_system();
  const std::string list_path = get_revocation_list_path(directory);
  TDB_ASSIGN(const net::Credentials authority, read_authority(directory));
  TDB_ASSIGN(const std::string previous_list, read_file(file_system, list_path));
  TDB_ASSIGN(const std::string certificate,
             read_file(file_system, get_certificate_path(directory, name)));
  if (certificate.empty() || name == kAuthorityName) {
    return make_error(ErrorCode::kInvalidArgument, "not a holder's certificate: name={}", name);
  }
  TDB_ASSIGN(const auto list, net::extend_revocation_list(authority, previous_list, certificate));
  TDB_TRY(replace_file(file_system, list_path, list));
  return file_system.get_status(get_merged_list_path(directory)).ok() ? write_merged_list(directory)
                                                                      : Result<void>();
}

std::string get_merged_list_path(const std::string& directory) {
  return directory + "/revoked.etcd";
}

Result<void> write_merged_list(const std::string& directory) {
  FileSystem& file_system = get_posix_file_system();
  TDB_ASSIGN(const std::string lists, read_file(file_system, get_revocation_list_path(directory)));
  TDB_ASSIGN(const std::string list, net::merge_revocation_lists(lists));
  // The commands that start etcd members may run at the same time.
  const std::string path = get_merged_list_path(directory);
  const std::string temporary_path = fmt::format("{}.{}", path, getpid());
  TDB_TRY(replace_file(file_system, temporary_path, list));
  return file_system.rename_path(temporary_path, path);
}

}  // namespace tenantdb::cli
