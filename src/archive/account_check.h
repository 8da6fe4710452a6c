#pragma once

#include "archive/chain.h"
#include "archive/login_changes.h"
#include "archive/snapshots.h"

namespace tenantdb::archive {

// Reads the objects that a restore of the account's latest state needs. It also reads the earlier
// ones or, if those are large, a share that `check_number` rotates. Marks the damaged ones, so that
// the next update replaces them, and describes them and the missing ones in the result. Rewrites
// the missing copies of login changes from the segments that it reads.
Result<std::string> mark_damaged_objects(Repository& repository, AccountId account,
                                         std::uint64_t check_number,
                                         const LoginRecordFilter& is_login_record,
                                         const CancellationCheck& check_cancelled);
// Returns whether `snapshot` is damaged and now has a marker, which makes all readers skip it.
Result<bool> mark_damaged_snapshot(Repository& repository, const Snapshot& snapshot,
                                   const CancellationCheck& check_cancelled);

}  // namespace tenantdb::archive
