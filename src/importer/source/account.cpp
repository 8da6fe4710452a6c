#include "importer/source/account.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "importer/source/table_scan.h"

namespace tenantdb::importer {
namespace {

// `text` is in lower case. It may spell a `name` with other characters in another way.
bool may_call_procedure(std::string_view text, const std::string& name) {
  const bool is_plain = std::ranges::all_of(
      name, [](unsigned char byte) { return absl::ascii_isalnum(byte) || byte == '_'; });
  return contains_name(text, "call") &&
         (!is_plain || contains_name(text, absl::AsciiStrToLower(name)));
}

// A procedure's statements are logged separately, unless a function or trigger has called it.
bool may_change_checks_within_statement(std::span<const StoredObject> objects) {
  std::map<const StoredObject*, std::string> unreached_texts;
  std::vector<const StoredObject*> pending;  // They name the variable, or call one that does.
  for (const StoredObject& object : objects) {
    if (std::string text = absl::AsciiStrToLower(object.definition);
        contains_name(text, "foreign_key_checks")) {
      pending.push_back(&object);
    } else {
      unreached_texts.emplace(&object, std::move(text));
    }
  }
  while (!pending.empty()) {
    const StoredObject& object = *pending.back();
    pending.pop_back();
    if (object.kind == "FUNCTION" || object.kind == "TRIGGER") {
      return true;
    }
    std::erase_if(unreached_texts, [&](const auto& entry) {
      const bool is_caller =
          object.kind == "PROCEDURE" && may_call_procedure(entry.second, object.name.name);
      if (is_caller) {
        pending.push_back(entry.first);
      }
      return is_caller;
    });
  }
  return false;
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
    table.has_uncertain_cascades = may_change_checks;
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
