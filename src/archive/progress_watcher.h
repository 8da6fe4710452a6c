#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "txn/account.h"

namespace tenantdb::archive {

// Tells which of many copies have advanced, without visiting the others. Used by one task at a
// time.
class ProgressWatcher {
 public:
  ProgressWatcher();
  ~ProgressWatcher();

  // Replaces any other copy of the same account.
  void watch_copy(std::shared_ptr<txn::Account> copy);
  void unwatch_account(AccountId id);
  // The accounts whose Progress has changed since the last call.
  std::vector<AccountId> take_changed_accounts();

 private:
  class Watch;

  SpinLock lock_;
  std::vector<AccountId> changed_ids_ TDB_GUARDED_BY(lock_);
  std::map<AccountId, std::unique_ptr<Watch>> watches_;
};

}  // namespace tenantdb::archive
