#include "cluster/copy_order.h"

#include <utility>

#include "cluster/directory/copy_label.h"
#include "cluster/epoch.h"
#include "cluster/lineage.h"
#include "cluster/log_epoch.h"

namespace tenantdb::cluster {
namespace {

struct CopyRank {
  Sequence sequence{};
  std::optional<LogEnd> end;
  bool is_omitted = false;  // A recovery has continued without its last commits.
  bool is_newest = false;   // It has all that the last recovery has kept.
};

CopyRank rank_copy(const AccountRecord& record, txn::Account& copy) {
  CopyRank rank{copy.get_progress().durable, find_log_end(copy)};
  const Lineage lineage = rank.end ? classify_lineage(record, *rank.end) : Lineage::kUnknown;
  rank.is_omitted = lineage == Lineage::kAbandoned || lineage == Lineage::kUnverified ||
                    (lineage == Lineage::kUnknown && get_label(copy).has_diverged);
  // A candidate may have been removed before it had received those commits.
  bool has_kept_commits = !rank.end;
  if (!record.recoveries.empty()) {
    const Recovery& recovery = record.recoveries.back();
    has_kept_commits = rank.sequence >= recovery.actual_end.value_or(recovery.kept_end).sequence;
  }
  rank.is_newest = lineage == Lineage::kCurrent || (!rank.is_omitted && has_kept_commits &&
                                                    (lineage == Lineage::kInherited || !rank.end));
  return rank;
}

}  // namespace

// Sequences do not order two logs that a recovery has separated.
bool is_later_copy(const AccountRecord& record, txn::Account& copy, txn::Account& other) {
  const CopyRank rank = rank_copy(record, copy);
  const CopyRank other_rank = rank_copy(record, other);
  if ((rank.is_newest && other_rank.is_omitted) || (rank.is_omitted && other_rank.is_newest)) {
    return rank.is_newest;
  }
  if (!rank.end || !other_rank.end) {
    return rank.sequence > other_rank.sequence;
  }
  return std::pair(split_epoch(rank.end->epoch).recovery_count, rank.sequence) >
         std::pair(split_epoch(other_rank.end->epoch).recovery_count, other_rank.sequence);
}

}  // namespace tenantdb::cluster
