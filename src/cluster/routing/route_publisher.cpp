#include "cluster/routing/route_publisher.h"

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIsolationDuration = 1s;
// A watcher that does not read is dropped, which bounds its queue.
constexpr Duration kSendTimeout = 1s;

}  // namespace

RoutePublisher::RoutePublisher(Runtime& runtime, net::RpcNode& rpc, RouteTable& routes,
                               std::function<Result<void>()> verify_directory)
    : runtime_(runtime),
      rpc_(rpc),
      routes_(routes),
      verify_directory_(std::move(verify_directory)) {
  for (const net::PeerRole caller : {net::PeerRole::kServer, net::PeerRole::kGateway}) {
    rpc.register_stream_handler(kRouteWatchMethod,
                                std::bind_front(&RoutePublisher::serve_watcher, this), caller);
    rpc.register_stream_handler(kRouteQueryMethod,
                                std::bind_front(&RoutePublisher::answer_query, this), caller);
  }
  rpc.enable_relaying([&routes](const std::string& address) {
    return routes.get_addresses().has_address(address);
  });
}

void RoutePublisher::announce_move(const AccountRecord& record) {
  const auto connect_to_server = [this](const std::string& server) {
    if (const auto address = routes_.get_addresses().find_address(server)) {
      rpc_.warm_up(*address, net::Lane::kSession);
    }
  };
  connect_to_server(record.move->destination);
  // This server's clients will be forwarded, and their reads confirmed with the standbys.
  for (const CopyLocation& standby : record.standbys) {
    connect_to_server(standby.server);
  }
  broadcast_event(record, /*is_announcement=*/true);
}

void RoutePublisher::publish_owner(const AccountRecord& record) {
  broadcast_event(record, /*is_announcement=*/false);
}

void RoutePublisher::report_isolation() {
  const std::lock_guard guard(lock_);
  isolated_until_ = runtime_.now() + kIsolationDuration;
}

wire::RouteEvent RoutePublisher::make_event(const AccountRecord& record) const {
  wire::RouteEvent event;
  *event.mutable_record() = to_wire(record);
  for (const std::string& server : get_copy_servers(record)) {
    if (const auto address = routes_.get_addresses().find_address(server)) {
      wire::ServerAddress& element = *event.add_addresses();
      element.set_name(server);
      element.set_address(*address);
    }
  }
  return event;
}

Result<void> RoutePublisher::answer_query(net::RpcStream& stream) const {
  const TimePoint deadline = runtime_.now() + kSendTimeout;
  wire::RouteQuery query;
  TDB_TRY(receive_message(stream, query, deadline));
  if (!query.relay_target().empty()) {
    routes_.prepare_relay(query.relay_target());
  }
  if (query.requires_verified_directory()) {
    TDB_TRY(verify_directory_());
  }
  wire::RouteAnswer answer;
  for (const std::uint64_t account_id : query.account_ids()) {
    if (const std::shared_ptr<RouteEntry> entry = routes_.find_entry(AccountId{account_id})) {
      entry->report_demand();
      if (const AccountRecord record = entry->get_record(); !record.is_undecided) {
        *answer.add_events() = make_event(record);
      }
    }
    yield_if_due();
  }
  return send_message(stream, answer, deadline);
}

void RoutePublisher::broadcast_event(const AccountRecord& record, bool is_announcement) {
  wire::RouteEvent event = make_event(record);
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
  Result<void> result;
  while (!is_stopped_ || !queue->empty()) {
    std::vector<std::string> events = std::exchange(*queue, {});
    wire::RouteEvent heartbeat;
    heartbeat.set_is_isolated(runtime_.now() < isolated_until_);
    lock.unlock();
    if (events.empty()) {
      events.push_back(heartbeat.SerializeAsString());
    }
    for (std::size_t index = 0; result.ok() && index < events.size(); ++index) {
      result = stream.send(events[index], runtime_.now() + kSendTimeout);
    }
    lock.lock();
    if (!result.ok()) {
      break;
    }
    changed_.wait_until(lock, runtime_.now() + kRouteHeartbeatInterval,
                        [&]() TDB_REQUIRES(lock_) { return is_stopped_ || !queue->empty(); });
  }
  queues_.erase(queue);
  return result;
}

void RoutePublisher::stop() {
  const std::lock_guard guard(lock_);
  is_stopped_ = true;
  changed_.notify_all();
}

}  // namespace tenantdb::cluster
