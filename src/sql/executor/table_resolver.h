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
  explicit TableResolver(const StatementContext& context) : context_(context) {}

  // Replaces an empty name by the session's database. Throws error 1046 if there is none.
  std::string_view resolve_database(std::string_view database) const {
    if (!database.empty()) return database;
    if (context_.database.empty()) {
      throw_error(ErrorNumber::kNoDatabaseSelected, "No database selected");
    }
    return context_.database;
  }

  // Null if there is no such table.
  const Table* find_table(std::string_view database, std::string_view name) {
    if (const Table* table = context_.host.find_session_table(database, name)) return table;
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
  absl::InlinedVector<std::shared_ptr<CatalogCache>, 1> caches_;
};

}  // namespace tenantdb::sql
