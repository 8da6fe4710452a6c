#include "cluster/routing/route_publisher.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIsolationDuration = 1s;
// A watcher that does not read is dropped, which bounds its queue.
constexpr Duration kSendTimeout = 1s;

}  // namespace

void RoutePublisher::announce_move(const AccountRecord& record) {
  if (const auto address = addresses_.find_address(record.move->destination)) {
    rpc_.warm_up(*address, net::Lane::kSession);
  }
  broadcast_event(record, record.move->destination, /*is_announcement=*/true);
}

void RoutePublisher::publish_owner(const AccountRecord& record) {
  broadcast_event(record, record.owner.server, /*is_announcement=*/false);
}

void RoutePublisher::report_isolation() {
  const std::lock_guard guard(lock_);
  isolated_until_ = runtime_.now() + kIsolationDuration;
}

void RoutePublisher::broadcast_event(const AccountRecord& record, const std::string& server,
                                     bool is_announcement) {
  wire::RouteEvent event;
  *event.mutable_record() = to_wire(record);
  event.set_address(addresses_.find_address(server).value_or(""));
  event.set_is_announcement(is_announcement);
  const std::string bytes = event.SerializeAsString();
  {
    const std::lock_guard guard(lock_);
    for (std::vector<std::string>& queue : queues_) {
      queue.push_back(bytes);
    }
  }
  changed_.notify_all();
}

Result<void> RoutePublisher::serve_watcher(net::RpcStream& stream) {
  std::unique_lock lock(lock_);
  const auto queue = queues_.emplace(queues_.end());
  const absl::Cleanup unregister = [&] {
    if (!lock.owns_lock()) {
      lock.lock();
    }
    queues_.erase(queue);
  };
  while (!is_stopped_ || !queue->empty()) {
    std::vector<std::string> events = std::exchange(*queue, {});
    wire::RouteEvent heartbeat;
    heartbeat.set_is_isolated(runtime_.now() < isolated_until_);
    lock.unlock();
    if (events.empty()) {
      events.push_back(heartbeat.SerializeAsString());
    }
    for (const std::string& event : events) {
      TDB_TRY(stream.send(event, runtime_.now() + kSendTimeout));
    }
    lock.lock();
    changed_.wait_until(lock, runtime_.now() + kRouteHeartbeatInterval,
                        [&] { return is_stopped_ || !queue->empty(); });
  }
  return {};
}

void RoutePublisher::stop() {
  const std::lock_guard guard(lock_);
  is_stopped_ = true;
  changed_.notify_all();
}

}  // namespace tenantdb::cluster
