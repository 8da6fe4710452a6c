#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/peer_role.h"

// Creates the P-256 keys and X.509 certificates of a cluster's private certificate authority.
namespace tenantdb::net {

// PEM text.
struct Credentials {
  std::string certificate;
  std::string private_key;
};

struct CertificateRequest {
  std::string holder_name;
  PeerRole role = PeerRole::kNone;
  // DNS names and IP addresses under which the holder accepts connections.
  std::vector<std::string> hosts;
  std::chrono::days validity{3650};
};

Result<Credentials> create_authority(std::chrono::days validity);
// The certificate is valid for both ends of a connection, because servers and etcd members also
// connect to their peers.
Result<Credentials> issue_certificate(const Credentials& authority,
                                      const CertificateRequest& request);

// Returns the PEM text of a revocation list with the entries of `previous_list` and `certificate`.
// Either may be empty. The list expires with the authority.
Result<std::string> extend_revocation_list(const Credentials& authority,
                                           const std::string& previous_list,
                                           const std::string& certificate);

// Returns one list with the entries of all lists in `text`, signed by a temporary key. It is for
// etcd, which reads only the first list of a file and checks no signature.
Result<std::string> merge_revocation_lists(const std::string& text);

}  // namespace tenantdb::net
