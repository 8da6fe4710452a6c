// The import record is a JSON object. A server interprets only its `revision` and `is_importing`.

#include <absl/strings/escaping.h>

#include "server/admin/operations.h"
#include "sql/inspect/import_record.h"
#include "sql/inspect/system_transaction.h"

namespace tenantdb::server {
namespace {

Result<json::object> parse_record(const std::string& text) {
  return text.empty() ? json::object() : parse_object(text);
}

sql::ExportAccess read_export_access(const json::object& parameters) {
  return {find_text(parameters, "export_login").value_or(""),
          find_text(parameters, "export_password_hash"),
          parameters.contains("is_fenced") ? std::optional(get_flag(parameters, "is_fenced"))
                                           : std::nullopt};
}

// Afterwards every commit of the account's sessions is visible, and no further one can follow.
Result<void> end_fenced_sessions(const ServerParts& server, Request& request,
                                 txn::TransactionManager& transactions) {
  TDB_TRY(kill_sessions(server, request));
  // This changes nothing, but its commit follows any that a killed session has left in flight.
  return sql::run_system_transaction(transactions, "EXPORT ACCOUNT", [](txn::Transaction&) {});
}

Result<json::object> encode_logins(txn::Account& account) {
  TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
  TDB_ASSIGN(const auto logins, sql::list_stored_logins(snapshot));
  json::object encoded;
  for (const auto& [name, bytes] : logins) {
    encoded[name] = absl::Base64Escape(bytes);
  }
  return encoded;
}

}  // namespace

// Returns the stored record, the main login's password hash and the logins. A `record` with the
// next revision replaces it. `password_hash` and the export's login and fence change in the same
// commit.
OperationResult exchange_import_record(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  const std::string name = get_text(parameters, "account");
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, name));
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  TDB_TRY(transactions->confirm_ownership());
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.account->get_snapshot());
  TDB_ASSIGN(const std::string stored_text, sql::read_import_record(snapshot));
  TDB_ASSIGN(json::object stored, parse_record(stored_text));
  TDB_ASSIGN(const sql::MainLoginAccess stored_access, sql::read_main_login_access(*transactions));
  const sql::ExportAccess export_access = read_export_access(parameters);
  const TimePoint deadline = server.runtime.now() + kOperationTimeout;
  // A repeated request finds its own record.
  if (const auto text = find_text(parameters, "record"); text && text != stored_text) {
    TDB_ASSIGN(const json::object record, parse_object(*text));
    const std::uint64_t stored_revision = find_number(stored, "revision").value_or(0);
    if (get_number(record, "revision") != stored_revision + 1) {
      return make_error(ErrorCode::kAborted,
                        "the import record has changed: stored_revision={} new_revision={}",
                        stored_revision, get_number(record, "revision"));
    }
    std::optional<sql::MainLoginAccess> access;
    if (const auto hash = find_text(parameters, "password_hash")) {
      access = {*hash, get_flag(parameters, "requires_tls")};
    }
    if (!export_access.password_hash.value_or("").empty()) {
      TDB_TRY(server.node.claim_login(copy.status.record.id, export_access.login_name, deadline,
                                      cluster::LoginOrigin::kRestored));
    }
    TDB_TRY(
        sql::replace_import_record(*transactions, name, stored_text, *text, access, export_access));
  }
  if (export_access.password_hash == "") {
    TDB_TRY(server.node.release_login(copy.status.record.id, export_access.login_name, deadline));
  }
  if (export_access.is_fenced == true) {
    TDB_TRY(end_fenced_sessions(server, request, *transactions));
  }
  TDB_ASSIGN(json::object logins, encode_logins(*copy.account));
  return json::object{{"record", std::move(stored)},
                      {"logins", std::move(logins)},
                      {"password_hash", stored_access.password_hash},
                      {"requires_tls", stored_access.requires_tls}};
}

Result<bool> is_being_imported(const engine::Snapshot& snapshot) {
  TDB_ASSIGN(const std::string text, sql::read_import_record(snapshot));
  TDB_ASSIGN(const json::object record, parse_record(text));
  return get_flag(record, "is_importing");
}

}  // namespace tenantdb::server
