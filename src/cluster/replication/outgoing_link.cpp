#include "cluster/replication/outgoing_link.h"

#include <algorithm>

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIdleTimeout = 10s;
// A loop opens its own connection after this many requests on the shared one.
constexpr std::uint64_t kSharedRequestCount = 64;
constexpr Duration kConnectTimeout = 1s;

}  // namespace

OutgoingLink::OutgoingLink(ReplicationContext& context, std::string server)
    : Link(context.runtime, LinkId{context.runtime.generate_random()}),
      context_(context),
      server_(std::move(server)),
      channels_(context.runtime.get_loop_count()) {}

std::optional<Duration> OutgoingLink::confirm_feed(FeedId id, TimePoint deadline) {
  LoopChannels& channels = channels_[context_.runtime.get_current_loop_index()];
  const bool is_dedicated = channels.dedicated.is_open();
  Channel& channel = is_dedicated ? channels.dedicated : channels.shared;
  std::unique_lock lock(channel.lock);
  if (!channel.stream) {
    lock.unlock();
    open_stream(channel, is_dedicated ? net::Lane::kConfirmation : net::Lane::kControl);
    lock.lock();
  }
  const std::shared_ptr<net::RpcStream> stream = channel.stream;
  if (!stream) {
    return std::nullopt;
  }
  Request request;
  wire::Confirmation message;
  message.set_request_id(++channel.request_count);
  message.set_feed_id(to_number(id));
  channel.requests.emplace(message.request_id(), &request);
  if (!is_dedicated && channel.request_count % kSharedRequestCount == 0 && !has_failed()) {
    context_.tasks.spawn(
        "confirmation connection",
        [self = shared_from_this(), &channels] { self->open_dedicated_stream(channels.dedicated); },
        Placement::kCurrentLoop);
  }
  lock.unlock();
  if (!cluster::send_message(*stream, message, deadline).ok() ||
      !request.answered.wait_until(deadline)) {
    const std::lock_guard guard(channel.lock);
    channel.requests.erase(message.request_id());
  }
  return request.lease;
}

void OutgoingLink::open_dedicated_stream(Channel& channel) {
  if (context_.rpc.warm_up(context_.addresses.find_address(server_).value(),
                           net::Lane::kConfirmation, context_.runtime.now() + kConnectTimeout)) {
    open_stream(channel, net::Lane::kConfirmation);
  }
}

void OutgoingLink::open_stream(Channel& channel, net::Lane lane) {
  if (has_failed()) {
    return;
  }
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
  for (LoopChannels& channels : channels_) {
    for (Channel* channel : {&channels.shared, &channels.dedicated}) {
      std::unique_lock lock(channel->lock);
      const std::shared_ptr<net::RpcStream> stream = channel->stream;
      lock.unlock();
      if (stream) {
        stream->close();
      }
    }
  }
}

}  // namespace tenantdb::cluster
