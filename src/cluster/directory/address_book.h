#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/result.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {

// Caches servers' peer addresses. Thread-safe.
class AddressBook {
 public:
  explicit AddressBook(Directory& directory) : registry_(directory) {}

  // Never suspends.
  std::optional<std::string> find_address(const std::string& server) const;
  bool has_address(const std::string& address) const;
  void remember_address(const std::string& server, const std::string& address);
  // Reads the directory unless the address is cached.
  Result<std::string> resolve_address(const std::string& server, TimePoint deadline);
  // Reads the directory. After an error the cached address stays in use.
  Result<std::string> refresh_address(const std::string& server, TimePoint deadline);

 private:
  const Registry registry_;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> addresses_;
};

}  // namespace tenantdb::cluster
