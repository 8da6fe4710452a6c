#pragma once

#include <string>
#include <vector>

#include "changelog/log_set.h"
#include "txn/account.h"
#include "txn/store/store_context.h"

// A database's first change log segment usually ends after the commits that a snapshot omits. The
// snapshot then has only its suffix, which begins with the last such commit and is named as a
// segment that begins there. See journal/copy-cost.md.
//
// For both functions, `directory` holds the snapshot, and `logs` are its change logs after
// remove_archived_files(omitted). Both suspend.
namespace tenantdb::txn {

// Replaces segments in `files` and `logs` by their suffixes. A segment stays whole after an error,
// and once the search has taken too long.
void link_segment_suffixes(StoreContext& context, const std::string& directory,
                           SequenceRange omitted, changelog::LogSet& logs,
                           std::vector<SnapshotFile>& files);

// Replaces segments in `logs` by the suffixes that have arrived. Returns whether there were any.
Result<bool> adopt_segment_suffixes(StoreContext& context, const std::string& directory,
                                    SequenceRange omitted, changelog::LogSet& logs);

}  // namespace tenantdb::txn
