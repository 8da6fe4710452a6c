#include "cluster/replication/transfer_scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// Shares of the pinned-bytes budget. Snapshots may take the first; the rest is for growing tails.
constexpr double kAdmissionShare = 0.6;
constexpr double kThrottleShare = 0.8;
// A repair that does not fit is charged at most kRepairShare, and admitted up to the second share.
constexpr double kRepairShare = 0.1;
constexpr double kRepairAdmissionShare = 0.75;
// While placements yield to commits, one starts only alone, or this long after the previous one.
constexpr Duration kYieldingAdmissionInterval = 10s;
// Between two checks of a yielding sender's turn.
constexpr Duration kMinYieldDelay = 100us;
constexpr Duration kMaxYieldDelay = 50ms;

Duration get_send_duration(std::size_t byte_count, double bytes_per_second) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(static_cast<double>(byte_count) / bytes_per_second));
}

}  // namespace

TransferScheduler::TransferScheduler(Runtime& runtime, txn::Store& store,
                                     const ClusterOptions& options)
    : runtime_(runtime),
      store_(store),
      budget_bytes_(
          std::min(options.pinned_bytes_budget, store.get_statistics().disk_total_bytes / 4)),
      max_rate_(static_cast<double>(options.transfer_bytes_per_second)),
      send_slots_{RankedSlots(options.max_transfer_count), RankedSlots(options.max_transfer_count)},
      receive_slots_{RankedSlots(options.max_transfer_count),
                     RankedSlots(options.max_transfer_count)} {}

Result<TransferScheduler::Slot> TransferScheduler::acquire_send_slot(TransferPurpose purpose,
                                                                     RankedSlots::Rank rank,
                                                                     TimePoint deadline) {
  if (Slot slot = send_slots_.at(to_number(purpose)).acquire_slot(rank, deadline)) {
    return slot;
  }
  return Error{ErrorCode::kResourceExhausted, "waiting for other transfers from the source"};
}

Result<TransferScheduler::Slot> TransferScheduler::acquire_receive_slot(TransferPurpose purpose) {
  if (Slot slot = receive_slots_.at(to_number(purpose)).acquire_slot({}, runtime_.now())) {
    return slot;
  }
  return Error{ErrorCode::kResourceExhausted, "waiting for other transfers to the destination"};
}

Result<void> TransferScheduler::admit_snapshot(TransferPurpose purpose, std::uint64_t byte_count,
                                               PinnedBytes& pinned) {
  const auto get_share_bytes = [this](double share) {
    return static_cast<std::uint64_t>(share * static_cast<double>(budget_bytes_));
  };
  std::uint64_t limit = get_share_bytes(kAdmissionShare);
  std::uint64_t charge = std::min(byte_count, limit);
  const std::lock_guard guard(mutex_);
  // In this order, since a snapshot counts as released before it stops counting as pinned.
  std::uint64_t other_bytes = pinned_bytes_ - pinned.get_size();
  other_bytes += store_.get_released_snapshot_bytes();
  const TimePoint now = runtime_.now();
  const bool is_placement = purpose == TransferPurpose::kPlacement;
  if (is_placement && other_bytes > 0 && now < next_admission_time_ &&
      commit_pressure_->get_placement_rate(now)) {
    return Error{ErrorCode::kResourceExhausted, "waiting for commits, which fill a link"};
  }
  if (other_bytes + charge > limit && purpose == TransferPurpose::kRepair) {
    limit = get_share_bytes(kRepairAdmissionShare);
    charge = std::min(charge, get_share_bytes(kRepairShare));
  }
  if (other_bytes + charge > limit) {
    return make_error(ErrorCode::kResourceExhausted,
                      "waiting for the pinned-bytes budget: pinned_bytes={} snapshot_bytes={} "
                      "pinned_bytes_budget={}",
                      other_bytes, byte_count, budget_bytes_);
  }
  pinned.set_size(charge);
  if (is_placement) {
    next_admission_time_ = now + kYieldingAdmissionInterval;
  }
  return {};
}

DiskPressure TransferScheduler::get_disk_pressure() const {
  const std::uint64_t pinned_bytes = pinned_bytes_;
  if (pinned_bytes > budget_bytes_) {
    return DiskPressure::kAbortTransfers;
  }
  return static_cast<double>(pinned_bytes) > kThrottleShare * static_cast<double>(budget_bytes_)
             ? DiskPressure::kThrottleWriters
             : DiskPressure::kNormal;
}

void TransferScheduler::pace_transfer(std::size_t byte_count) {
  if (max_rate_ <= 0) {
    return;
  }
  std::unique_lock lock(mutex_);
  const TimePoint now = runtime_.now();
  const TimePoint send_time = std::max(now, next_send_time_);
  next_send_time_ = send_time + get_send_duration(byte_count, max_rate_);
  lock.unlock();
  if (send_time > now) {
    runtime_.sleep_until(send_time);
  }
}

// A turn is an offset in bytes. A time that was computed at the lowest rate would hold a copy's
// streams for seconds after the rate has risen.
void TransferScheduler::yield_to_commits(std::size_t byte_count) {
  for (std::optional<std::uint64_t> offset;;) {
    const std::optional<double> placement_rate =
        commit_pressure_->get_placement_rate(runtime_.now());
    if (!placement_rate) {
      return;
    }
    // The throttle's delay is bounded, so writers can exceed their limit and queue for the link.
    const bool has_long_wait = commit_pressure_->has_long_wait(runtime_.now());
    const double rate = *placement_rate + (has_long_wait ? 0 : static_cast<double>(released_rate_));
    std::unique_lock lock(mutex_);
    const TimePoint now = runtime_.now();
    const double new_bytes = rate * to_seconds(now - std::exchange(grant_time_, now));
    granted_bytes_ += static_cast<std::uint64_t>(
        std::min(std::ceil(new_bytes), static_cast<double>(requested_bytes_ - granted_bytes_)));
    if (!offset) {
      TDB_PROBE("cluster.transfer_yielded_to_commits");
      offset = std::exchange(requested_bytes_, requested_bytes_ + byte_count);
    }
    if (*offset <= granted_bytes_) {
      return;
    }
    const Duration delay = get_send_duration(*offset - granted_bytes_, rate);
    lock.unlock();
    runtime_.sleep_for(std::clamp(delay, kMinYieldDelay, kMaxYieldDelay));
  }
}

}  // namespace tenantdb::cluster
