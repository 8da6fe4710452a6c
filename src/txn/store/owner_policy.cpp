#include "txn/store/owner_policy.h"

#include <algorithm>

#include <cmath>
#include "base/probe.h"

namespace tenantdb::txn {
namespace {

// However low the limit, no write stalls for longer than this, unless it is staged.
constexpr Duration kMaxThrottleDelay = 1s;
// Many connections with large commits exceed the limit even so, and their move would fail. Once
// they have been spared kMaxSparedDelay in all, the longer bound applies.
constexpr Duration kMaxSparedDelay = 5s;
constexpr Duration kExtendedThrottleDelay = 1700ms;
// The lock request that follows this delay may also wait for one throttle delay of the holder.
constexpr Duration kMaxDeferredDelay = 500ms;
constexpr Duration kMaxCombinedDelay = 1850ms;
// All staged commits of an account together get at least this rate.
constexpr std::uint64_t kMinStagedBytesPerSecond = std::uint64_t{2} << 20;
constexpr Duration kCommitBurstDuration = 1s;
constexpr std::uint64_t kLargeCommitBytes = std::uint64_t{16} << 10;
// An account that has made no small, or no large, commit for this long counts as having stopped.
constexpr Duration kActivityWindow = 1s;
constexpr Duration kActivityResolution = 10ms;

// From this backlog on, each commit is limited to the rate below, which halves with every further
// file. Commits do not queue behind each other, so a small one waits a millisecond at most.
constexpr std::size_t kMinThrottledBacklog = 8;
constexpr double kBacklogBytesPerSecond = 64 << 20;
constexpr int kMaxBacklogRateHalvings = 8;
constexpr Duration kBacklogPollInterval = 10ms;

// When a write of `byte_count` bytes that starts at `start_time` has used up its share.
TimePoint get_next_turn(TimePoint start_time, std::uint64_t byte_count,
                        std::uint64_t bytes_per_second) {
  using Seconds = std::chrono::duration<double>;
  const Seconds cost(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
  return start_time +
         std::chrono::duration_cast<Duration>(std::min<Seconds>(cost, kMaxSparedDelay));
}

}  // namespace

std::shared_ptr<OwnershipConfirmer> OwnerPolicy::get_confirmer() {
  const std::lock_guard guard(lock_);
  return confirmer_;
}

void OwnerPolicy::set_confirmer(std::shared_ptr<OwnershipConfirmer> confirmer) {
  const std::lock_guard guard(lock_);
  confirmer_.swap(confirmer);
}

std::shared_ptr<ReplicationWindow> OwnerPolicy::get_replication_window() {
  const std::lock_guard guard(lock_);
  return replication_window_;
}

void OwnerPolicy::set_replication_window(std::shared_ptr<ReplicationWindow> window) {
  const std::lock_guard guard(lock_);
  replication_window_.swap(window);
}

void OwnerPolicy::set_write_rate_limit(std::uint64_t bytes_per_second) {
  bytes_per_second_ = bytes_per_second;
  if (bytes_per_second == 0) {
    const std::lock_guard guard(lock_);
    next_staged_commit_time_ = {};
    spared_delay_ = {};
  }
  wake_waiters();
}

void OwnerPolicy::wake_waiters() {
  const std::lock_guard guard(lock_);
  changed_.notify_all();
}

void OwnerPolicy::throttle_commit(std::uint64_t byte_count, bool is_staged, TimePoint start_time,
                                  absl::FunctionRef<bool()> blocks_others, const Term& term) {
  const std::uint64_t bytes_per_second = bytes_per_second_.load(std::memory_order_relaxed);
  if (bytes_per_second == 0) {
    return;
  }
  const bool is_deferred = blocks_others();
  const TimePoint now = runtime_.now();
  std::unique_lock lock(lock_);
  const Duration max_delay =
      spared_delay_ > kMaxSparedDelay ? kExtendedThrottleDelay : kMaxThrottleDelay;
  Duration spared_delay{};
  const auto take_turn = [&](TimePoint& next_time) {
    const TimePoint turn_time = std::max(now, next_time);
    const TimePoint end_time = get_next_turn(turn_time, byte_count, bytes_per_second);
    next_time = std::min(end_time, now + max_delay);
    spared_delay = end_time - next_time;
    return turn_time;
  };
  // A small commit delays the large ones, but itself queues only behind other small ones.
  TimePoint commit_time = take_turn(next_commit_time_);
  if (byte_count < kLargeCommitBytes) {
    commit_time = take_turn(next_small_commit_time_);
  } else if (is_staged) {
    const std::chrono::milliseconds cost(1000 * byte_count /
                                         std::max(bytes_per_second, kMinStagedBytesPerSecond));
    commit_time = next_staged_commit_time_ = std::max(now, next_staged_commit_time_) + cost;
  }
  if (!is_staged && !is_deferred) {
    commit_time = std::min(commit_time, start_time + max_delay);
    spared_delay_ += spared_delay;
  }
  if (is_deferred) {
    deferred_turn_time_ =
        std::min(std::max(commit_time, next_commit_time_),
                 now + std::min(kMaxDeferredDelay, kMaxCombinedDelay - max_delay));
  } else if (commit_time > now) {
    changed_.wait_until(lock, commit_time,
                        [&] { return bytes_per_second_ == 0 || !term.is_active; });
  }
}

void OwnerPolicy::wait_for_deferred_delay(const Term& term) {
  if (!has_write_rate_limit()) {
    return;
  }
  std::unique_lock lock(lock_);
  if (const TimePoint turn_time = deferred_turn_time_; turn_time > runtime_.now()) {
    changed_.wait_until(lock, turn_time, [&] { return bytes_per_second_ == 0 || !term.is_active; });
  }
}

void OwnerPolicy::limit_commit_rate(std::uint64_t commits_per_second, const Term& term) {
  if (commits_per_second == CommitLimits::kUnlimited) {
    return;
  }
  const Duration interval(Duration(1s).count() / commits_per_second);
  const TimePoint now = runtime_.now();
  std::unique_lock lock(lock_);
  last_turn_time_ = std::max(last_turn_time_, now - kCommitBurstDuration) + interval;
  if (const TimePoint turn_time = last_turn_time_; turn_time > now) {
    changed_.wait_until(lock, turn_time, [&] { return !term.is_active; });
  }
}

// Each byte is written about four times, and brings the next checkpoint of all accounts closer.
void OwnerPolicy::limit_large_commits(std::uint64_t byte_count, const Term& term) {
  const TimePoint now = runtime_.now();
  const TimePoint small_commit_time = context_.small_commit_time.load(std::memory_order_relaxed);
  if (byte_count < kLargeCommitBytes) {
    if (now > small_commit_time + kActivityResolution &&
        now > large_commit_time_.load(std::memory_order_relaxed) + kActivityWindow) {
      context_.small_commit_time.store(now, std::memory_order_relaxed);
    }
    return;
  }
  large_commit_time_.store(now, std::memory_order_relaxed);
  const std::uint64_t bytes_per_second = context_.large_commit_pacer.get_bytes_per_second();
  if (bytes_per_second == 0 || now > small_commit_time + kActivityWindow) {
    return;
  }
  std::unique_lock lock(lock_);
  const TimePoint commit_time = std::max(now - kCommitBurstDuration, next_large_commit_time_);
  next_large_commit_time_ =
      std::min(get_next_turn(commit_time, byte_count, bytes_per_second), now + kMaxThrottleDelay);
  if (commit_time > now) {
    TDB_PROBE("store.large_commit_delayed");
    context_.large_commit_pacer.record_delayed_commit(now);
    changed_.wait_until(lock, commit_time, [&] { return !term.is_active; });
  }
}

void OwnerPolicy::record_commit_latency(TimePoint start_time) {
  if (start_time > large_commit_time_.load(std::memory_order_relaxed) + kActivityWindow) {
    const TimePoint now = runtime_.now();
    context_.large_commit_pacer.record_small_commit(now, now - start_time);
  }
}

void OwnerPolicy::limit_compaction_backlog(std::uint64_t byte_count, const engine::Engine& engine,
                                           const Term& term) {
  std::size_t file_count = engine.get_backlog_file_count();
  if (file_count < kMinThrottledBacklog) [[likely]] {
    return;
  }
  TDB_PROBE("store.commit_delayed_for_compaction");
  const int halving_count =
      std::min(static_cast<int>(file_count - kMinThrottledBacklog), kMaxBacklogRateHalvings);
  const std::chrono::duration<double> delay(
      std::ldexp(static_cast<double>(byte_count) / kBacklogBytesPerSecond, halving_count));
  const TimePoint commit_time = runtime_.now() + std::chrono::duration_cast<Duration>(delay);
  while (file_count >= kMinThrottledBacklog && runtime_.now() < commit_time && term.is_active) {
    runtime_.sleep_until(std::min(commit_time, runtime_.now() + kBacklogPollInterval));
    file_count = engine.get_backlog_file_count();
  }
}

}  // namespace tenantdb::txn
