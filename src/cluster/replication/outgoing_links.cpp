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

Error make_stop_error() {
  return {ErrorCode::kUnavailable, "the server is stopping"};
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

Result<void> OutgoingLinks::run_link(const std::string& server, Link& link) {
  TDB_ASSIGN(const std::string address,
             context_.addresses.resolve_address(server, context_.directory.make_deadline()));
  const auto stream = context_.rpc.open_stream(address, net::Lane::kReplication, kLinkMethod);
  wire::LinkOpen open;
  open.set_link_id(to_number(link.get_id()));
  open.set_server(context_.identity.name);
  open.set_address(context_.identity.peer_address);
  open.set_expected_server(server);
  TDB_TRY(send_message(*stream, open));
  Event answered;
  TaskGroup tasks(context_.runtime);
  tasks.spawn(
      "heartbeat",
      [&] {
        link.fail(exchange_heartbeats(server, address, link, answered));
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

Error OutgoingLinks::exchange_heartbeats(const std::string& server, const std::string& address,
                                         Link& link, Event& answered) {
  Runtime& runtime = context_.runtime;
  const ClusterOptions& options = context_.options;
  const auto stream = context_.rpc.open_stream(address, net::Lane::kControl, kHeartbeatMethod);
  wire::Heartbeat request;
  request.set_link_id(to_number(link.get_id()));
  request.set_server(context_.identity.name);
  TimePoint answer_time = runtime.now();
  for (;;) {
    if (const Result<void> disk = context_.check_disk(); !disk.ok()) {
      return disk.error();
    }
    const TimePoint send_time = runtime.now();
    const TimePoint deadline = answer_time + options.standby_timeout;
    wire::HeartbeatReply reply;
    Result<void> result = send_message(*stream, request, deadline);
    // Short waits, so that a link that has failed otherwise ends promptly.
    for (bool is_waiting = result.ok(); is_waiting;) {
      result = receive_message(*stream, reply,
                               std::min(deadline, runtime.now() + options.heartbeat_interval));
      is_waiting =
          result.has_error(ErrorCode::kTimeout) && runtime.now() < deadline && !link.has_failed();
    }
    const TimePoint now = runtime.now();
    if (!result.ok() || (!reply.is_link_open() && now >= deadline)) {
      return make_error(ErrorCode::kUnavailable, "no heartbeat: server={} silence_ms={:.0f}: {}",
                        server, to_milliseconds(now - answer_time),
                        result.ok() ? "the link is not open" : result.error().message);
    }
    const auto endpoints = link.list_endpoints();
    if (reply.is_link_open()) {
      answer_time = now;
      answered.set();
      const Heartbeat heartbeat{now - send_time, reply.draining()};
      for (const auto& endpoint : endpoints) {
        static_cast<OutgoingEndpoint&>(*endpoint).handle_heartbeat(heartbeat);
      }
    }
    const Duration interval = answered.is_set() ? options.heartbeat_interval : kOpenPollInterval;
    if (check_idle(server, !endpoints.empty()) || link.wait_for_failure(send_time + interval)) {
      return make_error(ErrorCode::kUnavailable, "the link was closed: server={}", server);
    }
  }
}

}  // namespace tenantdb::cluster
