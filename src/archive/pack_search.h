#pragma once

#include <set>

#include "archive/repository.h"

namespace tenantdb::archive {

// Adds the account's packed commits to `listing`, at least those after `after`. The servers' states
// tell whose packs have them. `likely_servers` are searched even if their states are missing.
Result<void> add_packed_extents(Repository& repository, const std::set<std::string>& likely_servers,
                                AccountId account, Sequence after, AccountListing& listing);

}  // namespace tenantdb::archive
