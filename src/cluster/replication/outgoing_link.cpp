#include "cluster/replication/outgoing_link.h"

#include <algorithm>

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIdleTimeout = 10s;
// A firewall may let established connections pass, and drop new ones.
constexpr Duration kFallbackDelay = 300ms;
constexpr Duration kFallbackDuration = 5s;

}  // namespace

OutgoingLink::OutgoingLink(ReplicationContext& context, std::string server)
    : Link(context.runtime, LinkId{context.runtime.generate_random()}),
      context_(context),
      server_(std::move(server)),
      channels_(context.runtime.get_loop_count()) {}

std::optional<Duration> OutgoingLink::confirm_feed(FeedId id, TimePoint deadline) {
  if (const TimePoint now = context_.runtime.now(); now >= fallback_deadline_.load()) {
    Request request;
    send_request(channels_[context_.runtime.get_current_loop_index()], id, request,
                 std::min(deadline, now + kFallbackDelay));
    if (request.has_reply || context_.runtime.now() >= deadline) {
      return request.lease;
    }
    fallback_deadline_ = now + kFallbackDuration;
  }
  Request request;
  send_request(fallback_channel_, id, request, deadline);
  return request.lease;
}

void OutgoingLink::send_request(Channel& channel, FeedId id, Request& request, TimePoint deadline) {
  std::unique_lock lock(channel.lock);
  if (!channel.stream) {
    lock.unlock();
    open_stream(channel);
    lock.lock();
  }
  const std::shared_ptr<net::RpcStream> stream = channel.stream;
  if (!stream) {
    return;
  }
  wire::Confirmation message;
  message.set_request_id(++channel.request_count);
  message.set_feed_id(to_number(id));
  channel.requests.emplace(message.request_id(), &request);
  lock.unlock();
  if (!cluster::send_message(*stream, message, deadline).ok() ||
      !request.answered.wait_until(deadline)) {
    const std::lock_guard guard(channel.lock);
    channel.requests.erase(message.request_id());
  }
}

void OutgoingLink::open_stream(Channel& channel) {
  if (has_failed()) {
    return;
  }
  const net::Lane lane =
      &channel == &fallback_channel_ ? net::Lane::kReplication : net::Lane::kConfirmation;
  const std::shared_ptr<net::RpcStream> stream = context_.rpc.open_stream(
      context_.addresses.find_address(server_).value(), lane, kConfirmationMethod);
  wire::FeedAddress address;
  address.set_server(context_.identity.name);
  address.set_link_id(to_number(get_id()));
  std::ignore = cluster::send_message(*stream, address);  // The receiver sees the same error.
  {
    const std::lock_guard guard(channel.lock);
    if (channel.stream || has_failed()) {
      return;
    }
    channel.stream = stream;
    // Under the lock, so that no task starts after close_confirmation_streams().
    context_.tasks.spawn(
        "confirmation receiver",
        [self = shared_from_this(), &channel, stream] { self->receive_answers(channel, *stream); },
        Placement::kCurrentLoop);
  }
}

void OutgoingLink::receive_answers(Channel& channel, net::RpcStream& stream) {
  wire::Confirmation answer;
  while (receive_message(stream, answer, context_.runtime.now() + kIdleTimeout).ok()) {
    const std::lock_guard guard(channel.lock);
    if (const auto request = channel.requests.extract(answer.request_id())) {
      if (answer.has_lease_ns()) {
        request.mapped()->lease =
            std::min(Duration(answer.lease_ns()), context_.options.read_lease);
      }
      request.mapped()->has_reply = true;
      request.mapped()->answered.set();
    }
  }
  const std::lock_guard guard(channel.lock);
  channel.stream.reset();
  for (const auto& [id, request] : std::exchange(channel.requests, {})) {
    request->answered.set();
  }
}

void OutgoingLink::close_confirmation_streams() {
  for (Channel& channel : channels_) {
    std::unique_lock lock(channel.lock);
    const std::shared_ptr<net::RpcStream> stream = channel.stream;
    lock.unlock();
    if (stream) {
      stream->close();
    }
  }
}

}  // namespace tenantdb::cluster
