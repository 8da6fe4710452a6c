// DROP of tables and views, and TRUNCATE.

#include <fmt/format.h>

#include <algorithm>

#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/index_write_order.h"
#include "sql/ddl/statements.h"
#include "sql/session/storage_exemption.h"

namespace tenantdb::sql {
namespace {

TablePtr find_table_to_drop(SchemaChange& change, const ast::DropTable& statement,
                            const QualifiedName& name) {
  TablePtr table = statement.is_view ? nullptr : change.find_temporary_table(name);
  if (table != nullptr || statement.is_temporary) {
    return table;
  }
  change.get_context().get_session_login().require_table_privileges(name.database, name.name,
                                                                    kDropPrivilege);
  table = change.lock_target(name);
  if (table == nullptr || (table->definition->kind == TableKind::kView) == statement.is_view) {
    return table;
  }
  if (!statement.is_view && !statement.if_exists) {
    throw_error(ErrorNumber::kIsView, "'{}.{}' is a view", name.database, name.name);
  }
  return nullptr;
}

}  // namespace

void drop_tables(SessionContext& context, const ast::DropTable& statement) {
  std::vector<QualifiedName> names;
  std::set<QualifiedName> distinct_names;
  for (const ast::TableName& name : statement.names) {
    names.push_back(context.resolve_table(name));
    if (!distinct_names.insert(names.back()).second) {
      throw_repeated_table(names.back());
    }
  }
  SchemaChange change(context, statement);
  if (!statement.is_temporary) {
    change.get_transaction();
  }
  std::vector<std::string> missing_names;
  for (const QualifiedName& name : names) {
    const TablePtr table = find_table_to_drop(change, statement, name);
    if (table == nullptr) {
      missing_names.push_back(name.database + '.' + name.name);
      continue;
    }
    if (!statement.is_view) {
      require_unreferenced(change, *table, [&](const QualifiedName& child) {
        return distinct_names.contains(child) &&
               !context.find_temporary_table(child.database, child.name);
      });
    }
    change.erase_table(*table);
    change.drop_spaces(*table);
    change.transfer_table_locks(*table, nullptr);
  }
  if (!missing_names.empty()) {
    context.report_failure(
        statement.if_exists,
        statement.is_view ? ErrorNumber::kUnknownView : ErrorNumber::kUnknownTable,
        fmt::format("Unknown {} '{}'", statement.is_view ? "VIEW:" : "table",
                    fmt::join(missing_names, ",")));
  }
  const StorageExemption exemption(context.get_transactions());
  change.commit();
}

void truncate_table(SessionContext& context, const ast::TruncateTable& statement) {
  const QualifiedName name = context.resolve_table(statement.name);
  SchemaChange change(context, statement);
  const TablePtr old_table = change.get_target(name, kDropPrivilege);
  if (old_table->definition->kind != TableKind::kBase) {
    throw_no_such_table(name);
  }
  for (const QualifiedName& child : old_table->child_tables) {
    if (child != name && context.get_variables().checks_foreign_keys) {
      throw_error(ErrorNumber::kTruncateReferencedTable,
                  "Cannot truncate a table referenced in a foreign key constraint (`{}`.`{}`)",
                  child.database, child.name);
    }
  }
  Table table = *old_table;
  TableDefinition definition = *table.definition;
  reset_write_positions(definition);
  definition.reset_fields();
  table.definition = intern_definition(definition);
  ++table.version;
  change.allocate_spaces(table);
  change.erase_table(*old_table);
  change.drop_spaces(*old_table);
  change.put_table(table);
  change.transfer_table_locks(*old_table, &table);
  const StorageExemption exemption(context.get_transactions());
  change.commit();
}

}  // namespace tenantdb::sql
