#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "mysql/backend.h"
#include "mysql/owner/kill_table.h"
#include "mysql/protocol/replies.h"

// Decides whether a session may run on its account's owner.
namespace tenantdb::mysql {

struct LoginRefusal {
  ErrorNumber number;
  std::string message;
};
using LoginVerdict = std::variant<sql::LoginIdentity, LoginRefusal>;

// `request_data` is that of RequestKind::kLogIn.
Result<LoginVerdict> authenticate_login(txn::TransactionManager& transactions, Runtime& runtime,
                                        const SessionHeader& header, std::string_view request_data);

enum class Admission : std::uint8_t {
  kAdmitted,
  kStatementKilled,  // It is admitted, but the subject's statement must fail.
  kSessionKilled,
  kAccountSuspended,
};

// Every login and every resumption passes this. Requires: the session is in the SessionRegistry, so
// that a kill or suspension which this call misses signals it.
Result<Admission> admit_session(KillTable& kills, AccountId account,
                                txn::TransactionManager& transactions,
                                const sql::KillSubject& subject);

}  // namespace tenantdb::mysql
