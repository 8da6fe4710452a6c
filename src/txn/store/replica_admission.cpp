#include "txn/store/replica_admission.h"

#include <algorithm>

namespace tenantdb::txn {
namespace {

// For the records that are sequenced before the backpressure reaches their owners.
constexpr std::uint64_t kInFlightBytes = std::uint64_t{64} << 20;
// Links may fill these parts of the checkpoint size whatever the WAL's size, so that the server's
// own commits cannot starve them.
constexpr std::uint64_t kLargeCommitShareDivisor = 4;
constexpr std::uint64_t kSmallCommitShareDivisor = 2;

}  // namespace

std::uint64_t ReplicaAdmission::get_commit_limit(std::uint64_t byte_count,
                                                 std::uint64_t checkpoint_bytes) {
  return (byte_count >= kLargeWriteBytes ? 2 : 3) * checkpoint_bytes;
}

std::uint64_t ReplicaAdmission::get_link_limit(std::uint64_t byte_count,
                                               std::uint64_t checkpoint_bytes) const {
  return has_checkpoint_failed_ ? get_commit_limit(byte_count, checkpoint_bytes)
                                : 4 * checkpoint_bytes + kInFlightBytes;
}

void ReplicaAdmission::record_checkpoint(std::uint64_t link_bytes) {
  const std::lock_guard guard(lock_);
  checkpointed_link_bytes_ = link_bytes;
  has_checkpoint_failed_ = false;
  checkpoint_deadline_ = kNoDeadline;
}

Backpressure ReplicaAdmission::update_backpressure(TimePoint now, std::uint64_t wal_bytes,
                                                   std::uint64_t checkpoint_bytes) {
  const std::lock_guard guard(lock_);
  const std::uint64_t link_bytes = link_bytes_ - checkpointed_link_bytes_;
  if (wal_bytes <= get_commit_limit(kLargeWriteBytes, checkpoint_bytes) ||
      link_bytes <= checkpoint_bytes / kLargeCommitShareDivisor) {
    return Backpressure::kNone;
  }
  checkpoint_deadline_ = std::min(checkpoint_deadline_, now + kCheckpointTimeout);
  if (now >= checkpoint_deadline_) {
    has_checkpoint_failed_ = true;
  }
  if (has_checkpoint_failed_) {
    return Backpressure::kNone;
  }
  const bool is_full = wal_bytes > get_commit_limit(0, checkpoint_bytes) &&
                       link_bytes > checkpoint_bytes / kSmallCommitShareDivisor;
  return is_full ? Backpressure::kAllCommits : Backpressure::kLargeCommits;
}

Backpressure ReplicaAdmission::update_spill_backpressure(TimePoint now, bool has_lagging_spill) {
  const std::lock_guard guard(lock_);
  spill_deadline_ =
      has_lagging_spill ? std::min(spill_deadline_, now + kCheckpointTimeout) : kNoDeadline;
  return has_lagging_spill && now < spill_deadline_ ? Backpressure::kLargeCommits
                                                    : Backpressure::kNone;
}

}  // namespace tenantdb::txn
