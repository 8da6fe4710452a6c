#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "txn/store/account_copy.h"

namespace tenantdb::txn {

// A store's copies. Thread-safe.
class CopyTable {
 public:
  using Copies = std::vector<std::shared_ptr<AccountCopy>>;

  // Fails if the key is taken or the table is closed. A new copy's creation is written to the WAL
  // before anyone can find the copy.
  Result<void> insert(const std::shared_ptr<AccountCopy>& copy, bool is_new);
  std::shared_ptr<AccountCopy> find(CopyKey key) const;
  Copies list() const;
  // Requires: the copy's deletion is durable.
  void mark_deleted(const std::shared_ptr<AccountCopy>& copy);
  // Queues the removal of the deleted copies' files that are no longer in use. Suspends.
  void release_deleted(ScratchSpace& scratch);
  std::uint64_t get_deleted_commit_count() const;
  // Refuses later insertions, and returns all copies, deleted ones too.
  Copies close();

 private:
  mutable Mutex mutex_;
  std::map<CopyKey, std::shared_ptr<AccountCopy>> copies_ TDB_GUARDED_BY(mutex_);
  Copies deleted_copies_ TDB_GUARDED_BY(mutex_);
  std::uint64_t deleted_commit_count_ TDB_GUARDED_BY(mutex_) = 0;
  bool is_closed_ TDB_GUARDED_BY(mutex_) = false;
};

}  // namespace tenantdb::txn
