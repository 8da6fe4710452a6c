#include "mysql/gateway/recovery_policy.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "sql/error.h"
#include "sql/parser/parser.h"

namespace tenantdb::mysql {
namespace {

namespace ast = sql::ast;

enum class Effect : std::uint8_t {
  kNone,
  kCommitsOpenTransaction,
  kChangesOpenTransaction,
  kWrites,
  kMayCommit,
};

bool assigns_autocommit(const ast::VariableAssignment& assignment) {
  return assignment.type == ast::VariableAssignment::Type::kSystemVariable &&
         absl::EqualsIgnoreCase({assignment.name.data(), assignment.name.size()}, "autocommit");
}

Effect classify_statement(const ast::Statement& statement) {
  using Kind = ast::StatementKind;
  switch (statement.kind) {
    case Kind::kSelect:
    case Kind::kExplain:
    case Kind::kEmpty:
    case Kind::kUse:
    case Kind::kDo:
    case Kind::kShow:
    case Kind::kPrepare:
    case Kind::kDeallocate:
      return Effect::kNone;
    case Kind::kSet:
      return std::ranges::any_of(statement.as<ast::Set>().assignments, assigns_autocommit)
                 ? Effect::kCommitsOpenTransaction
                 : Effect::kNone;
    case Kind::kEndTransaction:
      return statement.as<ast::EndTransaction>().is_commit ? Effect::kCommitsOpenTransaction
                                                           : Effect::kNone;
    case Kind::kBegin:
      return Effect::kCommitsOpenTransaction;
    case Kind::kSavepoint:
      return Effect::kChangesOpenTransaction;
    case Kind::kInsert:
    case Kind::kUpdate:
    case Kind::kDelete:
      return Effect::kWrites;
    default:
      return Effect::kMayCommit;
  }
}

Effect classify_text(std::string_view text, const sql::SessionStatus& status) {
  const sql::Dialect dialect{.ansi_quotes = status.has_ansi_quotes,
                             .no_backslash_escapes = status.has_no_backslash_escapes};
  sql::Arena arena;
  try {
    return classify_statement(sql::parse_statement(text, dialect, arena));
  } catch (const sql::SqlError&) {
    // Several statements, or text that the owner may have understood differently.
    return Effect::kMayCommit;
  }
}

Effect classify_request(const Request& request, const sql::SessionStatus& status) {
  switch (request.kind) {
    case RequestKind::kQuery:
      return classify_text(request.text, status);
    case RequestKind::kExecute:
      return classify_text(request.statement->text, status);
    default:
      return Effect::kNone;
  }
}

Recovery choose_for_effect(Effect effect, const sql::SessionStatus& status) {
  if (effect == Effect::kNone) {
    return Recovery::kRetry;
  }
  if (effect == Effect::kMayCommit) {
    return Recovery::kDisconnect;
  }
  if (status.is_in_transaction) {
    return effect == Effect::kCommitsOpenTransaction ? Recovery::kDisconnect : Recovery::kAbort;
  }
  return effect == Effect::kWrites && status.is_autocommit ? Recovery::kDisconnect
                                                           : Recovery::kRetry;
}

}  // namespace

Recovery choose_recovery(const Request& request, const sql::SessionStatus& status,
                         bool has_sent_rows) {
  const Recovery recovery = choose_for_effect(classify_request(request, status), status);
  return recovery == Recovery::kRetry && has_sent_rows ? Recovery::kAbort : recovery;
}

}  // namespace tenantdb::mysql
