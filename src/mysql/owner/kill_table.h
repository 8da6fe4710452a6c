#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "sql/inspect/session_revocations.h"

namespace tenantdb::mysql {

using sql::KillOrder;

// The one record of which sessions and statements have been killed. Logins, resumptions and
// gateways' reports all consult it; only a session that runs here is also signalled directly.
//
// An entry is a revocation in the account's own data, so every later owner has it. One that cannot
// be committed, as on a full disk, stays in this server's memory instead. Thread-safe.
class KillTable {
 public:
  explicit KillTable(Runtime& runtime) : runtime_(runtime) {}

  // For a target whose sql::revoke_target() or sql::revoke_all_sessions() has failed.
  void add_uncommitted_kill(AccountId account, const sql::KillTarget& target);
  Result<KillOrder> find_order(AccountId account, txn::TransactionManager& transactions,
                               const sql::KillSubject& subject);

 private:
  struct UncommittedKill {
    bool ends_session = false;
    std::optional<std::uint64_t> statement_number;
    TimePoint expiry_time;
  };

  KillOrder find_uncommitted_order(AccountId account, const sql::KillSubject& subject);

  Runtime& runtime_;
  std::atomic<bool> has_uncommitted_kills_ = false;
  Mutex mutex_;
  std::map<std::pair<AccountId, txn::SessionId>, UncommittedKill> uncommitted_kills_
      TDB_GUARDED_BY(mutex_);
  TimePoint next_expiry_time_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::mysql
