#pragma once

#include <map>

#include "archive/commit_batch.h"
#include "archive/repository.h"
#include "archive/snapshots.h"

// A pack holds the recent commits of many accounts of one server, until their segments do.
namespace tenantdb::archive {

struct PackEntry {
  std::string account_name;
  Extent extent;
};

// Returns the pack's key.
Result<std::string> write_pack(Repository& repository, std::string_view server,
                               const std::vector<CommitBatch>& batches);
// Deletes the packs of `server` from before `time` whose commits the accounts' own objects restore.
Result<void> delete_old_packs(Repository& repository, std::string_view server, WallTime time,
                              const CancellationCheck& check_cancelled);

// The indexes of all packs.
struct PackCatalog {
  std::map<AccountId, std::vector<PackEntry>> accounts;
  std::vector<Error> damage;  // One for each pack whose index is damaged.
};

Result<PackCatalog> read_pack_catalog(Repository& repository);

}  // namespace tenantdb::archive
