#pragma once

#include <optional>

#include "cluster/replication/context.h"
#include "txn/account.h"

// How an operator's recovery continues a copy from all sources; see journal/recovery.md.
namespace tenantdb::cluster {

// Whether `result` says that the logs end before the archive's snapshot, so a new copy is needed.
bool requires_snapshot(const Result<void>& result);

struct RecoveredLog {
  Result<bool> has_all_commits = false;  // As the result of fetch_witness_log().
  // Fails if an intact source still has commits of the newest lineage that the copy lacks.
  Result<void> completion;
  std::optional<LogEnd> end;  // Unset if the last commit is unreadable.
};

// Passes if the archive has supplied its commits, or lacks an intact copy of them. Any other error
// refuses the recovery.
Result<void> check_archive_result(const AccountRecord& record, const Result<void>& result);

// Adds the commits of the witnesses' logs and the archive. Requires: nothing else writes to `copy`.
RecoveredLog recover_log(ReplicationContext& context, const AccountRecord& record,
                         txn::Account& copy);

}  // namespace tenantdb::cluster
