#pragma once

#include <functional>

#include "archive/chain.h"
#include "archive/commit_batch.h"

// A second copy of the records that write logins. A restore to a time before a lost segment or pack
// reads it, so that it revives no password that the lost commits have replaced.
namespace tenantdb::archive {

// Whether a record of the system database writes a login.
using LoginRecordFilter = std::function<Result<bool>(const changelog::Record&)>;

// Must precede the upload of `batch`. Sends no request unless `filter` selects a record.
Result<void> write_login_changes(Repository& repository, const CommitBatch& batch,
                                 const LoginRecordFilter& filter);
// Writes the changes of `batch` again if `chain` lacks a retained one up to `through`.
Result<void> repair_login_changes(Repository& repository, const Chain& chain,
                                  const CommitBatch& batch, Sequence through,
                                  const LoginRecordFilter& filter);
// Visits the copied records of `chain` within `range`, in order. `range` may exceed the chain.
Result<void> visit_login_changes(Repository& repository, const Chain& chain, SequenceRange range,
                                 changelog::RecordVisitor visitor);

}  // namespace tenantdb::archive
