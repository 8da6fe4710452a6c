#pragma once

#include "archive/packs.h"
#include "archive/server_state.h"

// What an archive reveals about objects that it has lost. An account's own objects cannot show that
// its newest one is missing.
namespace tenantdb::archive {

struct RestoreEvidence {
  // By the last state of any server that lists the account.
  std::optional<ArchivedPosition> position;
  WallTime position_time;
  // The last commits that servers have reported as archived or packed, also as former owners.
  std::vector<std::pair<Origin, Head>> heads;
  // A pack with a damaged index, which may continue the account's objects. It holds no commit from
  // before `last_intact_time`.
  std::string damaged_pack_key;
  WallTime last_intact_time = WallTime::max();
};

// Requires: `states` were read before `catalog`, which has an entry for each listed account.
std::map<AccountId, RestoreEvidence> collect_evidence(
    const std::map<std::string, PublishedState>& states, const PackCatalog& catalog);
// As find_tip(), but also for commits whose objects are missing. A chain then ends with a gap.
Tip find_attested_tip(const AccountListing& listing, const RestoreEvidence& evidence);

}  // namespace tenantdb::archive
