#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "cluster/replication/context.h"
#include "cluster/replication/quorum_window.h"
#include "cluster/replication/read_confirmer.h"
#include "txn/account.h"

namespace tenantdb::cluster {

// Makes an owner's commits wait for the acknowledgements of its required replicas, and its reads
// for their confirmations. Those are the standbys, the witness and, from before it is published,
// the next standby. Thread-safe.
class Quorum {
 public:
  // See ReadConfirmer for `on_wait`.
  Quorum(ReplicationContext& context, const ServerLease& lease,
         std::shared_ptr<txn::Account> account, std::function<void()> on_wait)
      : account_(std::move(account)),
        confirmer_(std::make_shared<ReadConfirmer>(context, lease, std::move(on_wait))),
        window_(std::make_shared<QuorumWindow>(context.runtime,
                                               context.transfers.get_commit_pressure())) {}

  const std::shared_ptr<ReadConfirmer>& get_confirmer() const { return confirmer_; }

  // Makes the account an owner. Requires: the required replicas hold its whole log durably.
  Result<void> start_serving(Epoch epoch, std::string_view carried_transactions,
                             Duration carried_age);
  // Makes the account a replica. With `decision_deadline`, acknowledgements still complete its last
  // commits until the next call; see Account::become_replica().
  void stop_serving(TimePoint decision_deadline = TimePoint::min());

  // Returns a sequence after which no commit completes without all of `copies`. With
  // `holds_commits`, none completes while there are no such copies.
  Sequence set_required_copies(std::vector<CopyId> copies, bool holds_commits = false);

  // While paused, a serving account receives no acknowledgement beyond get_acknowledged().
  void set_paused(bool is_paused);
  Sequence get_acknowledged();

  // Forgets what earlier feeds acknowledged, since the replica may have restarted from an old disk.
  void begin_feed(CopyId copy, FeedId feed, std::shared_ptr<LinkWindow::Share> share);
  void remove_copy(CopyId copy);
  // These ignore all but the copy's latest feed.
  void record_durable(CopyId copy, FeedId feed, Sequence sequence);
  void record_acceptance(CopyId copy, FeedId feed, std::shared_ptr<OutgoingLink> link);
  void record_failure(CopyId copy, FeedId feed);

 private:
  struct Member : ReadConfirmer::Replica {
    Sequence durable{};
    std::shared_ptr<LinkWindow::Share> share;
  };

  Member* find_member(CopyId copy, FeedId feed) TDB_REQUIRES(mutex_);
  bool requires_acknowledgement() const TDB_REQUIRES(mutex_) {
    return holds_commits_ || !required_copies_.empty();
  }
  void update_confirmer() TDB_REQUIRES(mutex_);
  void update_window() TDB_REQUIRES(mutex_);
  void publish_watermark() TDB_REQUIRES(mutex_);

  const std::shared_ptr<txn::Account> account_;
  const std::shared_ptr<ReadConfirmer> confirmer_;
  const std::shared_ptr<QuorumWindow> window_;
  Mutex mutex_;
  std::map<CopyId, Member> members_ TDB_GUARDED_BY(mutex_);
  std::vector<CopyId> required_copies_ TDB_GUARDED_BY(mutex_);
  bool holds_commits_ TDB_GUARDED_BY(mutex_) = false;
  bool is_paused_ TDB_GUARDED_BY(mutex_) = false;
  Sequence acknowledged_ TDB_GUARDED_BY(mutex_){};
  bool is_serving_ TDB_GUARDED_BY(mutex_) = false;
  bool is_deciding_tail_ TDB_GUARDED_BY(mutex_) = false;
};

}  // namespace tenantdb::cluster
