#include "mysql/confirmation_need.h"

#include "mysql/statement_class.h"

namespace tenantdb::mysql {

ConfirmationNeed predict_confirmation_need(const Request& request, const SessionSummary& session) {
  using enum ConfirmationNeed;
  if (request.kind != RequestKind::kQuery && request.kind != RequestKind::kExecute) {
    return kLikely;
  }
  const sql::SessionStatus& status = session.status;
  const bool has_transaction = session.transaction_id != TransactionId{};
  switch (classify_statement(request.get_statement_text())) {
    case StatementClass::kBegin:  // It commits, and ends LOCK TABLES.
    case StatementClass::kCommit:
      if (!status.is_in_transaction && !status.has_session_state) {
        return kOnlyOnError;
      }
      return status.has_writes ? kUnlikely : kLikely;
    case StatementClass::kRollback:
      // A newer owner may have a transaction that this one lacks.
      return status.is_in_transaction && !has_transaction ? kLikely : kOnlyOnError;
    case StatementClass::kWrite:
      return status.is_in_transaction || !status.is_autocommit ? kLikely : kUnlikely;
    case StatementClass::kKill:  // Its target could end during a wait before it.
      return kUnlikely;
    case StatementClass::kSet:
    case StatementClass::kOther:
      break;
  }
  return kLikely;
}

}  // namespace tenantdb::mysql
