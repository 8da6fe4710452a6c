#pragma once

#include <memory>

#include "base/file_system.h"
#include "net/certificates.h"
#include "net/tls.h"
#include "support/temporary_directory.h"

namespace tenantdb::net {

inline Credentials create_test_authority() {
  return create_authority(std::chrono::days(1)).value();
}

// Returns a context that trusts `authority`, with a certificate that it issued.
inline std::shared_ptr<TlsContext> create_tls_context(const Credentials& authority,
                                                      PeerRole role = PeerRole::kServer) {
  const TemporaryDirectory directory;
  const std::string& path = directory.get_path();
  const TlsFiles files{path + "/authority", path + "/certificate", path + "/key"};
  const Credentials member = issue_certificate(authority, {"member", role}).value();
  FileSystem& file_system = get_posix_file_system();
  replace_file(file_system, files.authority, authority.certificate).value();
  replace_file(file_system, files.certificate, member.certificate).value();
  replace_file(file_system, files.private_key, member.private_key).value();
  return TlsContext::load(files).value();
}

}  // namespace tenantdb::net
