#pragma once

#include <set>

#include "archive/repository.h"
#include "archive/snapshots.h"

namespace tenantdb::archive {

// Adds the account's packed commits to `listing`, at least those after `after`. The servers' states
// tell whose packs have them. `likely_servers` are searched even if their states are missing.
Result<void> add_packed_extents(Repository& repository, const std::set<std::string>& likely_servers,
                                AccountId account, Sequence after, AccountListing& listing,
                                const CancellationCheck& check_cancelled = {});
// Reads only the objects of `servers`, and no older pack if the segments suffice. Returns whether
// one of them has published the account's last commit as its owner, and `listing` has that commit.
Result<bool> add_extents_of_owner(Repository& repository, const std::set<std::string>& servers,
                                  AccountId account, Sequence after, AccountListing& listing,
                                  const CancellationCheck& check_cancelled);

}  // namespace tenantdb::archive
