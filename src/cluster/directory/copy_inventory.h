#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/local_records.h"
#include "cluster/directory/registration.h"
#include "cluster/directory/registry.h"
#include "cluster/status.h"

namespace tenantdb::cluster {

// Matches the copies on this server's disk with the directory. A copy that the directory does not
// explain is set aside: it gets no role, and only an operator's command deletes it. Thread-safe.
class CopyInventory {
 public:
  struct Assignment {
    AccountRecord record;
    std::vector<std::shared_ptr<txn::Account>> copies;  // Empty if the record's copy is missing.
    bool may_be_outdated = false;                       // As in CopyLabel.
  };
  // Whether this process uses the account's copies, or is creating the account.
  using UsageTest = absl::FunctionRef<bool(const std::string& name, AccountId id)>;

  class Host {
   public:
    // Both end the account's role on this server, if it has one. The first deletes its copies.
    virtual void drop_copies(AccountId id) = 0;
    virtual void set_copies_aside(AccountId id) = 0;
    // Returns the newest version of the account's record that `server` has seen, if any.
    virtual Result<std::optional<AccountRecord>> ask_for_record(const std::string& server,
                                                                AccountId id) = 0;

   protected:
    ~Host() = default;
  };

  CopyInventory(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                Registration& registration, LocalRecords& local_records, txn::Store& store,
                std::string server, Host& host);

  // Returns the records that name this server or explain one of its copies. Deletes the unused
  // copies of accounts that were dropped or never created.
  Result<std::vector<Assignment>> match_copies(UsageTest is_in_use);

  // Whether the directory now explains a copy that is set aside, so that match_copies() is due.
  Result<bool> has_new_explanation() const;

  // As of the last match_copies(). These never suspend.
  std::vector<UnexplainedCopy> list_unexplained_copies() const;
  bool is_unexplained(AccountId id) const;

  // These fail with kNotFound unless the account `name` has an unexplained copy. Each applies
  // to one account: of several with that name, adopt_copy() takes the one that the directory names
  // or else the latest, and discard_copies() the one that it would take last.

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
  // The copies of each such account, in the order of preference for adopt_copy().
  Result<std::vector<StoredAccount>> find_unexplained_accounts(const std::string& name) const;
  // Fails unless the copies that this owner may have published after `record` know of nothing
  // newer. `silent_servers` saves asking one of them again.
  Result<void> check_pending_standbys(const AccountRecord& record, const CopyLabel& label,
                                      std::set<std::string>& silent_servers);
  Result<void> mark_as_outdated(const Copies& copies, bool may_be_outdated);

  Runtime& runtime_;
  const Registry registry_;
  DirectoryWriter& writer_;
  Registration& registration_;
  LocalRecords& local_records_;
  txn::Store& store_;
  const std::string server_;
  Host& host_;
  mutable ThreadMutex mutex_;
  std::map<AccountId, UnexplainedCopy> unexplained_copies_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
