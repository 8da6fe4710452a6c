// The import record is a JSON object. A server interprets only its `revision` and `is_importing`.

#include "server/admin/operations.h"
#include "sql/inspect/import_record.h"

namespace tenantdb::server {
namespace {

Result<json::object> parse_record(const std::string& text) {
  return text.empty() ? json::object() : parse_object(text);
}

}  // namespace

// Returns the stored record and the main login's password hash. A `record` with the next revision
// replaces it, and `password_hash` changes in the same commit.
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
    TDB_TRY(sql::replace_import_record(*transactions, name, stored_text, *text, access));
  }
  return json::object{{"record", std::move(stored)},
                      {"password_hash", stored_access.password_hash},
                      {"requires_tls", stored_access.requires_tls}};
}

Result<bool> is_being_imported(const engine::Snapshot& snapshot) {
  TDB_ASSIGN(const std::string text, sql::read_import_record(snapshot));
  TDB_ASSIGN(const json::object record, parse_record(text));
  return get_flag(record, "is_importing");
}

}  // namespace tenantdb::server
