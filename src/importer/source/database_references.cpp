#include "importer/source/database_references.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "importer/binlog/statement_effect.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

constexpr std::string_view kBodyQueries =
    "SELECT body_utf8, sql_mode FROM mysql.proc WHERE db = {0};"
    "SELECT action_statement, sql_mode FROM information_schema.triggers "
    "WHERE event_object_schema = {0};"
    "SELECT view_definition, '' FROM information_schema.views WHERE table_schema = {0}";

Result<bool> has_table_or_routine(Connection& source, const ObjectName& name) {
  TDB_ASSIGN(
      const auto rows,
      source.query_rows(fmt::format(
          "SELECT 1 FROM information_schema.tables WHERE table_schema = {0} AND table_name = {1};"
          "SELECT 1 FROM mysql.proc WHERE db = {0} AND name = {1}",
          sql::quote_string(name.database), sql::quote_string(name.name))));
  return !rows.empty();
}

Result<std::set<std::string>> read_qualifiers(Connection& source, const std::string& database,
                                              const std::set<std::string>& database_names) {
  std::set<ObjectName> names;
  TDB_ASSIGN(const auto rows, query_each_database(source, kBodyQueries, {&database, 1}));
  for (const Row& row : rows) {
    names.merge(list_qualified_names(
        {.text = row[0],
         .dialect = {.ansi_quotes = absl::StrContains(row[1], "ANSI_QUOTES"),
                     .no_backslash_escapes = absl::StrContains(row[1], "NO_BACKSLASH_ESCAPES")}}));
  }
  // A table or an alias can be named like a database. Its column is then no object of that
  // database.
  std::set<std::string> qualifiers;
  for (const ObjectName& name : names) {
    if (name.database != database && database_names.contains(name.database) &&
        !qualifiers.contains(name.database)) {
      TDB_ASSIGN(const bool is_object, has_table_or_routine(source, name));
      if (is_object || name.name.empty()) {
        qualifiers.insert(name.database);
      }
    }
  }
  return qualifiers;
}

}  // namespace

Result<bool> DatabaseReferences::can_reach(Connection& source, std::set<std::string> databases,
                                           std::span<const std::string> targets) {
  if (!database_names_) {
    TDB_ASSIGN(const auto rows, source.query_rows("SHOW DATABASES"));
    database_names_.emplace();
    for (const Row& row : rows) {
      database_names_->insert(row[0]);
    }
  }
  std::vector<std::string> pending(databases.begin(), databases.end());
  while (!pending.empty()) {
    const std::string database = std::move(pending.back());
    pending.pop_back();
    if (std::ranges::count(targets, database) > 0) {
      return true;
    }
    if (!database_names_->contains(database)) {
      continue;
    }
    if (!qualifiers_by_database_.contains(database)) {
      TDB_ASSIGN(qualifiers_by_database_[database],
                 read_qualifiers(source, database, *database_names_));
    }
    for (const std::string& name : qualifiers_by_database_[database]) {
      if (databases.insert(name).second) {
        pending.push_back(name);
      }
    }
  }
  return false;
}

}  // namespace tenantdb::importer
