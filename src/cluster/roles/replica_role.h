#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/replication/incoming_feed.h"
#include "cluster/roles/owner_role.h"
#include "cluster/roles/tracked_record.h"

namespace tenantdb::cluster {

// A copy's time as the standby or the candidate. It holds the feed from the owner, switches when
// the owner has fenced, and takes over when the owner is gone. Runs on the account's actor.
class ReplicaRole {
 public:
  // `account` is the controller's member, and nullptr while there is no copy.
  ReplicaRole(NodeContext& context, TrackedRecord& record,
              const std::shared_ptr<txn::Account>& account, bool is_current);
  ~ReplicaRole();

  // Returns when it must run again. With `replacement_reason`, it has the owner rebuild the copy.
  TimePoint step(const std::optional<Error>& replacement_reason);

  // Replaces the current feed. Requires: the record is certain, and matches `attach`.
  void attach_feed(std::shared_ptr<IncomingFeed> feed, const wire::Attach& attach);
  bool has_feed(const IncomingFeed& feed) const { return feed_.get() == &feed; }
  bool is_attached() const { return feed_ && !feed_->is_closed(); }
  // Makes the owner end the feed, if there is one, and attach again.
  void reject_feed(const Error& error);
  void close_feed();
  // Tries to become the owner. Requires: `fence` arrived on the current feed.
  Result<void> accept_fence(wire::Fence fence);

  // These serve the change to the owner's role, once the record names this server.

  // Whether this process made it the owner by a write that is known to have applied.
  bool has_claimed_ownership() const { return has_claimed_ownership_; }
  // Closes the feed, so that the previous owner can no longer read.
  RoleInheritance take_inheritance();

  std::string describe_delay() const;

 private:
  struct AcceptedFence {
    Epoch epoch;
    CopyLocation source;
    std::string carried_transactions;
    TimePoint arrival_time;
  };

  bool is_current() const;
  // Whether the record is the result of the accepted fence.
  bool has_switched() const;
  Result<void> take_over();

  NodeContext& context_;
  TrackedRecord& record_;
  const std::shared_ptr<txn::Account>& account_;
  std::shared_ptr<IncomingFeed> feed_;
  std::optional<Sequence> current_sequence_;  // See IncomingFeed::get_current_sequence().
  TimePoint detach_time_;
  TimePoint poll_time_;
  Duration poll_interval_;
  std::optional<AcceptedFence> fence_;
  bool has_claimed_ownership_ = false;
};

}  // namespace tenantdb::cluster
