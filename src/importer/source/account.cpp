#include "importer/source/account.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "importer/source/table_scan.h"

namespace tenantdb::importer {
namespace {

// A procedure's statements are logged separately, unless a function or trigger has called it.
bool may_change_checks_within_statement(std::span<const StoredObject> objects) {
  bool has_nested_call = false;
  bool has_procedure = false;
  for (const StoredObject& object : objects) {
    const std::string text = absl::AsciiStrToLower(object.definition);
    const bool names_variable = text.find("foreign_key_checks") != std::string::npos;
    if (object.kind == "FUNCTION" || object.kind == "TRIGGER") {
      if (names_variable) {
        return true;
      }
      has_nested_call |= text.find("call") != std::string::npos;
    }
    has_procedure |= names_variable && object.kind == "PROCEDURE";
  }
  return has_nested_call && has_procedure;
}

}  // namespace

std::uint64_t SourceAccount::estimate_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [name, table] : schema.tables) {
    byte_count += table.estimated_bytes;
  }
  return byte_count;
}

Result<SourceAccount> read_account(Connection& source, const GrantTables& grants,
                                   const AccountScope& scope, std::uint64_t max_locked_bytes) {
  SourceAccount account;
  for (const std::string& name : scope.databases) {
    if (std::ranges::count(grants.get_databases(), name) == 0) {
      account.findings.add_blocker("the source has no customer database `{}`", name);
    } else if (name == kStateDatabase) {
      account.findings.add_blocker("the import needs the database name `{}` itself", name);
    }
  }
  if (!account.findings.blockers.empty()) {
    return account;
  }
  account.logins = grants.select_logins(scope, account.findings);
  TDB_ASSIGN(account.schema, read_schema(source, scope.databases, account.findings));
  TDB_ASSIGN(account.objects, read_stored_objects(source, scope.databases, scope.name,
                                                  account.logins.names, account.findings));
  const bool may_change_checks = may_change_checks_within_statement(account.objects);
  for (auto& [name, table] : account.schema.tables) {
    table.has_uncertain_cascades = may_change_checks && table.is_referenced;
    TDB_ASSIGN(const bool is_bounded, has_bounded_ranges(source, table, max_locked_bytes));
    if (!is_bounded) {
      account.findings.add_blocker(
          "table {} is not InnoDB, and has no integer primary key whose first column divides it, "
          "so its writers would wait while up to {} bytes are read; convert it to InnoDB, or raise "
          "--max-locked-size",
          table.quoted_name, table.estimated_bytes);
    }
  }
  return account;
}

}  // namespace tenantdb::importer
