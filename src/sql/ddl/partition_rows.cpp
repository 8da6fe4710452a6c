#include "sql/ddl/partition_rows.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/binder/partitions.h"

#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/programs/row_collectors.h"
#include "sql/scoped_value.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

std::string format_table(const Table& table, ast::List<std::string_view> partition_names = {}) {
  std::string text =
      quote_identifier(table.database_name) + '.' + quote_identifier(table.definition->name);
  for (std::size_t index = 0; index < partition_names.size(); ++index)
    text += (index == 0 ? " PARTITION (" : ",") + quote_identifier(partition_names[index]);
  return partition_names.empty() ? text : text + ')';
}

// If `target` is set, the statement is an INSERT, and writes that table instead of the one it
// names.
void run_row_statement(SessionContext& context, const std::string& text,
                       const Table* target = nullptr) {
  const ast::Statement* statement =
      &parse_statement(context.get_arena().copy(text), {}, context.get_arena());
  ast::InsertStatement insert;
  if (target != nullptr) {
    insert = statement->as<ast::InsertStatement>();
    insert.table.name = kStatementTableName;
    statement = &insert;
  }
  const ScopedValue is_preauthorized(context.get_frame().is_preauthorized, true);
  const ScopedValue statement_table(context.get_frame().table, {target});
  StatementContext statement_context = context.make_statement_context();
  statement_context.typing.sql_mode.flags =
      SqlMode::kNoAutoValueOnZero | SqlMode::kAllowInvalidDates;
  statement_context.isolation = txn::Isolation::kRepeatableRead;
  DiscardingSink sink;
  context.get_executor().execute(*statement, std::span<const Value>(), statement_context, sink);
}

std::string format_copy(const std::string& source, const std::string& target,
                        const TableDefinition& definition) {
  std::vector<std::string> columns;
  for (const ColumnDefinition& column : definition.columns) {
    if (!column.is_generated()) columns.push_back(quote_identifier(column.name));
  }
  return fmt::format("INSERT INTO {0} ({1}) SELECT {1} FROM {2}", target, fmt::join(columns, ","),
                     source);
}

bool have_same_structure(const TableDefinition& left, const TableDefinition& right) {
  const auto is_same_column = [](const ColumnDefinition& first, const ColumnDefinition& second) {
    return are_names_equal(first.name, second.name) &&
           have_same_definition(first.type, second.type) &&
           first.type.is_nullable == second.type.is_nullable &&
           first.generated_expression == second.generated_expression;
  };
  const auto has_same_index = [&right](const IndexDefinition& index) {
    const std::optional<std::uint32_t> other = right.find_index(index.name);
    return other && right.indexes[*other].kind == index.kind &&
           right.indexes[*other].parts == index.parts;
  };
  return left.engine == right.engine &&
         std::ranges::equal(left.columns, right.columns, is_same_column) &&
         left.indexes.size() == right.indexes.size() &&
         std::ranges::all_of(left.indexes, has_same_index);
}

void validate_exchange(const Table& table, ast::List<std::string_view> names, const Table& other) {
  const TableDefinition& definition = *other.definition;
  require_base_table(other);
  if (definition.partitioning.is_partitioned())
    throw_error(ErrorNumber::kExchangedTableIsPartitioned,
                "Table to exchange with partition is partitioned: '{}'", definition.name);
  if (other.is_temporary())
    throw_error(ErrorNumber::kExchangedTableIsTemporary,
                "Table to exchange with partition is temporary: '{}'", definition.name);
  if (!definition.foreign_keys.empty() || !other.child_tables.empty())
    throw_error(ErrorNumber::kExchangedTableHasForeignKeys,
                "Table to exchange with partition has foreign key references: '{}'",
                definition.name);
  select_partitions(*table.definition, names);
  const Partitioning& partitioning = table.definition->partitioning;
  if (partitioning.subfunction.method != PartitionMethod::kNone &&
      partitioning.find_partition(names.front()))
    throw_error(ErrorNumber::kExchangeNeedsSubpartition,
                "Subpartitioned table, use subpartition instead of partition");
  if (!have_same_structure(*table.definition, definition))
    throw_error(ErrorNumber::kExchangedTablesDiffer, "Tables have different definitions");
}

}  // namespace

void delete_partition_rows(SchemaChange& change, const Table& table,
                           ast::List<std::string_view> names) {
  change.exclude_writers(table);
  run_row_statement(change.get_context(), "DELETE FROM " + format_table(table, names));
  change.annotate(table.database);
}

void exchange_partition(SchemaChange& change, const Table& table,
                        const ast::PartitionChange& exchange) {
  constexpr Privileges kRequired =
      kAlterPrivilege | kInsertPrivilege | kCreatePrivilege | kDropPrivilege;
  SessionContext& context = change.get_context();
  context.get_session_login().require_table_privileges(table.database_name, table.definition->name,
                                                       kRequired);
  const TablePtr other = change.get_target(context.resolve_table(exchange.other_table), kRequired);
  validate_exchange(table, exchange.names, *other);
  change.exclude_writers(table);
  change.exclude_writers(*other);
  Table replacement = *other;
  ++replacement.version;
  change.allocate_spaces(replacement);
  const std::string partition = format_table(table, exchange.names);
  run_row_statement(context, format_copy(partition, format_table(*other), *other->definition),
                    &replacement);
  delete_partition_rows(change, table, exchange.names);
  try {
    run_row_statement(context, format_copy(format_table(*other), partition, *other->definition));
  } catch (const SqlError& error) {
    if (error.number() != ErrorNumber::kRowOutsideSelectedPartitions &&
        error.number() != ErrorNumber::kNoPartitionForRow)
      throw;
    throw_error(ErrorNumber::kExchangedRowOutsidePartition,
                "Found a row that does not match the partition");
  }
  change.erase_table(*other);
  change.drop_spaces(*other);
  change.put_table(replacement);
  change.transfer_table_locks(*other, &replacement);
}

}  // namespace tenantdb::sql
