#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/roles/replica_tracker.h"

namespace tenantdb::cluster {

// One owner's quorum and its feeds to the replicas. Runs on the account's actor.
class ReplicaSet {
 public:
  // `actor` is woken when a view changes. With `follows_handover`, the first standby is known to
  // hold exactly this log.
  ReplicaSet(NodeContext& context, std::shared_ptr<txn::Account> account, bool follows_handover,
             Actor& actor);

  Quorum& get_quorum() { return *quorum_; }
  // The end of the log when this server became the owner.
  const changelog::Head& get_base() const { return base_; }

  // Keeps a feed to each replica in `record`. Returns when to call it again.
  TimePoint update_feeds(const AccountRecord& record, bool is_owner_current, bool is_serving);
  // Takes in the feeds' status, without starting or telling them anything.
  void poll_feeds();
  // The standbys come first.
  std::vector<ReplicaView> list_views(const AccountRecord& record) const;
  std::optional<ReplicaView> get_witness_view() const;
  // Requires: the replica's latest view has a following feed.
  OutgoingFeed& get_following_feed(const std::string& server) const;
  // Tells the source of a hand-over when its pause has ended.
  void report_cutover_end(Duration delay);

  void set_required_copies(const std::vector<CopyId>& copies, bool holds_commits);

 private:
  void announce_move_if_due(const AccountRecord& record);
  OutgoingFeed::Parameters make_feed_parameters(const CopyLocation& replica) const;
  ReplicaView make_view(const ReplicaTracker& tracker, bool is_standby) const;
  TimePoint update_witness_feed(const AccountRecord& record, bool is_owner_current);

  NodeContext& context_;
  const std::shared_ptr<txn::Account> account_;
  const std::shared_ptr<Quorum> quorum_;
  const changelog::Head base_;
  Actor& actor_;
  TimePoint announcement_time_ = TimePoint::min();  // The earliest for the next one.
  bool follows_handover_;
  bool is_owner_current_ = false;
  Sequence quorum_sequence_{};  // Later commits wait for all required copies.
  std::uint64_t rate_limit_ = 0;
  std::map<std::string, ReplicaTracker> trackers_;  // By server.
  std::unique_ptr<ReplicaTracker> witness_tracker_;
};

}  // namespace tenantdb::cluster
