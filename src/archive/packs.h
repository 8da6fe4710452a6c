#pragma once

#include <map>
#include <set>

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

// The indexes of packs.
struct PackCatalog {
  std::map<AccountId, std::vector<PackEntry>> accounts;
  std::vector<Error> damage;  // One for each pack whose index is damaged.
};

// Reads the packs under `prefix` that were written since `start_time`.
Result<PackCatalog> read_pack_catalog(Repository& repository,
                                      const std::string& prefix = kPackPrefix,
                                      WallTime start_time = WallTime::min());
// Adds the commits that `servers` have packed since the last segment of `listing`.
Result<void> add_packed_extents(Repository& repository, const std::set<std::string>& servers,
                                AccountId account, AccountListing& listing);

}  // namespace tenantdb::archive
