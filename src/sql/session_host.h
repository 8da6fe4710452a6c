#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "txn/transaction.h"

namespace tenantdb::sql {

struct ProcessInfo {
  std::uint64_t connection_id = 0;
  std::string login_name;
  std::string client_host;
  std::string database;
  // Empty while the connection is idle. May be cut short.
  std::string statement;
  // Since the statement started, or since the connection became idle.
  std::uint64_t elapsed_seconds = 0;
  // Identifies the statement within its session, in all attempts. 0 if it cannot run again.
  std::uint64_t statement_number = 0;
};

// A statement in all of its attempts. The default stands for one that cannot run again.
struct StatementId {
  txn::SessionId session_id{};
  std::uint64_t statement_number = 0;  // See ProcessInfo.

  // The steps of a CALL share its number. Step 0 is the statement itself.
  StatementId get_step_id(std::uint64_t step_number) const {
    return statement_number == 0
               ? *this
               : StatementId{txn::SessionId{tenantdb::to_number(session_id) + step_number},
                             statement_number};
  }
  bool operator==(const StatementId&) const = default;
};

struct KillRequest {
  std::uint64_t connection_id = 0;
  bool is_query_only = false;
  std::optional<std::string_view> login_name;  // If set, the connection must have it.
  std::uint64_t step_number = 0;               // Of the KILL; see StatementId.
};

// What a session needs from its server, limited to the session's own account. Calls may suspend.
class SessionHost {
 public:
  virtual ~SessionHost() = default;

  // Login names are unique in the fleet. Succeeds if this account already has the name, and fails
  // with kAlreadyExists if another one has it.
  virtual Result<void> claim_login_name(std::string_view name) = 0;
  virtual Result<void> release_login_name(std::string_view name) = 0;

  virtual std::vector<ProcessInfo> list_processes() = 0;
  // Cancels the connection's statement and, unless `is_query_only`, ends the connection. Fails with
  // kNotFound if the account has no such connection, and with kPermissionDenied for another login.
  virtual Result<void> kill_connection(const KillRequest& request,
                                       absl::FunctionRef<bool()> is_interrupted) = 0;
  // Whether the statement was killed before its current attempt began.
  virtual bool is_statement_killed() const { return false; }
  virtual StatementId get_statement_id() const { return {}; }
};

}  // namespace tenantdb::sql
