#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb::net {

// Finds the names of clients' addresses. Few lookups run at once, so that a silent name server
// occupies few threads. Thread-safe.
class HostNameCache {
 public:
  explicit HostNameCache(Runtime& runtime) : runtime_(runtime) {}

  // Returns the name of the IP `address` in lower case, if that name resolves to `address` again.
  // Otherwise the result is empty. Suspends.
  std::string find_host_name(const std::string& address);

 private:
  static constexpr std::size_t kMaxLookupCount = 4;

  struct Entry {
    std::string name;
    TimePoint expiry_time;
  };

  Entry get_entry(const std::string& address);

  Runtime& runtime_;
  Semaphore lookup_permits_{kMaxLookupCount};
  Mutex mutex_;
  absl::flat_hash_map<std::string, Entry> entries_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::net
