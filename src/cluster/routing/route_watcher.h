#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/routing/route_entry.h"
#include "cluster/routing/route_lookup.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

// Keeps the routes in use current, with one stream to each server that owns one of their accounts
// or may come to own it. Those servers push every change. While an owner is silent, the watcher
// looks for a relay to it, and reads the directory in case no push can arrive. Thread-safe.
class RouteWatcher {
 public:
  RouteWatcher(RoutingContext& context, net::RpcNode& rpc, RouteLookup& lookup)
      : context_(context), rpc_(rpc), lookup_(lookup), tasks_(context.runtime) {}

  // Call it again when `server` becomes the owner. Never suspends.
  void watch_server(const std::string& server, const std::shared_ptr<RouteEntry>& entry);
  void stop();

 private:
  enum class Contact : std::uint8_t {
    kHealthy,
    kIsolated,  // The server answers, but cannot reach the directory.
    kSilent,
  };

  struct Watch {
    std::map<AccountId, std::weak_ptr<RouteEntry>> entries;
    Contact contact = Contact::kHealthy;
  };

  void run_watch(const std::string& server);
  Contact receive_event(const std::string& server, std::shared_ptr<net::RpcStream>& stream,
                        Duration timeout);
  // Returns the event's record if this router uses that account.
  std::optional<AccountRecord> apply_event(const std::string& server,
                                           const wire::RouteEvent& event);
  void answer_announcement(std::shared_ptr<net::RpcStream> stream, std::uint64_t announcement_id,
                           const std::optional<AccountRecord>& record);
  // Requests the lookups that make up for the events which `server` cannot have delivered.
  void handle_contact(const std::string& server, Contact contact, bool reads_directory);
  std::vector<std::shared_ptr<RouteEntry>> list_entries(const std::string& server);
  // Returns false, and ends the watch, if no entry remains.
  bool remove_unused_entries(const std::string& server);

  RoutingContext& context_;
  net::RpcNode& rpc_;
  RouteLookup& lookup_;
  Event stopped_;
  ThreadMutex mutex_;
  std::map<std::string, Watch> watches_ TDB_GUARDED_BY(mutex_);  // By server. Each has a task.
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster
