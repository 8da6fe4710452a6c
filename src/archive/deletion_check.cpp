#include "archive/deletion_check.h"

#include <algorithm>

#include "archive/chain.h"

namespace tenantdb::archive {

Result<bool> DeletionCheck::is_replaced(const Extent& extent) {
  TDB_ASSIGN(const bool is_passed, is_superseded(extent));
  return is_passed &&
         std::ranges::none_of(coverages_.at(extent.origin.account).gaps, [&](SequenceRange gap) {
           return gap.after < extent.through.sequence && extent.after.sequence < gap.through;
         });
}

Result<bool> DeletionCheck::is_superseded(const Extent& extent) {
  const AccountId account = extent.origin.account;
  if (!coverages_.contains(account)) {
    TDB_ASSIGN(Coverage coverage, find_coverage(account));
    coverages_.emplace(account, std::move(coverage));
  }
  return std::pair(extent.origin.timeline, extent.through.sequence) <= coverages_.at(account).end;
}

Result<DeletionCheck::Coverage> DeletionCheck::find_coverage(AccountId account) {
  TDB_ASSIGN(const AccountListing listing, repository_.list_account(account));
  if (listing.is_purged) {
    return Coverage{{Timeline{UINT64_MAX}, Sequence{UINT64_MAX}}};
  }
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(Chain chain, find_chain(repository_, listing, tip.head, tip.timeline));
  return chain.is_restorable() ? Coverage{{tip.timeline, tip.head.sequence}, std::move(chain.gaps)}
                               : Coverage();
}

}  // namespace tenantdb::archive
