#include "mysql/owner/operator_session.h"

#include "mysql/owner/owner_services.h"
#include "mysql/owner/result_sinks.h"
#include "txn/account.h"

namespace tenantdb::mysql {
namespace {

constexpr std::uint16_t kUtf8mb4CollationId = 45;
// "Operation CREATE USER failed", as for a name that another account has.
constexpr std::uint16_t kUserOperationFailed = 1396;

}  // namespace

Result<void> run_operator_statements(Context& context, AccountId account_id,
                                     const std::string& login_name,
                                     std::span<const std::string> statements) {
  TDB_ASSIGN(const auto account,
             context.router.get_local_account(account_id, context.runtime.now()));
  TDB_ASSIGN(const auto transactions, account->get_transactions());
  const SessionHeader header{
      .account_id = account_id,
      .account_name = login_name,
      .identity = {.login_name = login_name,
                   .client_host = "localhost",
                   .collation_id = kUtf8mb4CollationId,
                   .session_id = SessionId{context.runtime.generate_random()}}};
  SessionHandle handle(
      context.runtime, header, [] {}, nullptr);
  const Epoch owner_epoch = account->get_first_owner_epoch();
  OwnerServices services(context, header, handle, transactions, owner_epoch);
  const auto session = sql::Session::create(
      {context.runtime, context.sql_options, services, transactions}, header.identity);
  // New databases get the account's character set.
  TDB_TRY(session->load_account_defaults(/*is_interactive=*/false));
  ColumnCollector sink(/*capabilities=*/0);
  for (const std::string& statement : statements) {
    const sql::Reply& reply = session->execute(statement, /*allows_multiple=*/false, sink);
    if (reply.outcome == sql::Outcome::kFailed) {
      return make_error(reply.error_code == kUserOperationFailed ? ErrorCode::kAlreadyExists
                                                                 : ErrorCode::kInvalidArgument,
                        "error {}: {}", reply.error_code, reply.message);
    }
    if (reply.outcome != sql::Outcome::kSucceeded) {
      return Error{ErrorCode::kNotOwner, "the account has left this server during the request"};
    }
  }
  // A statement that found nothing to do has committed nothing, so it may have read an old state.
  return transactions->confirm_ownership();
}

}  // namespace tenantdb::mysql
