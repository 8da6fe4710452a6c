#include "txn/store/store_context.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::txn {
namespace {

constexpr Duration kWalCapacityTimeout = ReplicaAdmission::kCheckpointTimeout;
constexpr Duration kWalCapacityPollInterval = 5ms;
// Retention limits are kept to within this fraction.
constexpr int kSegmentsPerRetentionLimit = 4;

}  // namespace

Result<void> StoreContext::wait_for_wal_capacity(std::uint64_t byte_count,
                                                 bool is_from_link) const {
  const std::uint64_t limit =
      is_from_link ? replica_admission.get_link_limit(byte_count, get_checkpoint_wal_bytes())
                   : ReplicaAdmission::get_commit_limit(byte_count, get_checkpoint_wal_bytes());
  for (Duration waited{};
       (disk_budget.get_wal_bytes_since_checkpoint() > limit || wal.lacks_space()) && !is_stopping;
       waited += kWalCapacityPollInterval) {
    TDB_PROBE("store.waited_for_checkpoint");
    TDB_TRY(disk_budget.check_write(0, true));
    if (waited >= kWalCapacityTimeout && wal.lacks_space()) {
      return Error{ErrorCode::kNoSpace, "the server's disk is nearly full: the WAL cannot grow"};
    }
    if (waited >= kWalCapacityTimeout) {
      return make_error(ErrorCode::kIoError,
                        "checkpoints do not complete: wal_bytes={} limit_bytes={}",
                        disk_budget.get_wal_bytes_since_checkpoint(), limit);
    }
    runtime.sleep_for(kWalCapacityPollInterval);
  }
  return {};
}

Backpressure StoreContext::update_backpressure() {
  const bool has_lagging_spill =
      lagging_spill_count > 0 ||
      (is_spilling_largest_queues &&
       unapplied_budget.get_used_bytes() > unapplied_budget.get_limit_bytes() / 2 * 3);
  return std::max(
      replica_admission.update_spill_backpressure(runtime.now(), has_lagging_spill),
      replica_admission.update_backpressure(
          runtime.now(), disk_budget.get_wal_bytes_since_checkpoint(), get_checkpoint_wal_bytes()));
}

Result<void> StoreContext::reserve_wal_space(std::uint64_t byte_count) const {
  for (Duration waited{}; !wal.try_reserve_space(byte_count); waited += kWalCapacityPollInterval) {
    if (is_stopping) {
      return Error{ErrorCode::kNotOwner, "the server is stopping"};
    }
    if (waited >= kWalCapacityTimeout) {
      return make_error(ErrorCode::kNoSpace,
                        "the server's disk {}: the WAL cannot grow: required_bytes={}",
                        wal.lacks_space() ? "is nearly full" : "is too slow", byte_count);
    }
    runtime.sleep_for(kWalCapacityPollInterval);
  }
  return {};
}

std::uint64_t StoreContext::get_checkpoint_wal_bytes() const {
  return txn::get_checkpoint_wal_bytes(options, disk_budget.get_total_bytes());
}

std::uint64_t StoreContext::get_max_segment_bytes() const {
  return std::min({options.log_segment_bytes, options.log_target_bytes / kSegmentsPerRetentionLimit,
                   options.log_retention_bytes / kSegmentsPerRetentionLimit});
}

Duration StoreContext::get_max_segment_age() const {
  return options.log_retention_age / kSegmentsPerRetentionLimit;
}

std::uint64_t StoreContext::get_max_tail_bytes() const {
  return std::min(
      {options.account_min_flush_bytes, options.account_flush_bytes, get_max_segment_bytes()});
}

std::uint64_t get_checkpoint_wal_bytes(const StoreOptions& options,
                                       std::uint64_t disk_total_bytes) {
  return std::min(options.checkpoint_wal_bytes, disk_total_bytes / 32);
}

std::string get_copies_directory(const StoreOptions& options) {
  return options.directory + "/accounts";
}

std::string get_shared_directory(const StoreOptions& options) {
  return options.directory + "/shared";
}

std::string get_copy_name(CopyKey key) {
  return fmt::format("{:016x}-{:016x}", to_number(key.account), to_number(key.copy));
}

std::string get_copy_directory(const StoreOptions& options, CopyKey key) {
  return get_copies_directory(options) + "/" + get_copy_name(key);
}

}  // namespace tenantdb::txn
