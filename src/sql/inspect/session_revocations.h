#pragma once

#include <cstdint>
#include <optional>

#include "sql/inspect.h"
#include "sql/session_host.h"

// The stored record of killed sessions and statements, which keeps them from continuing on any
// owner. No revocation is ever withdrawn. The contract of sql/inspect.h applies.
namespace tenantdb::sql {

// Only this many of an account's newest single revocations are kept.
inline constexpr std::uint64_t kMaxRevokedSessionCount = 10'000;

// What a KILL has selected.
struct KillTarget {
  txn::SessionId session_id{};  // 0 if the owner knew no session with the connection id.
  // Set for KILL QUERY; see ProcessInfo.
  std::optional<std::uint64_t> statement_number;
  bool may_run_elsewhere = false;  // It had a statement that an earlier owner may be running.
};

using KillOrigin = StatementId;  // Of a KILL.

// What revocations are matched against.
struct KillSubject {
  txn::SessionId session_id{};
  std::uint64_t connection_id = 0;
  std::string_view login_name;
  std::uint64_t revocation_count = 0;  // count_revocations() at the connection's login.
  std::uint64_t statement_number = 0;  // See ProcessInfo.
};

// Each includes the previous one.
enum class KillOrder : std::uint8_t { kNone, kQuery, kConnection };

// Stores a single revocation, with `target` as the result of find_kill_target(*origin). A target
// without a session revokes every session that matches `request` and has logged in by now.
Result<void> revoke_target(txn::TransactionManager& transactions, const KillRequest& request,
                           const KillTarget& target, const std::optional<KillOrigin>& origin);
// Whether a committed KILL QUERY has revoked the statement.
Result<bool> is_statement_revoked(txn::TransactionManager& transactions, txn::SessionId session_id,
                                  std::uint64_t statement_number);
Result<std::optional<KillTarget>> find_kill_target(txn::TransactionManager& transactions,
                                                   const KillOrigin& origin);
Result<void> revoke_all_sessions(txn::TransactionManager& transactions);

// Of all time. Cached.
Result<std::uint64_t> count_revocations(txn::TransactionManager& transactions);
Result<KillOrder> find_revocation(txn::TransactionManager& transactions,
                                  const KillSubject& subject);

}  // namespace tenantdb::sql
