#include "cluster/roles/replica_set.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/ownership.h"

namespace tenantdb::cluster {

ReplicaSet::ReplicaSet(NodeContext& context, std::shared_ptr<txn::Account> account,
                       bool follows_handover, Actor& actor)
    : context_(context),
      account_(std::move(account)),
      quorum_(std::make_shared<Quorum>(context.replication, context.lease, account_,
                                       [reference = actor.weak_from_this()] {
                                         if (const auto owner = reference.lock()) {
                                           owner->record_use();
                                         }
                                       })),
      base_(account_->get_progress().sequenced),
      actor_(actor),
      follows_handover_(follows_handover) {}

TimePoint ReplicaSet::update_feeds(const AccountRecord& record, bool is_owner_current,
                                   bool is_serving) {
  std::erase_if(trackers_, [&](const auto& entry) { return !find_copy_id(record, entry.first); });
  // A candidate may be told to discard records, so it waits until the owner's log is settled.
  std::vector<CopyLocation> locations = record.standbys;
  if (is_serving) {
    std::ranges::copy(record.candidates, std::back_inserter(locations));
  }
  announce_move_if_due(record);
  const bool has_become_current = !std::exchange(is_owner_current_, is_owner_current);
  TimePoint next_time = kNoDeadline;
  std::uint64_t rate_limit = 0;
  for (const CopyLocation& location : locations) {
    auto entry = trackers_.find(location.server);
    if (entry == trackers_.end() || entry->second.get_location() != location) {
      const int failure_count =
          entry == trackers_.end() ? 0 : entry->second.get_copy_failure_count();
      const bool has_failed_copy = trackers_.erase(location.server) > 0;
      OutgoingFeed::Parameters parameters = make_feed_parameters(location);
      parameters.follows_handover = std::exchange(follows_handover_, false);
      entry = trackers_.try_emplace(location.server, context_, actor_, parameters).first;
      if (has_failed_copy) {
        entry->second.inherit_copy_failures(failure_count);
      }
    }
    ReplicaTracker& tracker = entry->second;
    if (has_become_current && is_owner_current) {
      tracker.restart_timeout();
    }
    next_time = std::min(next_time, tracker.update(record, is_owner_current));
    rate_limit = std::max(rate_limit, tracker.get_write_rate_limit());
  }
  next_time = std::min(next_time, update_witness_feed(record, is_owner_current));
  if (const std::uint64_t witness_rate =
          witness_tracker_ ? witness_tracker_->get_witness_write_rate() : 0;
      witness_rate != 0) {
    rate_limit = rate_limit == 0 ? witness_rate : std::min(rate_limit, witness_rate);
  }
  if (std::exchange(rate_limit_, rate_limit) != rate_limit) {
    TDB_PROBE("cluster.write_rate_limit_changed");
    account_->set_write_rate_limit(rate_limit);
  }
  return next_time;
}

// The first probe announces the move too, but TLS handshakes may outlast the probes. Idle
// connections close during a long copy, so this repeats.
void ReplicaSet::announce_move_if_due(const AccountRecord& record) {
  constexpr Duration kAnnouncementInterval = 2s;
  if (record.move && get_role(record, record.move->destination) == CopyRole::kCandidate &&
      context_.now() >= announcement_time_) {
    announcement_time_ = context_.now() + kAnnouncementInterval;
    context_.route_publisher.announce_move(record);
    // The copy would begin this handshake only after those of the link.
    if (const auto address =
            context_.replication.addresses.find_address(record.move->destination)) {
      context_.replication.rpc.warm_up(*address, net::Lane::kBulk);
    }
  }
}

OutgoingFeed::Parameters ReplicaSet::make_feed_parameters(const CopyLocation& replica) const {
  return {.replica = replica,
          .base = base_,
          .account = account_,
          .quorum = quorum_,
          .notify_owner = actor_.make_waker()};
}

TimePoint ReplicaSet::update_witness_feed(const AccountRecord& record, bool is_owner_current) {
  if (witness_tracker_ && !is_witness(record, witness_tracker_->get_location())) {
    // This lets the witness delete its log without asking the directory.
    if (OutgoingFeed* const feed = witness_tracker_->get_following_feed()) {
      feed->send_record(record);
    }
    witness_tracker_.reset();
  }
  // A witness takes its log for complete once it has caught up with a feed.
  if (!record.witness || !is_owner_current ||
      record.witness->location.server == context_.get_server()) {
    return kNoDeadline;
  }
  if (!witness_tracker_) {
    witness_tracker_ = std::make_unique<ReplicaTracker>(
        context_, actor_, make_feed_parameters(record.witness->location));
  }
  return witness_tracker_->update(record, is_owner_current);
}

std::optional<ReplicaView> ReplicaSet::get_witness_view() const {
  if (!witness_tracker_) {
    return std::nullopt;
  }
  return make_view(*witness_tracker_, /*is_standby=*/true);
}

ReplicaView ReplicaSet::make_view(const ReplicaTracker& tracker, bool is_standby) const {
  ReplicaView view = tracker.make_view(is_standby);
  view.has_earlier_commits = view.feed.durable >= quorum_sequence_;
  return view;
}

void ReplicaSet::poll_feeds() {
  for (auto& [server, tracker] : trackers_) {
    tracker.poll_feed();
  }
}

std::vector<ReplicaView> ReplicaSet::list_views(const AccountRecord& record) const {
  std::vector<ReplicaView> views;
  for (const std::string& server : get_copy_servers(record)) {
    if (const auto entry = trackers_.find(server); entry != trackers_.end()) {
      views.push_back(make_view(entry->second, get_role(record, server) == CopyRole::kStandby));
    }
  }
  return views;
}

OutgoingFeed& ReplicaSet::get_following_feed(const std::string& server) const {
  OutgoingFeed* const feed = trackers_.at(server).get_following_feed();
  TDB_CHECK(feed != nullptr, "server={}", server);
  return *feed;
}

void ReplicaSet::report_cutover_end(Duration delay) {
  for (const auto& [server, tracker] : trackers_) {
    if (OutgoingFeed* const feed = tracker.get_following_feed()) {
      feed->send_cutover_end(delay);
    }
  }
}

void ReplicaSet::set_required_copies(const std::vector<CopyId>& copies, bool holds_commits) {
  quorum_sequence_ = quorum_->set_required_copies(copies, holds_commits);
  for (const auto& [server, tracker] : trackers_) {
    if (OutgoingFeed* const feed = tracker.get_following_feed()) {
      feed->watch_durable(quorum_sequence_);
    }
  }
}

}  // namespace tenantdb::cluster
