#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/routing/route_entry.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

namespace wire {
class RouteEvent;
}

void remember_addresses(RoutingContext& context, const wire::RouteEvent& event);

// Fetches records in the background and shows them to their entries, so that a silent source delays
// no session. Each source has one request at a time, for all entries that are waiting for it.
// Thread-safe. Only resolve_address() and stop() suspend.
class RouteLookup {
 public:
  RouteLookup(RoutingContext& context, net::RpcNode& rpc)
      : context_(context), rpc_(rpc), tasks_(context.runtime) {}

  // A server knows of a hand-over before the directory does.
  void ask_server(const std::string& server, const std::shared_ptr<RouteEntry>& entry,
                  const std::string& relay = {});
  // Asks `owner` through each of the entry's other servers, and through its ring successors if
  // one of those fails or none is a standby. One that delivers becomes its relay.
  void find_relay(const std::string& owner, const std::shared_ptr<RouteEntry>& entry);
  // Reads the account's record and its owner's address.
  void read_directory(const std::shared_ptr<RouteEntry>& entry);
  // As in AddressBook, but the read continues after `deadline`, and later calls share it.
  Result<std::string> resolve_address(const std::string& server, TimePoint deadline);
  void stop();

 private:
  struct Source {
    std::string server;  // Empty for the directory.
    std::string relay;

    auto operator<=>(const Source&) const = default;
  };
  using Entries = std::map<AccountId, std::shared_ptr<RouteEntry>>;

  struct Successors {
    std::vector<std::string> servers;
    TimePoint expiry_time = TimePoint::min();
  };

  struct AddressRead {
    std::optional<Result<std::string>> result;  // Valid once `done` is set.
    Event done;
  };

  // Returns the running read of the address of `server`, or nullptr after stop().
  std::shared_ptr<AddressRead> start_address_read(const std::string& server);
  void queue_lookup(const Source& source, const std::shared_ptr<RouteEntry>& entry);
  // Returns no entries, and removes the queue, if it is empty.
  Entries take_batch(const Source& source);
  Result<void> query_server(const Source& source, const Entries& entries);
  Result<void> ask_through_successors(const std::string& owner, const Entries& entries);
  Result<void> query_directory(const Entries& entries);

  RoutingContext& context_;
  net::RpcNode& rpc_;
  ThreadMutex mutex_;
  std::map<Source, Entries> queues_ TDB_GUARDED_BY(mutex_);              // Each has a task.
  std::map<std::string, Successors> successors_ TDB_GUARDED_BY(mutex_);  // By owner.
  std::map<std::string, std::shared_ptr<AddressRead>> address_reads_ TDB_GUARDED_BY(mutex_);
  bool is_stopped_ TDB_GUARDED_BY(mutex_) = false;
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster
