#pragma once

#include "archive/chain.h"
#include "archive/snapshots.h"

// Deletes objects under an account's prefix. A marker comes first, and says what is to go: a floor
// or a tombstone. So any later call completes an interrupted one.
namespace tenantdb::archive {

// Returns the highest floor that leaves `base` restorable, with all later commits readable.
Result<Sequence> find_floor_of(Repository& repository, const Snapshot& base);
// Deletes what lies below the floor of `chain`, which ends in `timeline`, and incomplete snapshots.
Result<void> delete_expired_objects(Repository& repository, AccountId account,
                                    const AccountListing& listing, const Chain& chain,
                                    Timeline timeline, const CancellationCheck& check_cancelled);
// If the account has a tombstone, deletes all its other objects.
Result<void> delete_purged_objects(Repository& repository, AccountId account,
                                   const CancellationCheck& check_cancelled);
// Deletes the snapshots of `listing` whose head is `sequence`, also the incomplete ones.
Result<void> delete_snapshots_at(Repository& repository, AccountId account,
                                 const AccountListing& listing, Timeline timeline,
                                 Sequence sequence, const CancellationCheck& check_cancelled);

}  // namespace tenantdb::archive
