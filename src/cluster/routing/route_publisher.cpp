#include "cluster/routing/route_publisher.h"

#include <algorithm>

#include "base/task_group.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIsolationDuration = 1s;
// A watcher that does not read is dropped, which bounds its queue.
constexpr Duration kSendTimeout = 1s;

}  // namespace

RoutePublisher::RoutePublisher(Runtime& runtime, net::RpcNode& rpc, RouteTable& routes)
    : runtime_(runtime), rpc_(rpc), routes_(routes) {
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
  const TimePoint deadline = runtime_.now() + kAnnouncementTimeout;
  const std::uint64_t announcement_id = ++announcement_count_;
  broadcast_event(record, announcement_id);
  const std::shared_ptr<RouteEntry> entry = routes_.find_entry(record.id);
  if (const auto address = routes_.get_addresses().find_address(record.move->destination);
      address && entry && entry->is_in_use()) {
    rpc_.warm_up(*address, net::Lane::kSession, deadline);
  }
  std::unique_lock lock(lock_);
  answered_.wait_until(lock, deadline, [&]() TDB_REQUIRES(lock_) {
    return std::ranges::none_of(watchers_, [&](const Watcher& watcher) {
      return watcher.unanswered_announcements.contains(announcement_id);
    });
  });
}

void RoutePublisher::publish_owner(const AccountRecord& record) {
  broadcast_event(record, /*announcement_id=*/0);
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
  wire::RouteAnswer answer;
  for (const std::uint64_t account_id : query.account_ids()) {
    if (const std::shared_ptr<RouteEntry> entry = routes_.find_entry(AccountId{account_id})) {
      if (const AccountRecord record = entry->get_record(); !record.is_undecided) {
        *answer.add_events() = make_event(record);
      }
    }
    yield_if_due();
  }
  return send_message(stream, answer, deadline);
}

void RoutePublisher::broadcast_event(const AccountRecord& record, std::uint64_t announcement_id) {
  wire::RouteEvent event = make_event(record);
  event.set_announcement_id(announcement_id);
  const std::string bytes = event.SerializeAsString();
  {
    const std::lock_guard guard(lock_);
    for (Watcher& watcher : watchers_) {
      watcher.unsent_events.push_back(bytes);
      if (announcement_id != 0) {
        watcher.unanswered_announcements.insert(announcement_id);
      }
    }
  }
  changed_.notify_all();
}

Result<void> RoutePublisher::serve_watcher(net::RpcStream& stream) {
  std::unique_lock lock(lock_);
  const auto watcher = watchers_.emplace(watchers_.end());
  lock.unlock();
  TaskGroup receiver(runtime_);
  receiver.spawn(
      "announcement replies", [&] { receive_replies(stream, *watcher); }, Placement::kCurrentLoop);
  Result<void> result = send_events(stream, *watcher);
  stream.interrupt_receive();
  receiver.join();
  lock.lock();
  watchers_.erase(watcher);
  answered_.notify_all();
  return result;
}

Result<void> RoutePublisher::send_events(net::RpcStream& stream, Watcher& watcher) {
  std::unique_lock lock(lock_);
  while (!is_stopped_ || !watcher.unsent_events.empty()) {
    std::vector<std::string> events = std::exchange(watcher.unsent_events, {});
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
    changed_.wait_until(lock, runtime_.now() + kRouteHeartbeatInterval, [&]() TDB_REQUIRES(lock_) {
      return is_stopped_ || !watcher.unsent_events.empty();
    });
  }
  return {};
}

void RoutePublisher::receive_replies(net::RpcStream& stream, Watcher& watcher) {
  for (wire::AnnouncementReply reply; receive_message(stream, reply).ok();) {
    const std::lock_guard guard(lock_);
    watcher.unanswered_announcements.erase(reply.announcement_id());
    answered_.notify_all();
  }
}

void RoutePublisher::stop() {
  const std::lock_guard guard(lock_);
  is_stopped_ = true;
  changed_.notify_all();
}

}  // namespace tenantdb::cluster
