#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <functional>
#include <memory>

#include "base/sync.h"
#include "cluster/directory/server_lease.h"
#include "cluster/replication/outgoing_link.h"
#include "txn/ownership_confirmer.h"

namespace tenantdb::cluster {

// Confirms one owner's reads with every copy that could take over. Such a copy closes its feed
// before it serves, so an open feed proves that it has not served yet. For an account with one
// copy, the server's lease stands in. Thread-safe.
class ReadConfirmer final : public txn::OwnershipConfirmer,
                            public std::enable_shared_from_this<ReadConfirmer> {
 public:
  struct Replica {
    std::shared_ptr<OutgoingLink> link;  // Set once the replica is expected to confirm `feed`.
    FeedId feed{};
    bool is_disconnected = false;  // A feed has failed, and the replica has accepted no later one.
  };
  using Replicas = absl::InlinedVector<Replica, 2>;

  // Of `context`, only the runtime is used after stop(). `on_wait` is called when a statement has
  // to wait for a replica, and must not suspend.
  ReadConfirmer(ReplicationContext& context, const ServerLease& server_lease,
                std::function<void()> on_wait)
      : context_(context),
        runtime_(context.runtime),
        server_lease_(server_lease),
        on_wait_(std::move(on_wait)) {}

  void set_replicas(Replicas replicas);
  // Whether the account needs the server's lease although other accounts do not.
  void set_lease_required(bool is_required) { is_lease_required_ = is_required; }
  // Ends all current and later waits, except those for the result of a hand-over.
  void stop();
  // Call it while the account is fenced, before stop(). `epoch` is the hand-over's.
  void begin_handover(Epoch epoch);
  // `accepted_epoch` is that of a hand-over which the next owner has accepted, or 0.
  void end_handover(Epoch accepted_epoch);

  bool wait_until_connected(Duration timeout) override;
  bool confirm_ownership(Duration timeout) override;
  bool wait_for_lease(Duration timeout) override;
  bool confirm_term(Duration timeout) override;
  txn::TicketId get_ticket_id() const override { return ticket_id_; }
  std::string export_ticket() override;

 private:
  ReplicationContext& context_;
  Runtime& runtime_;
  const ServerLease& server_lease_;
  const std::function<void()> on_wait_;
  const TermId term_id_{runtime_.generate_random()};
  SpinLock lock_;  // The atomic ones may be read without it.
  ConditionVariable changed_;
  Replicas replicas_ TDB_GUARDED_BY(lock_);
  std::uint64_t change_count_ TDB_GUARDED_BY(lock_) = 0;
  bool is_stopped_ TDB_GUARDED_BY(lock_) = false;
  std::optional<Epoch> pending_handover_epoch_ TDB_GUARDED_BY(lock_);
  bool is_handed_over_ TDB_GUARDED_BY(lock_) = false;
  // Reads need no confirmation before this time, which is kNoDeadline without replicas.
  std::atomic<TimePoint> lease_deadline_ = kNoDeadline;
  std::atomic<bool> is_connected_ = true;
  std::atomic<bool> is_lease_required_ = false;
  std::atomic<txn::TicketId> ticket_id_{};
};

}  // namespace tenantdb::cluster
