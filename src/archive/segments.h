#pragma once

#include <map>

#include "archive/chain.h"
#include "archive/commit_batch.h"

// A segment holds consecutive commits of one account, and an index of their databases.
namespace tenantdb::archive {

// Returns once it has read the segment back.
Result<void> write_segment(Repository& repository, const CommitBatch& batch);
Result<std::string> read_account_name(Repository& repository, const Extent& segment);

using FirstPositions = std::map<DatabaseId, LogPosition>;
Result<FirstPositions> read_first_positions(Repository& repository, const Extent& segment);

}  // namespace tenantdb::archive
