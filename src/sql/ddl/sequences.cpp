// CREATE and ALTER SEQUENCE.

#include "sql/ddl/names.h"
#include "sql/ddl/schema_change.h"
#include "sql/ddl/statements.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxCommentLength = 2048;

// Those of the one row that a SELECT reads; see SessionStatementHost::scan_virtual_table().
std::vector<ColumnDefinition> make_sequence_columns() {
  std::vector<ColumnDefinition> columns;
  for (const std::string_view name :
       {"next_not_cached_value", "minimum_value", "maximum_value", "start_value", "increment",
        "cache_size", "cycle_option", "cycle_count"}) {
    const Type type = name == "cycle_option"
                          ? make_integer_type(TypeId::kTinyInt, true, 1)
                          : make_integer_type(TypeId::kBigInt, name == "cache_size", 21);
    columns.push_back({std::string(name), type.with_nullable(false)});
  }
  return columns;
}

// `next_value` is that of an existing sequence.
SequenceDefinition apply_options(const ast::DefineSequence& statement, const QualifiedName& name,
                                 SequenceDefinition sequence,
                                 std::optional<std::int64_t> next_value) {
  sequence.increment = statement.increment.value_or(sequence.increment);
  if (sequence.increment == 0) throw_not_supported("INCREMENT BY 0");
  const bool is_ascending = sequence.increment > 0;
  if (statement.minimum || !next_value)
    sequence.minimum =
        statement.minimum.value_or(std::nullopt).value_or(is_ascending ? 1 : -INT64_MAX);
  if (statement.maximum || !next_value)
    sequence.maximum =
        statement.maximum.value_or(std::nullopt).value_or(is_ascending ? INT64_MAX - 1 : -1);
  sequence.start = statement.start.value_or(next_value     ? sequence.start
                                            : is_ascending ? sequence.minimum
                                                           : sequence.maximum);
  sequence.cache_size =
      static_cast<std::uint64_t>(statement.cache_size.value_or(sequence.cache_size));
  sequence.cycles = statement.cycles.value_or(sequence.cycles);
  sequence.first_value = statement.restart ? statement.restart->value_or(sequence.start)
                                           : next_value.value_or(sequence.start);
  if (sequence.minimum >= sequence.maximum || sequence.maximum == INT64_MAX ||
      sequence.start < sequence.minimum || sequence.start > sequence.maximum ||
      statement.cache_size.value_or(0) < 0 ||
      (is_ascending ? sequence.first_value < sequence.minimum
                    : sequence.first_value > sequence.maximum)) {
    throw_error(ErrorNumber::kWrongSequenceOptions,
                "Sequence '{}.{}' has out of range value for options", name.database, name.name);
  }
  return sequence;
}

// New spaces give the sequence a counter of 0.
void store_sequence(SchemaChange& change, const Table* old_table, Table table,
                    const TableDefinition& definition) {
  table.definition = intern_definition(definition);
  ++table.version;
  change.allocate_spaces(table);
  if (old_table != nullptr) {
    change.erase_table(*old_table);
    change.drop_spaces(*old_table);
    change.transfer_table_locks(*old_table, &table);
  }
  change.put_table(table);
}

void require_sequence(const Table& table) {
  if (!table.definition->sequence)
    throw_error(ErrorNumber::kNotSequence, "'{}.{}' is not a SEQUENCE", table.database_name,
                table.definition->name);
}

void create_sequence(SchemaChange& change, const ast::DefineSequence& statement,
                     const QualifiedName& name) {
  SessionContext& context = change.get_context();
  validate_name(name.name, "table", ErrorNumber::kWrongTableName);
  context.get_session_login().require_table_privileges(
      name.database, name.name, kCreatePrivilege | (statement.or_replace ? +kDropPrivilege : 0));
  const Database database = change.get_database(name.database);
  TableDefinition definition{.name = name.name,
                             .columns = make_sequence_columns(),
                             .collation = database.collation,
                             .engine = statement.options.engine.empty()
                                           ? context.get_variables().default_engine
                                           : get_engine(statement.options.engine),
                             .comment = std::string(statement.options.comment.value_or("")),
                             .sequence = apply_options(statement, name, {}, std::nullopt)};
  validate_comment(definition.comment, name.name, kMaxCommentLength);
  definition.reset_fields();
  const TablePtr existing = change.lock_target(name);
  if (existing != nullptr && !statement.or_replace) {
    return context.report_failure(statement.is_conditional, ErrorNumber::kTableExists,
                                  fmt::format("Table '{}' already exists", name.name));
  }
  if (existing != nullptr) require_sequence(*existing);
  store_sequence(change, existing.get(), change.make_table(database), definition);
}

void alter_sequence(SchemaChange& change, const ast::DefineSequence& statement,
                    const QualifiedName& name) {
  const TablePtr table = change.get_target(name, kAlterPrivilege, statement.is_conditional);
  if (table == nullptr) return;
  require_sequence(*table);
  change.exclude_readers(*table);
  TableDefinition definition = *table->definition;
  const std::uint64_t counter =
      get_or_throw(change.get_transaction().get_counter(table->get_row_space()));
  definition.sequence = apply_options(statement, name, *definition.sequence,
                                      definition.sequence->get_next_position(counter).value);
  store_sequence(change, table.get(), *table, definition);
}

}  // namespace

void define_sequence(SessionContext& context, const ast::DefineSequence& statement) {
  SchemaChange change(context, statement);
  (statement.is_alter ? alter_sequence : create_sequence)(change, statement,
                                                          context.resolve_table(statement.name));
  change.commit();
}

}  // namespace tenantdb::sql
