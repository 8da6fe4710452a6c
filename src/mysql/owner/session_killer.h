#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "mysql/owner/session_registry.h"
#include "txn/transaction_manager.h"

namespace tenantdb::mysql {

// Carries out KILL and its operator's commands on an account's owner. After a success, a killed
// connection commits nothing more, here or on a later owner. If that cannot be stored, the
// connection is closed all the same, and the call fails.
class SessionKiller {
 public:
  // Waits fail with kCancelled once `is_interrupted` returns true.
  SessionKiller(Runtime& runtime, SessionRegistry& registry, AccountId account,
                txn::TransactionManager& transactions, absl::FunctionRef<bool()> is_interrupted)
      : runtime_(runtime),
        registry_(registry),
        account_(account),
        transactions_(transactions),
        is_interrupted_(is_interrupted) {}

  // Errors are as for sql::SessionHost::kill_connection().
  Result<void> kill_connection(const sql::KillRequest& request);
  // Also ends the sessions that this owner has not heard of. Returns the number of the others.
  Result<std::size_t> kill_all_connections();

 private:
  Result<ListedSession> find_session(std::uint64_t connection_id);
  // Waits until the killed sessions have ended, and rolls back what they have not resumed.
  Result<void> finish_sessions(std::span<const ListedSession> sessions);
  Result<void> wait_for_poll();

  Runtime& runtime_;
  SessionRegistry& registry_;
  const AccountId account_;
  txn::TransactionManager& transactions_;
  const absl::FunctionRef<bool()> is_interrupted_;
};

}  // namespace tenantdb::mysql
