#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "net/socket_address.h"

namespace tenantdb::net {

// Resolves the addresses of outgoing connections. One silent name server delays a lookup beyond the
// timeout of a connection, so lookups run in the background and the last result stands in for a
// slow or failed one. Thread-safe.
class HostCache {
 public:
  explicit HostCache(Runtime& runtime) : runtime_(runtime), lookups_(runtime) {}

  // Returns at least one address, the preferred one first.
  Result<std::vector<SocketAddress>> resolve_address(const std::string& address,
                                                     TimePoint deadline);
  void prefer_candidate(const std::string& address, const SocketAddress& candidate);

 private:
  struct Entry {
    std::vector<SocketAddress> candidates;
    std::string preferred_candidate;
    std::optional<Error> error;            // Of the last lookup.
    std::optional<TimePoint> lookup_time;  // When the running lookup began.
  };

  void run_lookup(const std::string& address);

  Runtime& runtime_;
  Mutex mutex_;
  ConditionVariable lookup_ended_;
  std::map<std::string, Entry> entries_ TDB_GUARDED_BY(mutex_);  // Entries are never removed.
  TaskGroup lookups_;
};

}  // namespace tenantdb::net
