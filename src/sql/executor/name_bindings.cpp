#include "sql/executor/name_bindings.h"

#include "base/hash.h"
#include "sql/executor/program_host.h"

// Releases compare these hashes with each other's; see journal/name-bindings.md.
namespace tenantdb::sql {
namespace {

constexpr std::uint64_t kTableSeed = 0;
constexpr std::uint64_t kFunctionSeed = 1;

std::uint64_t hash_name(std::string_view database, std::string_view name, std::uint64_t seed) {
  return compute_hash64(name, compute_hash64(database, seed));
}

// Indexes are left out, because a change of them alters no value.
std::uint64_t hash_stored_columns(const Table& table) {
  std::uint64_t hash = txn::pack_space(table.get_row_space());
  for (const ColumnDefinition& column : table.definition->columns) {
    hash += compute_hash64(column.name, column.field_index);
  }
  return hash;
}

void record_table(const Table& table, SessionAccess& session) {
  const TableDefinition& definition = *table.definition;
  if (table.is_temporary() || definition.kind == TableKind::kVirtual) return;
  session.record_name_binding(hash_name(table.database_name, definition.name, kTableSeed),
                              definition.kind == TableKind::kView
                                  ? compute_hash64(definition.view.query_text)
                                  : hash_stored_columns(table));
}

}  // namespace

void record_name_bindings(const Plan& plan, const TableList& tables,
                          const StatementContext& context, TableResolver& resolver) {
  for (const Table* table : tables) record_table(*table, context.session);
  if (context.invoker != nullptr || plan.is_explain) return;
  // A function may first read a table after the client has received some rows.
  for (const FunctionReference& function : plan.functions) {
    const std::string_view database = resolver.resolve_database(function.database);
    const auto dependencies =
        context.programs->find_function_dependencies(resolver.get_cache(), database, function.name);
    if (dependencies == nullptr) continue;
    context.session.record_name_binding(hash_name(database, function.name, kFunctionSeed),
                                        dependencies->body_hash);
    for (const ProgramTable& used : dependencies->tables) {
      if (const Table* table = resolver.get_cache().find_table(used.name.database, used.name.name))
        record_table(*table, context.session);
    }
  }
}

}  // namespace tenantdb::sql
