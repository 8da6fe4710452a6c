#include "importer/destination/definitions.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "importer/row_text.h"
#include "importer/source/events.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

// SHOW CREATE TABLE writes backslash escapes.
constexpr std::string_view kDefinitionSettings = "SET sql_mode = 'ALLOW_INVALID_DATES'";

Result<void> run_definition(StatementRunner run, std::string_view description,
                            std::string_view preparation, std::string_view definition) {
  Result<void> result = run(preparation);
  if (result) {
    result = run(definition);
  }
  Result<void> restored = run(kDestinationSettings);
  if (!result) {
    return make_error(result.error().code, "{}: {}", description, result.error().message);
  }
  return restored;
}

std::string format_preparation(const ObjectName& name, std::string_view settings) {
  return fmt::format("USE {}; {}", sql::quote_identifier(name.database), settings);
}

Result<void> create_object(StatementRunner run, const Schema& schema, const StoredObject& object) {
  const Database& database =
      *std::ranges::find(schema.databases, object.name.database, &Database::name);
  const bool has_other_collation =
      !object.database_collation.empty() && object.database_collation != database.collation;
  TDB_TRY(has_other_collation ? create_database(run, {database.name, object.database_collation})
                              : Result<void>());
  const std::string description =
      absl::AsciiStrToLower(object.kind) + ' ' + object.name.to_quoted();
  Result<void> created = run_definition(
      run, description, format_preparation(object.name, object.settings), object.definition);
  TDB_TRY(has_other_collation ? create_database(run, database) : Result<void>());
  if (!created || !object.is_dropped_on_completion) {
    return created;
  }
  return run_definition(
      run, description, kDefinitionSettings,
      format_event_change(object.destination_definer, object, "ON COMPLETION NOT PRESERVE"));
}

}  // namespace

Result<void> create_database(StatementRunner run, const Database& database) {
  const std::string name = sql::quote_identifier(database.name);
  return run_definition(
      run, "database " + name, kDefinitionSettings,
      fmt::format("CREATE DATABASE IF NOT EXISTS {0}; ALTER DATABASE {0} COLLATE {1}", name,
                  sql::quote_string(database.collation)));
}

Result<void> create_table(StatementRunner run, const Table& table) {
  return run_definition(run, "table " + table.quoted_name,
                        format_preparation(table.name, kDefinitionSettings), table.definition);
}

Result<void> create_login(StatementRunner run, const Login& login) {
  return run_definition(run, "login " + login.quoted_name, kDefinitionSettings, login.definition);
}

std::vector<Error> create_stored_objects(StatementRunner run, const SourceAccount& account) {
  std::vector<const StoredObject*> pending;
  for (const StoredObject& object : account.objects) {
    pending.push_back(&object);
  }
  std::vector<Error> failures;
  std::vector<Error> view_failures;
  // Only views are tried again: a repeated trigger would lose its position in the firing order.
  const auto try_to_create = [&](const StoredObject* object) {
    const Result<void> result = create_object(run, account.schema, *object);
    if (!result) {
      (object->kind == "VIEW" ? view_failures : failures).push_back(result.error());
    }
    return result.ok() || object->kind != "VIEW";
  };
  while (std::erase_if(pending, try_to_create) > 0) {
    view_failures.clear();
  }
  failures.insert(failures.end(), view_failures.begin(), view_failures.end());
  return failures;
}

}  // namespace tenantdb::importer
