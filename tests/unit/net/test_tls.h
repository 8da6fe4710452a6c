#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <memory>

#include "base/file_system.h"
#include "net/certificates.h"
#include "net/tls.h"

namespace tenantdb::net {

// Returns a context with a new authority, and a certificate for 127.0.0.1 that it issued.
inline std::shared_ptr<TlsContext> create_tls_context() {
  std::string directory = testing::TempDir() + "tls-XXXXXX";
  EXPECT_NE(mkdtemp(directory.data()), nullptr);
  const TlsFiles files{directory + "/authority", directory + "/certificate", directory + "/key"};
  const Credentials authority = create_authority({.common_name = "authority"}).value();
  const Credentials member =
      issue_certificate(authority, {.common_name = "member", .hosts = {"127.0.0.1"}}).value();
  FileSystem& file_system = get_posix_file_system();
  replace_file(file_system, files.authority, authority.certificate).value();
  replace_file(file_system, files.certificate, member.certificate).value();
  replace_file(file_system, files.private_key, member.private_key).value();
  auto context = TlsContext::load(files).value();
  remove_tree(file_system, directory).value();
  return context;
}

}  // namespace tenantdb::net
