#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/result.h"

// Creates the P-256 keys and X.509 certificates of a cluster's private certificate authority.
namespace tenantdb::net {

// PEM text.
struct Credentials {
  std::string certificate;
  std::string private_key;
};

struct CertificateRequest {
  std::string common_name;
  // DNS names and IP addresses under which the holder accepts connections.
  std::vector<std::string> hosts;
  std::chrono::days validity{3650};
};

Result<Credentials> create_authority(const CertificateRequest& request);
// The certificate is valid for both ends of a connection, because servers and etcd members also
// connect to their peers.
Result<Credentials> issue_certificate(const Credentials& authority,
                                      const CertificateRequest& request);

}  // namespace tenantdb::net
