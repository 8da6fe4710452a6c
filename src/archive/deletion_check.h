#pragma once

#include <map>

#include "archive/repository.h"

namespace tenantdb::archive {

// Decides whether packed commits may be deleted, from listings of their accounts' own objects. It
// lists each account once, so it can only be too cautious about later changes.
class DeletionCheck {
 public:
  explicit DeletionCheck(Repository& repository) : repository_(repository) {}

  // Whether segments have each commit of `extent` that is not expired, erased or abandoned, and the
  // account is restorable without it. True for a purged account.
  Result<bool> is_replaced(const Extent& extent);
  // Whether the account is restorable at least as far as `extent` without it, even across a gap.
  Result<bool> is_superseded(const Extent& extent);

 private:
  struct Coverage {
    std::pair<Timeline, Sequence> end;  // Zero unless the account is restorable.
    std::vector<SequenceRange> gaps;
  };

  Result<Coverage> find_coverage(AccountId account);

  Repository& repository_;
  std::map<AccountId, Coverage> coverages_;
};

}  // namespace tenantdb::archive
