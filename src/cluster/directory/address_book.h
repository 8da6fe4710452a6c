#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/sync.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {

// Caches the peer address and the incarnation of the latest process that is known under each
// server's name. Thread-safe.
class AddressBook {
 public:
  using Reader = absl::FunctionRef<Result<std::vector<DirectoryEntry>>(std::vector<std::string>)>;

  explicit AddressBook(Directory& directory) : directory_(directory) {}

  // These never suspend.
  std::optional<std::string> find_address(const std::string& server) const;
  bool has_address(const std::string& address) const;
  // Whether resolve_verified_address() needs no read.
  bool is_verified(const std::string& server) const;
  // For an address from another process's cache, which never replaces a known one.
  void suggest_address(const std::string& server, const std::string& address);
  // For a process that presents itself as `server`. Fails if a later one is known.
  Result<void> admit_process(const std::string& server, const std::string& address,
                             Incarnation incarnation);

  // Reads the directory unless the address is cached.
  Result<std::string> resolve_address(const std::string& server, TimePoint deadline);
  // The same, but a suggested address does not count.
  Result<std::string> resolve_verified_address(const std::string& server, TimePoint deadline);
  // These read the directory. After an error the cached address stays in use.
  Result<std::string> refresh_address(const std::string& server, TimePoint deadline);
  Result<void> refresh_addresses(const std::vector<std::string>& servers, TimePoint deadline);
  // `read_keys` replaces Directory::get_entries(), and may add a few keys to each request.
  Result<void> refresh_addresses(const std::vector<std::string>& servers, Reader read_keys);

 private:
  struct Entry {
    std::string address;  // Empty if only the server's removal is known.
    Incarnation incarnation{};
    bool is_verified = false;
  };

  Result<std::string> read_address(const std::string& server, Priority priority,
                                   TimePoint deadline);
  // Returns the registered address.
  Result<std::string> apply_entries(const std::string& server, const DirectoryEntry& registration,
                                    const DirectoryEntry& holder);

  Directory& directory_;
  mutable ThreadMutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace tenantdb::cluster
