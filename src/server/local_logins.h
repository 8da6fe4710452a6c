#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "txn/store.h"

namespace tenantdb::server {

// As of the copy's applied commit. Opens the copy.
Result<std::vector<std::string>> list_logins(txn::Account& copy);

// Finds logins in this server's own copies, for the time in which the directory is unavailable.
// It holds nothing, and opens no account, before its first use. Thread-safe.
class LocalLogins {
 public:
  LocalLogins(Runtime& runtime, txn::Store& store) : runtime_(runtime), store_(store) {}

  // The result may be a second old, which bounds the work that unknown logins cause.
  std::optional<AccountId> find_account(const std::string& login);

 private:
  struct CopyLogins {
    std::optional<Sequence> sequence;  // At which `names` was read.
    std::vector<std::string> names;
  };

  void read_changed_copies() TDB_REQUIRES(mutex_);

  Runtime& runtime_;
  txn::Store& store_;
  Mutex mutex_;
  std::map<txn::CopyKey, CopyLogins> copies_ TDB_GUARDED_BY(mutex_);
  std::map<std::string, AccountId> accounts_by_login_ TDB_GUARDED_BY(mutex_);
  TimePoint expiry_time_ TDB_GUARDED_BY(mutex_) = TimePoint::min();
};

}  // namespace tenantdb::server
