#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "cluster/replication/context.h"
#include "txn/account.h"

namespace tenantdb::cluster {

// Turns the acknowledgements and leases of an owner's replicas into the account's commit watermark
// and lease: each is the minimum over the required replicas. Those are the standby and, from before
// it is published, the next standby. Thread-safe.
class Quorum {
 public:
  explicit Quorum(std::shared_ptr<txn::Account> account) : account_(std::move(account)) {}

  // Makes the account an owner. Requires: the required replicas hold its whole log durably.
  Result<void> start_serving(Epoch epoch, std::string_view carried_transactions,
                             Duration carried_age);
  // Makes the account a replica. Later calls have no effect.
  void stop_serving();

  // Returns a sequence after which no commit completes without all of `copies`.
  Sequence set_required_copies(std::vector<CopyId> copies);

  // Forgets what earlier feeds acknowledged, since the replica may have restarted from an old disk.
  void begin_feed(CopyId copy, FeedId feed);
  void remove_copy(CopyId copy);
  // These ignore all but the copy's latest feed.
  void record_durable(CopyId copy, FeedId feed, Sequence sequence);
  void record_lease(CopyId copy, FeedId feed, TimePoint deadline);

 private:
  struct Member {
    FeedId feed{};
    Sequence durable{};
    TimePoint lease_deadline;
  };

  // These require: `mutex_` is held.
  Member* find_member(CopyId copy, FeedId feed);
  TimePoint get_lease_deadline();
  void publish_watermark();

  const std::shared_ptr<txn::Account> account_;
  Mutex mutex_;  // Guards the members below.
  std::map<CopyId, Member> members_;
  std::vector<CopyId> required_copies_;
  bool is_serving_ = false;
};

}  // namespace tenantdb::cluster
