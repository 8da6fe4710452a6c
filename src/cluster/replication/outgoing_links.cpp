#include "cluster/replication/outgoing_links.h"

#include <algorithm>

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIdleTimeout = 10s;
// The first heartbeats may overtake the message that opens the link.
constexpr Duration kOpenPollInterval = 2ms;
// A failed link stands in for its successor for this long, which bounds the rate of connection
// attempts and address lookups however many feeds retry.
constexpr Duration kReconnectDelay = 40ms;

// A link may have thousands of feeds, which need not learn of every heartbeat.
constexpr Duration kFeedUpdateInterval = 100ms;

Error make_stop_error() {
  return {ErrorCode::kUnavailable, "the server is stopping"};
}

void update_feeds(OutgoingLink& link, const Heartbeat& heartbeat, const Heartbeat& previous) {
  std::vector<FeedId> ids = link.take_heartbeat_requests();
  if (heartbeat.is_peer_draining != previous.is_peer_draining ||
      heartbeat.is_peer_disk_confirmed != previous.is_peer_disk_confirmed) {
    ids = link.list_feeds();
  }
  for (const FeedId id : ids) {
    if (const std::shared_ptr<Link::Endpoint> endpoint = link.find_endpoint(id)) {
      static_cast<OutgoingEndpoint&>(*endpoint).handle_heartbeat(heartbeat);
    }
  }
}

}  // namespace

std::shared_ptr<OutgoingLink> OutgoingLinks::open_link(const std::string& server) {
  const std::lock_guard guard(mutex_);
  Entry& entry = links_[server];
  entry.use_time = context_.runtime.now();
  std::shared_ptr<OutgoingLink>& link = entry.link;
  if (link) {
    return link;
  }
  link = std::make_shared<OutgoingLink>(context_, server);
  if (is_stopped_) {
    link->fail(make_stop_error());
    return link;
  }
  context_.tasks.spawn("outgoing link", [this, server, link] {
    const Result<void> result = run_link(server, *link);
    if (!result.ok()) {
      detector_.record_disconnection(server);
      link->fail(result.error());
    }
    link->close_confirmation_streams();
    context_.runtime.sleep_for(kReconnectDelay);
    std::unique_lock lock(mutex_);
    links_.erase(server);
    const bool is_stopped = is_stopped_;
    lock.unlock();
    // The server may have restarted at another address. Without an answer, the old one stays.
    if (!is_stopped) {
      std::ignore = context_.addresses.refresh_address(server, context_.directory.make_deadline());
    }
  });
  return link;
}

std::size_t OutgoingLinks::get_link_count() const {
  const std::lock_guard guard(mutex_);
  return links_.size();
}

void OutgoingLinks::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const auto links = links_;
  lock.unlock();
  for (const auto& [server, entry] : links) {
    entry.link->fail(make_stop_error());
  }
}

Result<void> OutgoingLinks::run_link(const std::string& server, OutgoingLink& link) {
  TDB_ASSIGN(const std::string address, context_.addresses.resolve_verified_address(
                                            server, context_.directory.make_deadline()));
  const auto stream = context_.rpc.open_stream(address, net::Lane::kReplication, kLinkMethod);
  wire::LinkOpen open;
  open.set_link_id(to_number(link.get_id()));
  open.set_server(context_.identity.name);
  open.set_address(context_.identity.peer_address);
  open.set_expected_server(server);
  open.set_incarnation(to_number(context_.directory.get_incarnation()));
  TDB_TRY(send_message(*stream, open));
  Event answered;
  TaskGroup tasks(context_.runtime);
  tasks.spawn(
      "heartbeat",
      [&] {
        const Error error = exchange_heartbeats(server, address, link, *stream, answered).error();
        // An unanswered link may still be in its handshake, and repeating that would add to the
        // load that delays it. Its connection has timeouts of its own.
        if (error.code == ErrorCode::kTimeout && answered.is_set()) {
          context_.rpc.reset_connections(address);
        }
        detector_.record_disconnection(server);  // Telling thousands of feeds takes a while.
        link.fail(error);
        answered.set();
      },
      Placement::kControlLoop);
  // A server that can send but not receive would otherwise keep attaching feeds, and each time
  // postpone the failover.
  answered.wait();
  link.serve_stream(*stream, [](wire::FeedMessage&) {});
  return {};
}

