#pragma once

#include <list>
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

// The serving end of RouteWatcher: tells the routers that use this server's accounts where they go.
// Thread-safe. No call suspends.
class RoutePublisher {
 public:
  // Registers the RPC handlers.
  RoutePublisher(Runtime& runtime, net::RpcNode& rpc, RouteTable& routes,
                 std::function<Result<void>()> verify_directory);

  // Makes all routers, this server's included, connect to the destination of `record.move`.
  void announce_move(const AccountRecord& record);
  // Call it when the account's owner, standby or destination has changed.
  void publish_owner(const AccountRecord& record);
  // Call it when a directory request has failed. Watchers then poll the directory for a while.
  void report_isolation();

  void stop();

 private:
  Result<void> serve_watcher(net::RpcStream& stream);
  Result<void> answer_query(net::RpcStream& stream) const;
  wire::RouteEvent make_event(const AccountRecord& record) const;
  void broadcast_event(const AccountRecord& record, bool is_announcement);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  RouteTable& routes_;
  const std::function<Result<void>()> verify_directory_;  // See Membership.
  SpinLock lock_;
  ConditionVariable changed_;
  // The unsent events of each watcher.
  std::list<std::vector<std::string>> queues_ TDB_GUARDED_BY(lock_);
  TimePoint isolated_until_ TDB_GUARDED_BY(lock_) = TimePoint::min();
  bool is_stopped_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::cluster
