#include "cluster/replication/parallel_confirmer.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

// How much later than the owner's reply a replica may answer before the owner is asked.
constexpr Duration kReplicaTimeout = 20ms;
constexpr Duration kProbeInterval = 1s;

}  // namespace

ParallelConfirmer::Confirmation::Confirmation(ParallelConfirmer& confirmer,
                                              std::shared_ptr<const ConfirmationTicket> ticket,
                                              std::string_view owner_address)
    : confirmer_(confirmer), ticket_(std::move(ticket)), owner_address_(owner_address) {
  for (const ConfirmationTicket::Feed& feed : ticket_->feeds) {
    if (feed.local_check) {
      is_usable_ &= feed.local_check();
    } else if (auto channel = confirmer.select_channel(ticket_->owner, feed.link_id)) {
      is_usable_ &= channel->is_responsive();
      queries_.emplace_front(
          std::move(channel), [&] { return feed.address; }, feed.id, TimePoint::min());
    } else {
      is_usable_ = false;
    }
  }
}

bool ParallelConfirmer::Confirmation::wait_for_replicas() {
  const TimePoint deadline = confirmer_.runtime_.now() + kReplicaTimeout;
  return is_usable_ && std::ranges::all_of(queries_, [&](ConfirmationChannel::Query& query) {
           return query.wait_for_answer(deadline) && query.get_lease();
         });
}

Result<void> ParallelConfirmer::Confirmation::wait_for_proof(TimePoint deadline) {
  if (is_proven_ || (!owner_stream_ && wait_for_replicas())) [[likely]] {
    is_proven_ = true;
    return {};
  }
  wire::TermConfirmation message;
  if (!owner_stream_) {
    TDB_PROBE("cluster.gateway_asks_owner");
    owner_stream_ = confirmer_.rpc_.open_stream(std::string(owner_address_), net::Lane::kSession,
                                                kTermConfirmationMethod);
    message.set_term_id(to_number(ticket_->term_id));
    TDB_TRY(send_message(*owner_stream_, message));
  }
  TDB_TRY(receive_message(*owner_stream_, message, deadline));
  is_proven_ = true;
  return {};
}

ParallelConfirmer::ParallelConfirmer(Runtime& runtime, net::RpcNode& rpc,
                                     LocalFeedFinder find_local_feed)
    : runtime_(runtime),
      rpc_(rpc),
      find_local_feed_(std::move(find_local_feed)),
      shards_(runtime.get_loop_count()),
      tasks_(runtime) {}

ParallelConfirmer::~ParallelConfirmer() {
  for (Shard& shard : shards_) {
    std::unique_lock lock(shard.lock);
    const auto entries = std::exchange(shard.entries, {});
    lock.unlock();
    for (const auto& [link_id, entry] : entries) {
      entry.channel->close();
    }
  }
}

std::shared_ptr<const ConfirmationTicket> ParallelConfirmer::import_ticket(
    std::string_view bytes) const {
  wire::ConfirmationTicket message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.feeds().empty()) {
    return nullptr;
  }
  auto ticket = std::make_shared<ConfirmationTicket>(
      ConfirmationTicket{txn::TicketId{message.id()}, TermId{message.term_id()}, message.owner()});
  for (const wire::ConfirmationTicket::Feed& fields : message.feeds()) {
    ConfirmationTicket::Feed& feed = ticket->feeds.emplace_back(ConfirmationTicket::Feed{
        fields.address(), LinkId{fields.link_id()}, FeedId{fields.feed_id()}});
    if (find_local_feed_) {
      feed.local_check = find_local_feed_(ticket->owner, feed.link_id, feed.id);
    }
  }
  return ticket;
}

std::shared_ptr<ConfirmationChannel> ParallelConfirmer::select_channel(const std::string& owner,
                                                                       LinkId link_id) {
  Shard& shard = shards_[runtime_.get_current_loop_index()];
  const std::lock_guard guard(shard.lock);
  auto entry = shard.entries.find(link_id);
  if (entry == shard.entries.end()) [[unlikely]] {
    if (shard.entries.size() >= shard.next_cleanup_size) {
      absl::erase_if(shard.entries,
                     [](const auto& other) { return !other.second.channel->has_stream(); });
      shard.next_cleanup_size = 2 * shard.entries.size();
    }
    // The replica's server has sessions too, so this lane usually needs no further connection.
    Entry created{std::make_shared<ConfirmationChannel>(ConfirmationChannel::Parameters{
        runtime_, rpc_, tasks_, net::Lane::kSession, owner, link_id})};
    entry = shard.entries.emplace(link_id, std::move(created)).first;
  }
  auto& [channel, next_probe_time] = entry->second;
  if (!channel->is_responsive()) [[unlikely]] {
    const TimePoint now = runtime_.now();
    if (now < next_probe_time) {
      return nullptr;
    }
    next_probe_time = now + kProbeInterval;
  }
  return channel;
}

}  // namespace tenantdb::cluster
