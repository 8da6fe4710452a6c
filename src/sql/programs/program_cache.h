#pragma once

#include <string_view>

#include "sql/programs/compiled_program.h"

namespace tenantdb::sql {

class CachedPrograms;

// Finds the compiled programs of one catalog version. The account's sessions share them, in a cache
// of bounded size. Cheap to construct. Methods throw SqlError.
class ProgramCache {
 public:
  ProgramCache(SessionContext& context, CatalogCache& catalog);

  // Returns the procedure or function, or null if it does not exist.
  ProgramPtr find_routine(ProgramKind kind, std::string_view database, std::string_view name);
  // As find_routine(), but it requires that the routine exists and that `invoker` may execute it.
  ProgramPtr get_routine(ProgramKind kind, std::string_view database, std::string_view name,
                         const Login& invoker);
  ProgramPtr get_trigger(const Table& table, const ProgramDefinitionPtr& trigger);
  std::shared_ptr<const ProgramDependencies> get_dependencies(const ProgramPtr& program);

 private:
  class DependencySearch;

  std::string make_key(ProgramKind kind, std::string_view database, std::string_view name) const;
  ProgramPtr add_entry(const std::string& key, ProgramSource source, TableDefinitionPtr table);

  SessionContext& context_;
  CatalogCache& catalog_;
  const CachedPrograms& entries_;
};

}  // namespace tenantdb::sql
