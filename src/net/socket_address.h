#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace tenantdb::net {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int get_family() const { return storage.ss_family; }
  // Requires: the family is AF_UNIX.
  const char* get_unix_path() const;
  std::string to_string() const;
};

// False for a numeric, Unix or malformed address.
bool has_host_name(const std::string& address);
// Returns at least one address. A host name is looked up off the event loop.
Result<std::vector<SocketAddress>> resolve_address(Runtime& runtime, const std::string& address);

}  // namespace tenantdb::net
