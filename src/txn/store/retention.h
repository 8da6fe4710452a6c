#pragma once

#include <optional>
#include <vector>

#include "base/sync.h"
#include "changelog/log_set.h"
#include "txn/store/account_log.h"
#include "txn/store/history_age.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Decides how much of one copy's history stays. Thread-safe.
class Retention {
 public:
  Retention(StoreContext& context, const AccountLog& log, std::vector<HistoryAge::Mark> age_marks);

  changelog::RetentionPolicy compute_policy();
  // Call it once `policy` has been applied to files that were flushed through `flushed`.
  void mark_applied(const changelog::RetentionPolicy& policy, Sequence flushed,
                    const StorageSummary& remaining);
  // Whether the policy may remove anything, so that a closed copy is worth opening.
  bool is_due(const StorageSummary& summary);
  std::vector<HistoryAge::Mark> get_age_marks() const;
  // A lower bound of the newest bytes of `logs` that stay without any pin.
  std::uint64_t count_kept_bytes(const changelog::LogSet& logs) const;

 private:
  std::uint64_t get_max_database_bytes() const;

  StoreContext& context_;
  const AccountLog& log_;

  mutable SpinLock lock_;
  HistoryAge age_ TDB_GUARDED_BY(lock_);
  // Set while the history exceeds its target because the commits after this one had to stay.
  std::optional<Sequence> spared_after_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
