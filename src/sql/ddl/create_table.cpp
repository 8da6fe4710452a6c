#include "sql/catalog/definition_size.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/index_write_order.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/names.h"
#include "sql/ddl/statements.h"
#include "sql/programs/row_collectors.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxTemporaryTableCount = 256;

class TableCreation {
 public:
  TableCreation(SessionContext& context, const ast::CreateTable& statement,
                std::span<const Value> parameters)
      : context_(context),
        statement_(statement),
        parameters_(parameters),
        name_(context.resolve_table(statement.name)),
        change_(context, statement) {}

  ExecutionResult run(bool& is_repeatable) {
    validate_name(name_.name, "table", ErrorNumber::kWrongTableName);
    if (!statement_.like_table.name.empty() &&
        context_.resolve_table(statement_.like_table) == name_) {
      throw_repeated_table(name_);
    }
    const Database database = statement_.is_temporary ? open_temporary_database() : open_database();
    const TablePtr existing = statement_.is_temporary
                                  ? change_.find_temporary_table(name_)
                                  : change_.lock_target(name_, statement_.elements);
    if (existing != nullptr &&
        (!statement_.or_replace || existing->definition->kind != TableKind::kBase)) {
      context_.report_failure(statement_.if_not_exists, ErrorNumber::kTableExists,
                              fmt::format("Table '{}' already exists", name_.name));
      return {};
    }
    Table table = change_.make_table(database);
    table.definition = intern_definition(build_definition(database));
    table.version = 1;
    change_.allocate_spaces(table);
    if (statement_.options.auto_increment > 1 && table.definition->find_auto_increment_column()) {
      get_or_throw(change_.get_transaction(table).raise_counter(
          table.get_row_space(), *statement_.options.auto_increment - 1));
    }
    is_repeatable &= statement_.query == nullptr;
    ExecutionResult result = statement_.query ? insert_rows(table) : ExecutionResult();
    if (existing != nullptr) {
      replace_table(*existing, table);
    }
    change_.put_table(table);
    change_.commit(result);
    return result;
  }

 private:
  Database open_database() {
    context_.get_session_login().require_table_privileges(
        name_.database, name_.name,
        kCreatePrivilege | (statement_.or_replace ? +kDropPrivilege : 0) |
            (statement_.query != nullptr ? +kInsertPrivilege : 0));
    return change_.get_database(name_.database);
  }

  Database open_temporary_database() {
    context_.get_session_login().require_database_privilege(name_.database,
                                                            kTemporaryTablesPrivilege);
    const Database* database = context_.get_catalog().find_database(name_.database);
    if (database == nullptr) {
      throw_error(ErrorNumber::kUnknownDatabase, "Unknown database '{}'", name_.database);
    }
    if (context_.get_settings().temporary_tables.size() == kMaxTemporaryTableCount) {
      throw_error(ErrorNumber::kUserLimitReached, "A session can have {} temporary tables",
                  kMaxTemporaryTableCount);
    }
    return {database->name, txn::kTemporaryDatabase, database->collation};
  }

  TableDefinition copy_definition() {
    const QualifiedName name = context_.resolve_table(statement_.like_table);
    const Table* source = context_.find_temporary_table(name.database, name.name).get();
    if (source == nullptr) {
      context_.get_session_login().require_table_privileges(name.database, name.name,
                                                            kSelectPrivilege);
      source = context_.get_catalog().find_table(name.database, name.name);
    }
    if (source == nullptr) {
      throw_no_such_table(name);
    }
    require_base_table(*source);
    TableDefinition definition = *source->definition;
    definition.name = name_.name;
    definition.foreign_keys.clear();
    sort_indexes(definition);
    return definition;
  }

  TableEngine get_default_engine() const {
    const SystemVariables& variables = context_.get_variables();
    return statement_.is_temporary ? variables.temporary_engine.value_or(variables.default_engine)
                                   : variables.default_engine;
  }

  TableDraft edit_definition(const Database& database) {
    const TableDefinition empty{
        .name = name_.name, .collation = database.collation, .engine = get_default_engine()};
    TableEditor editor(context_, name_.database, empty);
    editor.apply_column_changes(statement_.options, statement_.elements);
    if (statement_.query != nullptr) {
      query_columns_ = context_.get_executor().open_insert_source(
          *statement_.query, context_.make_statement_context(), parameters_, statement_.text);
      std::vector<ColumnDefinition> columns;
      std::int64_t byte_count = 0;
      for (const ResultColumn& column : query_columns_) {
        columns.push_back(make_column(context_, column));
        check_definition_bytes(byte_count += estimate_column_bytes(columns.back()));
      }
      editor.merge_query_columns(std::move(columns));
    }
    return editor.apply_key_changes(statement_.elements);
  }

  TableDefinition build_definition(const Database& database) {
    TableDraft draft = statement_.like_table.name.empty() ? edit_definition(database)
                                                          : TableDraft{copy_definition()};
    draft.definition.reset_fields();
    reset_write_positions(draft.definition);
    if (!statement_.is_temporary) {
      resolve_new_foreign_keys(change_, name_, draft);
      validate_waiting_children(change_, database, draft.definition);
    } else if (draft.added_foreign_key_count != 0) {
      throw_not_supported("foreign keys of temporary tables");
    }
    return std::move(draft.definition);
  }

  // The target has a name of its own, so that the query can read a table that it will hide.
  ExecutionResult insert_rows(const Table& table) {
    std::vector<ast::Column> columns(query_columns_.size());
    std::vector<const ast::Column*> column_list;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      columns[index].name = query_columns_[index].name;
      column_list.push_back(&columns[index]);
    }
    ast::InsertStatement insert;
    insert.text = statement_.text;
    insert.parameter_count = statement_.parameter_count;
    insert.is_ignore = statement_.is_ignore;
    insert.is_replace = statement_.is_replace;
    insert.table = {name_.database, kStatementTableName};
    insert.columns = column_list;
    insert.query = statement_.query;
    context_.get_frame().table = {&table};
    DiscardingSink sink;
    ExecutionResult result = context_.get_executor().execute(
        insert, parameters_, context_.make_statement_context(), sink);
    context_.get_frame().table = {};
    if (table.is_temporary()) {
      for (const SpaceId space : list_spaces(table)) {
        get_or_throw(change_.get_transaction(table).preserve_space({table.database, space}));
      }
    }
    return result;
  }

  void replace_table(const Table& existing, const Table& table) {
    require_unreferenced(change_, existing, [](const QualifiedName&) { return false; });
    change_.erase_table(existing);
    change_.drop_spaces(existing);
    change_.transfer_table_locks(existing, &table);
  }

  SessionContext& context_;
  const ast::CreateTable& statement_;
  const std::span<const Value> parameters_;
  const QualifiedName name_;
  SchemaChange change_;
  std::vector<ResultColumn> query_columns_;
};

}  // namespace

ExecutionResult create_table(SessionContext& context, const ast::CreateTable& statement,
                             std::span<const Value> parameters, bool& is_repeatable) {
  return TableCreation(context, statement, parameters).run(is_repeatable);
}

}  // namespace tenantdb::sql
