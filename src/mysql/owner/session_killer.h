#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "mysql/owner/session_registry.h"
#include "sql/inspect/session_revocations.h"
#include "txn/cutover_guard.h"
#include "txn/transaction_manager.h"

namespace tenantdb::mysql {

// Carries out KILL and its operator's commands on an account's owner. A kill selects its target
// once, commits that choice, and then waits for its effect. Every owner finds the committed
// choice in the KillTable, also for repetitions of the KILL. If it cannot be
// stored, the target is killed on this owner all the same, and the call fails.
class SessionKiller {
 public:
  // Waits fail with kCancelled once `is_interrupted` returns true. A request without `origin`
  // cannot be repeated after its commit, so it defers cutovers, which would carry the victim's
  // locks.
  SessionKiller(Runtime& runtime, SessionRegistry& registry, AccountId account,
                txn::TransactionManager& transactions, absl::FunctionRef<bool()> is_interrupted,
                std::optional<sql::KillOrigin> origin = {})
      : runtime_(runtime),
        registry_(registry),
        account_(account),
        transactions_(transactions),
        is_interrupted_(is_interrupted),
        origin_(origin) {}

  // Errors are as for sql::SessionHost::kill_connection(). After kNotFound, a session with that id
  // which this owner has not heard of cannot resume.
  Result<void> kill_connection(const sql::KillRequest& request);
  // Also ends the sessions that this owner has not heard of. Returns the number of the others.
  Result<std::size_t> kill_all_connections();

 private:
  void defer_cutovers();
  // Ends a session that was admitted while its connection id was being revoked. Fails with
  // kNotFound if all went well.
  Result<void> finish_unknown_kill(const sql::KillRequest& request);
  // Waits for the gateways' first reports before it fails with kNotFound.
  Result<ListedSession> find_session(std::uint64_t connection_id);
  Result<void> cancel_and_commit(const sql::KillRequest& request, const sql::KillTarget& target);
  Result<void> commit_kill(const sql::KillRequest& request, const sql::KillTarget& target,
                           const std::optional<sql::KillOrigin>& origin);
  Result<void> repeat_kill(const sql::KillRequest& request, const sql::KillTarget& target);
  // Waits for the effect of a committed kill, and rolls back what a killed session has not resumed.
  Result<void> finish_kill(const sql::KillTarget& target);
  // Fails with kNotOwner if the request must continue on another owner.
  Result<void> check_owner();
  Result<void> wait_for_poll();

  Runtime& runtime_;
  SessionRegistry& registry_;
  const AccountId account_;
  txn::TransactionManager& transactions_;
  const absl::FunctionRef<bool()> is_interrupted_;
  const std::optional<sql::KillOrigin> origin_;
  txn::LockWaitState lock_wait_;
  std::optional<txn::CutoverGuard::Deferral> cutover_deferral_;
};

}  // namespace tenantdb::mysql
