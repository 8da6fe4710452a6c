#include "cluster/replication/outgoing_link.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

// A firewall may let established connections pass, and drop new ones.
constexpr Duration kFallbackDelay = 300ms;
constexpr Duration kFallbackDuration = 5s;

}  // namespace

OutgoingLink::Confirmation::Confirmation(OutgoingLink& link, FeedId feed, TimePoint deadline)
    : link_(link),
      feed_(feed),
      start_time_(link.context_.runtime.now()),
      deadline_(deadline),
      starts_with_fallback_(start_time_ < link.fallback_deadline_.load()) {
  send_query(starts_with_fallback_
                 ? link.fallback_channel_
                 : link.channels_[link.context_.runtime.get_current_loop_index()]);
}

void OutgoingLink::Confirmation::send_query(const std::shared_ptr<ConfirmationChannel>& channel) {
  query_.emplace(
      channel, [this] { return link_.get_address(); }, feed_,
      channel == link_.fallback_channel_ ? deadline_
                                         : std::min(deadline_, start_time_ + kFallbackDelay));
}

std::optional<Duration> OutgoingLink::Confirmation::wait_for_lease() {
  if (!starts_with_fallback_ &&
      !query_->wait_for_answer(std::min(deadline_, start_time_ + kFallbackDelay)) &&
      link_.context_.runtime.now() < deadline_) {
    link_.fallback_deadline_ = start_time_ + kFallbackDuration;
    send_query(link_.fallback_channel_);
  }
  if (!query_->wait_for_answer(deadline_) || !query_->get_lease()) {
    return std::nullopt;
  }
  return std::min(*query_->get_lease(), link_.context_.options.read_lease);
}

OutgoingLink::OutgoingLink(ReplicationContext& context, std::string server)
    : Link(context.runtime, LinkId{context.runtime.generate_random()}),
      open_time(context.runtime.now()),
      window(std::make_shared<LinkWindow>(context.runtime, get_id(),
                                          context.transfers.get_commit_pressure())),
      context_(context),
      server_(std::move(server)),
      channels_(context.runtime.get_loop_count()),
      fallback_channel_(make_channel(net::Lane::kReplication)) {
  std::ranges::generate(channels_, [this] { return make_channel(net::Lane::kConfirmation); });
}

std::shared_ptr<ConfirmationChannel> OutgoingLink::make_channel(net::Lane lane) const {
  return std::make_shared<ConfirmationChannel>(ConfirmationChannel::Parameters{
      context_.runtime, context_.rpc, context_.tasks, lane, context_.identity.name, get_id()});
}

void OutgoingLink::request_heartbeat(FeedId id) {
  const std::lock_guard guard(heartbeat_lock_);
  heartbeat_requests_.push_back(id);
}

std::vector<FeedId> OutgoingLink::take_heartbeat_requests() {
  const std::lock_guard guard(heartbeat_lock_);
  return std::exchange(heartbeat_requests_, {});
}

void OutgoingLink::close_confirmation_streams() {
  for (const auto& channel : channels_) {
    channel->close();
  }
  fallback_channel_->close();
}

}  // namespace tenantdb::cluster
