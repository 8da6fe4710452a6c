#include "archive/deletion_check.h"

#include <algorithm>

#include "archive/chain.h"

namespace tenantdb::archive {

Result<bool> DeletionCheck::is_replaced(const Extent& extent) {
  const AccountId account = extent.origin.account;
  if (!coverages_.contains(account)) {
    TDB_ASSIGN(Coverage coverage, find_coverage(account));
    coverages_.emplace(account, std::move(coverage));
  }
  const Coverage& coverage = coverages_.at(account);
  return std::pair(extent.origin.timeline, extent.through.sequence) <= coverage.end &&
         std::ranges::none_of(coverage.gaps, [&](SequenceRange gap) {
           return gap.after < extent.through.sequence && extent.after.sequence < gap.through;
         });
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
