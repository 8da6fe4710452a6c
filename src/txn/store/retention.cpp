#include "txn/store/retention.h"

#include <algorithm>

namespace tenantdb::txn {
namespace {

using changelog::RetentionPolicy;

// The disk has headroom while commits could fill the WAL for this many more checkpoints.
constexpr std::uint64_t kHeadroomCheckpointCount = 4;

bool exceeds_target(const StorageSummary& summary, const RetentionPolicy& policy) {
  return summary.largest_log_bytes > policy.target_database_bytes ||
         summary.oldest_log_time < policy.oldest_time;
}

}  // namespace

Retention::Retention(StoreContext& context, const AccountLog& log,
                     std::vector<HistoryAge::Mark> age_marks)
    : context_(context),
      log_(log),
      age_(context.options.log_min_age, std::move(age_marks), context.runtime.now()) {}

std::uint64_t Retention::get_max_database_bytes() const {
  const StoreOptions& options = context_.options;
  return std::cmp_less(context_.disk_budget.get_usable_bytes(),
                       kHeadroomCheckpointCount * context_.get_checkpoint_wal_bytes())
             ? std::min(options.log_retention_bytes, options.log_target_bytes)
             : options.log_retention_bytes;
}

std::uint64_t Retention::count_kept_bytes(const changelog::LogSet& logs) const {
  std::unique_lock lock(lock_);
  const Sequence recent_after = age_.get_last_old_sequence();
  lock.unlock();
  return std::min({logs.get_bytes_after(recent_after), get_max_database_bytes(),
                   context_.max_account_log_bytes.load()});
}

RetentionPolicy Retention::compute_policy() {
  const StoreOptions& options = context_.options;
  const Sequence applied = log_.get_applied_head().sequence;
  RetentionPolicy policy{
      .max_database_bytes = get_max_database_bytes(),
      .max_total_bytes = context_.max_account_log_bytes,
      .target_database_bytes = options.log_target_bytes,
      .oldest_time = context_.runtime.get_wall_time() -
                     std::chrono::duration_cast<WallTime::duration>(options.log_retention_age),
      .pinned_after = log_.get_pinned_sequence().value_or(applied),
      .find_current_pin = [this] { return log_.get_pinned_sequence(); }};
  const std::lock_guard guard(lock_);
  policy.recent_after = age_.update_marks(applied, context_.runtime.now());
  return policy;
}

void Retention::mark_applied(const RetentionPolicy& policy, Sequence flushed,
                             const StorageSummary& remaining) {
  const std::lock_guard guard(lock_);
  spared_after_.reset();
  if (exceeds_target(remaining, policy)) {
    spared_after_ = std::min({policy.recent_after, policy.pinned_after, flushed});
  }
}

bool Retention::is_due(const StorageSummary& summary) {
  const RetentionPolicy policy = compute_policy();
  const std::lock_guard guard(lock_);
  return summary.log_bytes > policy.max_total_bytes ||
         summary.largest_log_bytes > policy.max_database_bytes ||
         (exceeds_target(summary, policy) &&
          spared_after_ != std::min(policy.recent_after, policy.pinned_after));
}

std::vector<HistoryAge::Mark> Retention::get_age_marks() const {
  const std::lock_guard guard(lock_);
  return age_.get_marks();
}

}  // namespace tenantdb::txn
