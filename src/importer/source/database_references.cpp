#include "importer/source/database_references.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "importer/binlog/statement_effect.h"

namespace tenantdb::importer {
namespace {

constexpr std::string_view kBodyQueries =
    "SELECT body_utf8, sql_mode FROM mysql.proc WHERE db = {0};"
    "SELECT action_statement, sql_mode FROM information_schema.triggers "
    "WHERE event_object_schema = {0};"
    "SELECT view_definition, '' FROM information_schema.views WHERE table_schema = {0}";

Result<std::set<std::string>> read_qualifiers(Connection& source, const std::string& database) {
  std::set<std::string> qualifiers;
  TDB_ASSIGN(const auto rows, query_each_database(source, kBodyQueries, {&database, 1}));
  for (const Row& row : rows) {
    qualifiers.merge(list_qualifiers(
        {.text = row[0],
         .dialect = {.ansi_quotes = absl::StrContains(row[1], "ANSI_QUOTES"),
                     .no_backslash_escapes = absl::StrContains(row[1], "NO_BACKSLASH_ESCAPES")}}));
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
      TDB_ASSIGN(qualifiers_by_database_[database], read_qualifiers(source, database));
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
