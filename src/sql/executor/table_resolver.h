#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string_view>

#include "sql/catalog/catalog_cache.h"
#include "sql/executor/statement_context.h"

namespace tenantdb::sql {

// Finds tables for one statement. What it returns stays valid as long as the resolver.
class TableResolver {
 public:
  // `qualifier` is NormalizedStatement::database.
  TableResolver(const StatementContext& context, std::string_view qualifier)
      : context_(context), qualifier_(qualifier) {}

  // The database that a plan leaves unnamed: the statement's qualifier, or else the session's.
  std::string_view get_default_database() const {
    return qualifier_.empty() ? context_.database : qualifier_;
  }
  std::string_view get_qualifier() const { return qualifier_; }

  // Replaces an empty name by the default database. Throws error 1046 if there is none.
  std::string_view resolve_database(std::string_view database) const {
    if (!database.empty()) return database;
    return qualifier_.empty() ? get_session_database() : qualifier_;
  }
  std::string_view get_session_database() const {
    if (context_.database.empty()) {
      throw_error(ErrorNumber::kNoDatabaseSelected, "No database selected");
    }
    return context_.database;
  }

  // Null if there is no such table.
  const Table* find_table(std::string_view database, std::string_view name,
                          const ViewScope& scope) {
    const Table* table = context_.host.find_session_table(database, name);
    if (table != nullptr && (!scope.is_in_view || table->definition->kind == TableKind::kVirtual))
      return table;
    return get_cache().find_table(database, name);
  }

  CatalogCache& get_cache() {
    if (caches_.empty()) refresh();
    return *caches_.back();
  }
  // Whether no DDL statement has committed since the first lookup or the last refresh().
  bool is_current() const { return caches_.empty() || caches_.back()->is_current(); }
  void refresh() { caches_.push_back(CatalogCache::get_current(context_.transactions)); }

 private:
  const StatementContext& context_;
  const std::string_view qualifier_;
  absl::InlinedVector<std::shared_ptr<CatalogCache>, 1> caches_;
};

}  // namespace tenantdb::sql
