#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/routing/route_entry.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

namespace wire {
class RouteEvent;
}

// Keeps the routes in use current, with one stream to each of their owners. An owner pushes its
// moves; while it is silent, the watcher polls the directory for a failover. Thread-safe.
class OwnerWatcher {
 public:
  OwnerWatcher(RoutingContext& context, net::RpcNode& rpc)
      : context_(context), rpc_(rpc), tasks_(context.runtime) {}

  // Never suspends.
  void watch_owner(const std::string& server, std::shared_ptr<RouteEntry> entry);
  void stop();

 private:
  using Entries = std::map<AccountId, std::shared_ptr<RouteEntry>>;

  void run_watch(const std::string& server);
  // Returns whether the server answered in time and can write to the directory.
  bool receive_event(const std::string& server, std::unique_ptr<net::RpcStream>& stream,
                     Duration timeout);
  void apply_event(const std::string& server, const wire::RouteEvent& event);
  void poll_directory(const std::string& server);
  // Returns false, and ends the watch, if no entry remains.
  bool remove_unused_entries(const std::string& server);

  RoutingContext& context_;
  net::RpcNode& rpc_;
  Event stopped_;
  std::mutex mutex_;
  std::map<std::string, Entries> entries_by_server_;  // Guarded by `mutex_`. One task for each.
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster
