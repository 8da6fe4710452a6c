#include "cluster/replication/read_confirmer.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// A confirmation stream can fail although its link does not.
constexpr Duration kRetryDelay = 20ms;

// Returns the shortest lease, unless a replica does not confirm.
std::optional<Duration> confirm_replicas(ReadConfirmer::Replicas replicas, TimePoint deadline) {
  std::optional<Duration> lease = Duration::max();
  for (auto replica = replicas.begin(); lease && replica != replicas.end(); ++replica) {
    lease = std::min(
        lease, replica->link ? replica->link->confirm_feed(replica->feed, deadline) : std::nullopt);
  }
  return lease;
}

}  // namespace

void ReadConfirmer::set_replicas(Replicas replicas) {
  const std::lock_guard guard(lock_);
  replicas_.swap(replicas);
  lease_deadline_ = replicas_.empty() ? kNoDeadline : TimePoint::min();
  is_connected_ = std::ranges::none_of(replicas_, &Replica::is_disconnected);
  ++change_count_;
  changed_.notify_all();
}

void ReadConfirmer::stop() {
  const std::lock_guard guard(lock_);
  is_stopped_ = true;
  ++change_count_;
  changed_.notify_all();
}

bool ReadConfirmer::wait_until_connected(Duration timeout) {
  if (!is_connected_) {
    std::unique_lock lock(lock_);
    changed_.wait_until(lock, runtime_.now() + timeout,
                        [this]() TDB_REQUIRES(lock_) { return is_connected_ || is_stopped_; });
    return is_connected_;
  }
  return wait_for_lease(timeout);
}

bool ReadConfirmer::wait_for_lease(Duration timeout) {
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
    if (const std::optional<Duration> lease = confirm_replicas(std::move(replicas), deadline)) {
      if (*lease > Duration::zero()) {
        lock.lock();
        if (change_count_ == change_count && !replicas_.empty()) {
          lease_deadline_ = start_time + *lease;
        }
      }
      return true;
    }
    TDB_PROBE("cluster.read_not_confirmed");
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

}  // namespace tenantdb::cluster
