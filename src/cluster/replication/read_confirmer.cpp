#include "cluster/replication/read_confirmer.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// A confirmation stream can fail although its link does not.
constexpr Duration kRetryDelay = 20ms;

}  // namespace

void ReadConfirmer::set_replicas(Replicas replicas) {
  const std::lock_guard guard(lock_);
  replicas_.swap(replicas);
  has_replicas_ = !replicas_.empty();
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
                        [this] { return is_connected_ || is_stopped_; });
    return is_connected_;
  }
  return true;
}

bool ReadConfirmer::confirm_ownership(Duration timeout) {
  if (!has_replicas_) {
    return true;
  }
  const TimePoint deadline = runtime_.now() + timeout;
  const auto confirm_replica = [deadline](const Replica& replica) {
    return replica.link && replica.link->confirm_feed(replica.feed, deadline);
  };
  for (std::unique_lock lock(lock_); !is_stopped_;) {
    const std::uint64_t change_count = change_count_;
    {
      const Replicas replicas = replicas_;
      lock.unlock();
      if (std::ranges::all_of(replicas, confirm_replica)) {
        return true;
      }
    }
    TDB_PROBE("cluster.read_not_confirmed");
    const TimePoint now = runtime_.now();
    if (now >= deadline) {
      break;
    }
    lock.lock();
    changed_.wait_until(lock, now + kRetryDelay, [&] { return change_count_ != change_count; });
  }
  return false;
}

}  // namespace tenantdb::cluster