bool OutgoingLinks::check_idle(const std::string& server, bool has_feeds) {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(mutex_);
  TimePoint& use_time = links_.at(server).use_time;
  use_time = has_feeds ? now : use_time;
  return now - use_time > kIdleTimeout;
}

Result<void> OutgoingLinks::exchange_heartbeats(const std::string& server,
                                                const std::string& address, OutgoingLink& link,
                                                const net::RpcStream& link_stream,
                                                Event& answered) {
  Runtime& runtime = context_.runtime;
  const ClusterOptions& options = context_.options;
  const auto stream = context_.rpc.open_stream(address, net::Lane::kControl, kHeartbeatMethod);
  wire::Heartbeat request;
  request.set_link_id(to_number(link.get_id()));
  request.set_server(context_.identity.name);
  HeartbeatMonitor monitor(context_, detector_, server, CopyRole::kStandby);
  const TimePoint start_time = runtime.now();
  TimePoint send_time = start_time;
  TimePoint update_time = send_time;
  Heartbeat last_heartbeat;
  while (!link.has_failed()) {
    // Heartbeats do not wait for answers, so TCP notices a lost one by the next, before its timer.
    if (const TimePoint now = runtime.now(); now >= send_time) {
      TDB_TRY(context_.check_progress());
      request.set_send_time_ns(now.time_since_epoch().count());
      request.set_has_backlog(context_.has_backlog());
      request.set_has_handshake_backlog(context_.rpc.has_handshake_backlog());
      *request.mutable_disk() = context_.disks.make_report();
      TDB_TRY(send_message(*stream, request));
      send_time = now + options.heartbeat_interval;
    }
    TDB_ASSIGN(const TimePoint check_time, monitor.check_silence());
    wire::HeartbeatReply reply;
    const Result<void> received = receive_message(*stream, reply, std::min(send_time, check_time));
    if (received.has_error(ErrorCode::kTimeout)) {
      continue;
    }
    TDB_TRY(received);
    const TimePoint now = runtime.now();
    if (!reply.is_link_open()) {
      if (link_stream.is_closed()) {
        return make_error(ErrorCode::kUnavailable, "the link was refused: server={}", server);
      }
      // Frequent polls would add to the load that delays the link's handshake.
      send_time =
          now + std::min(kOpenPollInterval + (now - start_time) / 4, options.heartbeat_interval);
      continue;
    }
    TDB_TRY(context_.addresses.admit_process(server, address, Incarnation{reply.incarnation()}));
    link.peer_incarnation = Incarnation{reply.incarnation()};
    monitor.record_heartbeat(reply.has_backlog());
    context_.disks.record_report(server, reply.disk());
    const Duration round_trip = now - TimePoint(Duration(reply.send_time_ns()));
    const bool is_link_busy =
        link.window->handle_heartbeat(static_cast<txn::Backpressure>(reply.backpressure()));
    context_.peer_classifier.add_sample(
        server, {round_trip, Duration(reply.disk().latest_sync_time_ns()),
                 !reply.draining() && !reply.disk().is_degraded(), is_link_busy,
                 Duration(reply.data_sync_time_ns())});
    link.round_trip = round_trip;
    link.is_peer_draining = reply.draining();
    answered.set();
    if (now >= update_time) {
      update_time = now + kFeedUpdateInterval - options.heartbeat_interval / 2;
      const Heartbeat heartbeat{round_trip, reply.draining(), !reply.has_unconfirmed_disk()};
      update_feeds(link, heartbeat, std::exchange(last_heartbeat, heartbeat));
      if (check_idle(server, link.has_feeds())) {
        break;
      }
    }
  }
  return make_error(ErrorCode::kUnavailable, "the link was closed: server={}", server);
}

}  // namespace tenantdb::cluster
