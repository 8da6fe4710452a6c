#include "server/history/operations.h"
#include "server/units.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {
namespace {

// Returns false if the name is not free.
Result<bool> try_activate_login(const ServerParts& server, const cluster::AccountRecord& record,
                                txn::TransactionManager& transactions,
                                const sql::RestoredLogin& login) {
  if (login.name == record.name || login.is_active) {
    return login.name != record.name;
  }
  const Result<void> claim =
      server.node.claim_login(record.id, login.name, server.runtime.now() + kOperationTimeout,
                              cluster::LoginOrigin::kRestored);
  if (claim.has_error(ErrorCode::kAlreadyExists)) {
    return false;
  }
  TDB_TRY(claim);
  TDB_TRY(sql::activate_restored_login(transactions, login.name));
  return true;
}

}  // namespace

OperationResult activate_restored_logins(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, get_text(parameters, "account")));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  TDB_ASSIGN(const sql::BegunRestore restore,
             sql::find_begun_restore(*transactions, get_number(parameters, "request_id")));
  json::array states;
  for (const sql::RestoredLogin& login : restore.logins) {
    TDB_ASSIGN(const bool is_active,
               try_activate_login(server, copy.status.record, *transactions, login));
    const char* active_state = login.has_password ? "restored" : "needs_password";
    states.push_back({{"name", login.name}, {"state", is_active ? active_state : "name_in_use"}});
  }
  TDB_ASSIGN(const txn::AccountContents contents, copy.account->get_contents());
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.account->get_snapshot());
  TDB_ASSIGN(json::array databases, describe_databases(contents, snapshot));
  return json::object{{"server", server.name},
                      {"sequence", to_number(restore.sequence)},
                      {"time", format_time(restore.time)},
                      {"databases", std::move(databases)},
                      {"logins", std::move(states)}};
}

OperationResult release_transferable_login(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, get_text(parameters, "account")));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  const std::string login_name = get_text(parameters, "login");
  TDB_ASSIGN(const bool is_transferable,
             sql::deactivate_transferable_login(*transactions, login_name,
                                                get_text(parameters, "original")));
  if (is_transferable) {
    TDB_TRY(server.node.release_login(copy.status.record.id, login_name,
                                      server.runtime.now() + kOperationTimeout));
  }
  return json::object();
}

}  // namespace tenantdb::server
