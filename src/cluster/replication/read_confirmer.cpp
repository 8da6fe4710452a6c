#include "cluster/replication/read_confirmer.h"

#include <algorithm>
#include <span>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// A confirmation stream can fail although its link does not.
constexpr Duration kRetryDelay = 20ms;

// Returns the shortest lease, unless a replica does not confirm. All are asked at once.
std::optional<Duration> confirm_replicas(std::span<const ReadConfirmer::Replica> replicas,
                                         TimePoint deadline) {
  if (replicas.empty()) {
    return Duration::max();
  }
  if (!replicas.front().link) {
    return std::nullopt;
  }
  OutgoingLink::Confirmation first(*replicas.front().link, replicas.front().feed, deadline);
  const std::optional<Duration> lease = confirm_replicas(replicas.subspan(1), deadline);
  return lease ? std::min(lease, first.wait_for_lease()) : std::nullopt;
}

}  // namespace

void ReadConfirmer::set_replicas(Replicas replicas) {
  const std::lock_guard guard(lock_);
  replicas_.swap(replicas);
  lease_deadline_ = replicas_.empty() ? kNoDeadline : TimePoint::min();
  is_connected_ = std::ranges::none_of(replicas_, &Replica::is_disconnected);
  ++change_count_;
  // A lease saves more than a ticket does.
  const bool has_ticket = !is_stopped_ && !replicas_.empty() &&
                          context_.options.read_lease == Duration::zero() &&
                          std::ranges::count(replicas_, nullptr, &Replica::link) == 0;
  ticket_id_ = txn::TicketId{has_ticket ? to_number(term_id_) + change_count_ : 0};
  changed_.notify_all();
}

void ReadConfirmer::stop() {
  const std::lock_guard guard(lock_);
  is_stopped_ = true;
  ticket_id_ = txn::TicketId{};
  ++change_count_;
  changed_.notify_all();
}

void ReadConfirmer::begin_handover(Epoch epoch) {
  const std::lock_guard guard(lock_);
  pending_handover_epoch_ = epoch;
}

void ReadConfirmer::end_handover(Epoch accepted_epoch) {
  const std::lock_guard guard(lock_);
  is_handed_over_ = std::exchange(pending_handover_epoch_, std::nullopt) == accepted_epoch;
  changed_.notify_all();
}

bool ReadConfirmer::wait_until_connected(Duration timeout) {
  if (!is_connected_) {
    on_wait_();
    std::unique_lock lock(lock_);
    changed_.wait_until(lock, runtime_.now() + timeout,
                        [this]() TDB_REQUIRES(lock_) { return is_connected_ || is_stopped_; });
    return is_connected_;
  }
  return wait_for_lease(timeout);
}

bool ReadConfirmer::wait_for_lease(Duration timeout) {
  if (!is_lease_required_ && !server_lease_.is_required()) {
    return true;
  }
  for (Duration waited{}; !server_lease_.is_held(); waited += kRetryDelay) {
    std::unique_lock lock(lock_);
    if (waited >= timeout ||
        changed_.wait_until(lock, runtime_.now() + kRetryDelay,
                            [this]() TDB_REQUIRES(lock_) { return is_stopped_; })) {
      return false;
    }
  }
  return true;
}

bool ReadConfirmer::confirm_ownership(Duration timeout) {
  const TimePoint lease_deadline = lease_deadline_;
  if (lease_deadline == kNoDeadline) {
    return wait_for_lease(timeout);
  }
  const TimePoint start_time = runtime_.now();
  if (start_time < lease_deadline) {
    return true;
  }
  const TimePoint deadline = start_time + timeout;
  for (std::unique_lock lock(lock_); !is_stopped_;) {
    const std::uint64_t change_count = change_count_;
    Replicas replicas = replicas_;
    lock.unlock();
    if (const std::optional<Duration> lease =
            confirm_replicas(std::exchange(replicas, {}), deadline)) {
      if (*lease > Duration::zero()) {
        lock.lock();
        if (change_count_ == change_count && !replicas_.empty()) {
          lease_deadline_ = start_time + *lease;
        }
      }
      return true;
    }
    TDB_PROBE("cluster.read_not_confirmed");
    on_wait_();
    const TimePoint now = runtime_.now();
    if (now >= deadline) {
      break;
    }
    lock.lock();
    changed_.wait_until(lock, now + kRetryDelay,
                        [&]() TDB_REQUIRES(lock_) { return change_count_ != change_count; });
  }
  return false;
}

// The destination accepts a hand-over only if no other copy has served before it.
bool ReadConfirmer::confirm_term(Duration timeout) {
  const TimePoint deadline = runtime_.now() + timeout;
  if (confirm_ownership(timeout)) {
    return true;
  }
  std::unique_lock lock(lock_);
  changed_.wait_until(lock, deadline,
                      [this]() TDB_REQUIRES(lock_) { return !pending_handover_epoch_; });
  if (is_handed_over_) {
    TDB_PROBE("cluster.read_confirmed_by_handover");
  }
  return is_handed_over_;
}

std::string ReadConfirmer::export_ticket() {
  std::unique_lock lock(lock_);
  const txn::TicketId id = ticket_id_;
  if (id == txn::TicketId{}) {
    return {};
  }
  const Replicas replicas = replicas_;
  lock.unlock();
  context_.terms.add_term(term_id_, weak_from_this());
  wire::ConfirmationTicket ticket;
  ticket.set_id(to_number(id));
  ticket.set_term_id(to_number(term_id_));
  ticket.set_owner(context_.identity.name);
  for (const Replica& replica : replicas) {
    wire::ConfirmationTicket::Feed& feed = *ticket.add_feeds();
    feed.set_address(replica.link->get_address());
    feed.set_link_id(to_number(replica.link->get_id()));
    feed.set_feed_id(to_number(replica.feed));
  }
  return ticket.SerializeAsString();
}

}  // namespace tenantdb::cluster
