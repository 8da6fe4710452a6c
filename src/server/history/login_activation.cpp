#include "server/history/operations.h"
#include "server/units.h"
#include "sql/access/login_namespace.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {
namespace {

// Both return false if the name is not free.
Result<bool> try_claim_login(const ServerParts& server, const cluster::AccountRecord& record,
                             txn::TransactionManager& transactions, const std::string& name) {
  TDB_ASSIGN(const std::string login_namespace, sql::get_login_namespace(transactions));
  const Result<void> claim = server.node.claim_login(
      record.id, sql::make_directory_name(login_namespace, name),
      server.runtime.now() + kOperationTimeout, cluster::LoginOrigin::kRestored);
  return claim || claim.has_error(ErrorCode::kAlreadyExists) ? Result<bool>(claim.ok())
                                                             : claim.error();
}

Result<bool> try_activate_login(const ServerParts& server, const cluster::AccountRecord& record,
                                txn::TransactionManager& transactions,
                                const sql::RestoredLogin& login) {
  if (login.name == record.name || login.is_active) {
    return login.name != record.name;
  }
  TDB_ASSIGN(const bool is_free, try_claim_login(server, record, transactions, login.name));
  TDB_TRY(is_free ? sql::activate_restored_login(transactions, login.name) : Result<void>());
  return is_free;
}

}  // namespace

OperationResult activate_restored_logins(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, get_text(parameters, "account")));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  TDB_ASSIGN(const sql::BegunRestore restore,
             sql::find_begun_restore(*transactions, get_number(parameters, "request_id")));
  TDB_ASSIGN(const std::string login_namespace, sql::get_login_namespace(*transactions));
  const cluster::AccountRecord& record = copy.status.record;
  TDB_TRY(login_namespace.empty() ? false
                                  : try_claim_login(server, record, *transactions, record.name));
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
    TDB_ASSIGN(const std::string login_namespace, sql::get_login_namespace(*transactions));
    TDB_TRY(server.node.release_login(copy.status.record.id,
                                      sql::make_directory_name(login_namespace, login_name),
                                      server.runtime.now() + kOperationTimeout));
  }
  return json::object();
}

}  // namespace tenantdb::server
