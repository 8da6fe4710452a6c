#pragma once

#include <list>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/records.h"
#include "cluster/routing/route_table.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

namespace wire {
class RouteEvent;
}

inline constexpr Duration kRouteHeartbeatInterval = 200ms;
// How long a move waits for routers to connect to its destination.
inline constexpr Duration kAnnouncementTimeout = 300ms;

// The serving end of RouteWatcher: tells the routers that use this server's accounts where they go.
// Thread-safe. Only announce_move() suspends.
class RoutePublisher {
 public:
  // Registers the RPC handlers.
  RoutePublisher(Runtime& runtime, net::RpcNode& rpc, RouteTable& routes);

  // Makes all routers, this server's included, connect to the destination of `record.move`.
  // Returns when they have, or after kAnnouncementTimeout.
  void announce_move(const AccountRecord& record);
  // Call it when the account's owner, standby or destination has changed.
  void publish_owner(const AccountRecord& record);
  // Call it when a directory request has failed. Watchers then poll the directory for a while.
  void report_isolation();

  void stop();

 private:
  struct Watcher {
    std::vector<std::string> unsent_events;
    std::set<std::uint64_t> unanswered_announcements;
  };

  Result<void> serve_watcher(net::RpcStream& stream);
  Result<void> send_events(net::RpcStream& stream, Watcher& watcher);
  void receive_replies(net::RpcStream& stream, Watcher& watcher);
  Result<void> answer_query(net::RpcStream& stream) const;
  wire::RouteEvent make_event(const AccountRecord& record) const;
  void broadcast_event(const AccountRecord& record, std::uint64_t announcement_id);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  RouteTable& routes_;
  SpinLock lock_;
  ConditionVariable changed_;
  ConditionVariable answered_;
  std::list<Watcher> watchers_ TDB_GUARDED_BY(lock_);
  std::atomic<std::uint64_t> announcement_count_ = 0;
  TimePoint isolated_until_ TDB_GUARDED_BY(lock_) = TimePoint::min();
  bool is_stopped_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::cluster
