#pragma once

#include <list>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/address_book.h"
#include "cluster/directory/records.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

inline constexpr Duration kRouteHeartbeatInterval = 200ms;

// The serving end of OwnerWatcher: tells the routers that use this server's accounts where they go.
// Thread-safe. Only serve_watcher() suspends.
class RoutePublisher {
 public:
  RoutePublisher(Runtime& runtime, net::RpcNode& rpc, AddressBook& addresses)
      : runtime_(runtime), rpc_(rpc), addresses_(addresses) {}

  // Makes all routers, this server's included, connect to the destination of `record.move`.
  void announce_move(const AccountRecord& record);
  // Call it when this server has stopped owning the account.
  void publish_owner(const AccountRecord& record);
  // Call it when a directory request has failed. Watchers then poll the directory for a while.
  void report_isolation();

  Result<void> serve_watcher(net::RpcStream& stream);
  void stop();

 private:
  void broadcast_event(const AccountRecord& record, const std::string& server,
                       bool is_announcement);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  AddressBook& addresses_;
  SpinLock lock_;  // Guards the members below.
  ConditionVariable changed_;
  std::list<std::vector<std::string>> queues_;  // The unsent events of each watcher.
  TimePoint isolated_until_ = TimePoint::min();
  bool is_stopped_ = false;
};

}  // namespace tenantdb::cluster
