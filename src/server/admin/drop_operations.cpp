// Dropping, undropping and purging an account; see journal/account-drop.md.

#include "archive/archiver.h"
#include "base/log.h"
#include "mysql/owner/session_registry.h"
#include "server/admin/operations.h"
#include "server/history/lost_accounts.h"
#include "server/local_logins.h"
#include "sql/inspect/undropped_logins.h"

namespace tenantdb::server {
namespace {

void report_new_name(const ServerParts& server, AccountId id) {
  if (server.archiver != nullptr) {
    server.archiver->report_new_name(id);
  }
}

}  // namespace

OperationResult drop_account(const ServerParts& server, Request& request) {
  const AccountId id{get_number(request.get_parameters(), "account_id")};
  TDB_TRY(server.node.drop_account(id, server.runtime.now() + kOperationTimeout));
  report_new_name(server, id);
  server.sessions->kill_all_connections(id);
  return json::object();
}

OperationResult undrop_account(const ServerParts& server, Request& request) {
  const AccountId id{get_number(request.get_parameters(), "account_id")};
  const std::string name = get_text(request.get_parameters(), "new_name");
  TDB_TRY(check_new_account_name(name, get_text(request.get_parameters(), "account")));
  TDB_TRY(server.node.undrop_account(id, name, server.runtime.now() + kOperationTimeout));
  report_new_name(server, id);
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, name));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  TDB_ASSIGN(const bool has_replaced_login, sql::rename_main_login(*transactions, name));
  json::array states;
  if (has_replaced_login) {
    states.push_back({{"name", name}, {"state", "name_in_use"}});
  }
  TDB_ASSIGN(auto logins, list_logins(*copy.account));
  std::erase(logins, name);
  for (const std::string& login : logins) {
    const Result<void> claim = server.node.claim_login(
        id, login, server.runtime.now() + kOperationTimeout, cluster::LoginOrigin::kRestored);
    TDB_TRY(claim.has_error(ErrorCode::kAlreadyExists) ? sql::deactivate_login(*transactions, login)
                                                       : claim);
    states.push_back({{"name", login}, {"state", claim ? "restored" : "name_in_use"}});
  }
  return json::object{{"logins", std::move(states)}};
}

OperationResult purge_account(const ServerParts& server, Request& request) {
  const std::string name = get_text(request.get_parameters(), "account");
  const Result<LocalCopy> copy = get_owned_copy(server, name);
  const auto unused_restore = copy ? find_unused_restore(server, *copy) : std::nullopt;
  TDB_TRY(server.node.purge_account(name, server.runtime.now() + kOperationTimeout));
  if (copy) {
    // Each session keeps the copy's files on the disk.
    server.sessions->kill_all_connections(copy->status.record.id);
  }
  if (unused_restore) {
    if (const Result<void> result = release_lost_accounts(server, *copy, *unused_restore);
        !result) {
      log_warning("a restore will refuse the history from before the loss of account={}: error={}",
                  name, result.error().message);
    }
  }
  return json::object();
}

}  // namespace tenantdb::server
