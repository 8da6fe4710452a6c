#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/local_records.h"
#include "cluster/directory/registration.h"
#include "cluster/directory/registry.h"
#include "cluster/dropped_copy_retainer.h"
#include "cluster/status.h"

namespace tenantdb::cluster {

// Matches the copies on this server's disk with the directory. A copy that the directory does not
// explain is set aside: it gets no role, and only an operator's command deletes it. Thread-safe.
class CopyInventory {
 public:
  struct Assignment {
    AccountRecord record;
    std::vector<std::shared_ptr<txn::Account>> copies;  // Empty if the record's copy is missing.
  };
  // Whether this process uses the account's copies, or is creating the account.
  using UsageTest = absl::FunctionRef<bool(const std::string& name, AccountId id)>;

  CopyInventory(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                Registration& registration, LocalRecords& local_records, txn::Store& store,
                DroppedCopyRetainer* retainer, std::string server);

  // Returns the records that name this server or explain one of its copies. Deletes the unused
  // copies of accounts that were dropped or never created.
  Result<std::vector<Assignment>> match_copies(UsageTest is_in_use);

  // Whether the directory now explains a copy that is set aside, so that match_copies() is due.
  Result<bool> has_new_explanation() const;

  // As of the last match_copies(). These never suspend.
  std::vector<UnexplainedCopy> list_unexplained_copies() const;
  bool is_unexplained(AccountId id) const;

  // These fail with kNotFound unless the account `name` has an unexplained copy.

  // Writes a record in which that copy is the owner and the only one. Call match_copies() next.
  Result<void> adopt_copy(const std::string& name);
  Result<void> discard_copies(const std::string& name, UsageTest is_in_use);

 private:
  using Copies = std::vector<std::shared_ptr<txn::Account>>;

  struct StoredAccount {
    CopyLabel label;  // The newest among `copies`.
    Copies copies;
  };

  // For an account without a record. Deletes unused copies, and returns true, if it is gone.
  Result<bool> remove_if_dropped(const StoredAccount& account, bool is_in_use);
  std::map<AccountId, StoredAccount> list_stored_accounts() const;
  Result<Copies> find_unexplained_copies(const std::string& name) const;

  Runtime& runtime_;
  const Registry registry_;
  DirectoryWriter& writer_;
  Registration& registration_;
  LocalRecords& local_records_;
  txn::Store& store_;
  DroppedCopyRetainer* const retainer_;  // May be null.
  const std::string server_;
  mutable ThreadMutex mutex_;
  std::map<AccountId, UnexplainedCopy> unexplained_copies_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
