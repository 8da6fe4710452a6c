#pragma once

#include <string>

#include "net/certificates.h"

// A certificate directory holds NAME.pem and NAME.key for the authority and for each holder, and
// the authority's revocation list.
namespace tenantdb::cli {

inline constexpr const char* kAuthorityName = "authority";

std::string get_certificate_path(const std::string& directory, const std::string& name);
std::string get_private_key_path(const std::string& directory, const std::string& name);
std::string get_revocation_list_path(const std::string& directory);

// Both fail with kAlreadyExists instead of replacing a certificate. Only the files' owner can read
// the keys.
Result<void> write_authority(const std::string& directory, std::chrono::days validity);
Result<void> write_certificate(const std::string& directory,
                               const net::CertificateRequest& request);
Result<void> revoke_certificate(const std::string& directory, const std::string& name);

std::string get_merged_list_path(const std::string& directory);
// Writes that file, which revoke_certificate() then keeps current; see
// net::merge_revocation_lists().
Result<void> write_merged_list(const std::string& directory);

// The file beside a new authority which shows that no command has reached its cluster yet.
std::string get_setup_token_path(const std::string& directory);

}  // namespace tenantdb::cli
