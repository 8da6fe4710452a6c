#include "sql/ddl/views.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/binder/scope.h"
#include "sql/catalog/definition_size.h"
#include "sql/ddl/definers.h"
#include "sql/ddl/names.h"
#include "sql/ddl/schema_change.h"
#include "sql/functions/aggregate.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

struct QueryDescription {
  std::vector<ResultColumn> columns;
  std::vector<QualifiedName> tables;
  ResolvedNames names;
};

QueryDescription describe_query(SessionContext& context, const ast::Query& query) {
  QueryDescription description;
  context.get_frame().table_observer = [&description](std::string_view database,
                                                      std::string_view name, bool is_temporary) {
    if (is_temporary) {
      throw_error(ErrorNumber::kViewUsesTemporaryTable,
                  "View's SELECT refers to a temporary table '{}'", name);
    }
    description.tables.push_back({std::string(database), std::string(name)});
  };
  const absl::Cleanup remove_observer = [&context] {
    context.get_frame().table_observer = nullptr;
  };
  description.columns = context.get_executor().describe(query, context.make_statement_context(), {},
                                                        {}, &description.names);
  return description;
}

const ast::Query& make_view_query(const QualifiedName& view, Arena& arena) {
  return parse_query(arena.copy(fmt::format("SELECT * FROM {}.{}", quote_identifier(view.database),
                                            quote_identifier(view.name))),
                     arena);
}

void assign_definer(SessionContext& context, const ast::UserName& stated, ViewDefinition& view) {
  const Definer definer = resolve_definer(context, stated);
  view.definer = definer.name;
  view.allows_missing_definer = definer.is_missing;
  if (definer.is_refused) {
    // The creator may not use another login's privileges, so each reader needs its own.
    view.has_invoker_rights = true;
    context.add_note(
        ErrorNumber::kPrivilegeRequired,
        fmt::format(
            "Only the main login can name the definer '{}'@'{}'; the view has SQL SECURITY INVOKER",
            stated.name, stated.host));
  }
}

Type get_view_column_type(const ResultColumn& column) {
  return column.type.id == TypeId::kNull
             ? make_string_type(TypeId::kChar, get_bin_collation(Charset::kBinary))
             : column.type.get_column_type();
}

void add_view_columns(TableDefinition& view, const ast::CreateView& statement,
                      const std::vector<ResultColumn>& result_columns) {
  if (!statement.column_names.empty() && statement.column_names.size() != result_columns.size()) {
    throw_error(ErrorNumber::kViewColumnCountMismatch,
                "View's SELECT and view's field list have different column counts");
  }
  for (const ResultColumn& column : result_columns) {
    const std::size_t index = view.columns.size();
    std::string name(statement.column_names.empty() ? column.name : statement.column_names[index]);
    const bool is_computed = statement.column_names.empty() && column.original_name.empty();
    if (is_computed && (name.empty() || name.size() > kMaxNameLength || name.back() == ' ')) {
      name = fmt::format("Name_exp_{}", index + 1);
    }
    validate_name(name, "column", ErrorNumber::kWrongColumnName);
    if (view.find_column(name)) {
      throw_error(ErrorNumber::kDuplicateColumnName, "Duplicate column name '{}'", name);
    }
    view.columns.push_back({std::move(name), get_view_column_type(column)});
    if (ColumnDefinition& added = view.columns.back();
        column.original_name.empty() && !added.type.is_nullable) {
      added.default_kind = DefaultKind::kValue;
      added.default_value = OwnedValue(get_implicit_default(added.type));
    }
  }
  view.reset_fields();
}

// Whether the query refers to one of its result columns by a name that the view replaces.
bool uses_replaced_name(const QueryDescription& description, const TableDefinition& view) {
  for (const auto& [syntax, column] : description.names.columns) {
    for (std::size_t index = 0; column.table == nullptr && index < view.columns.size(); ++index) {
      if (are_names_equal(column.name, description.columns[index].name) !=
          are_names_equal(column.name, view.columns[index].name)) {
        return true;
      }
    }
  }
  return false;
}

TableDefinition make_view_definition(SessionContext& context, const ast::CreateView& statement,
                                     const QualifiedName& name, bool is_materialized) {
  const QueryDescription description = describe_query(context, *statement.query);
  if (std::ranges::count(description.tables, name) != 0) {
    throw_error(ErrorNumber::kViewRecursion, "`{}`.`{}` contains view recursion", name.database,
                name.name);
  }
  TableDefinition definition{.name = name.name, .kind = TableKind::kView};
  add_view_columns(definition, statement, description.columns);
  std::vector<std::string> column_names;
  for (const ColumnDefinition& column : definition.columns) {
    column_names.push_back(column.name);
  }
  if (uses_replaced_name(description, definition)) column_names.clear();
  const PrintOptions options{.literal_charset = context.get_dialect().charset,
                             .own_database = name.database,
                             .default_database = context.get_default_database(),
                             .resolved_names = &description.names,
                             .is_stored_call = is_stored_call};
  definition.view = {.query_text = print_query(*statement.query, column_names, options),
                     .has_invoker_rights = statement.has_invoker_rights,
                     .has_qualified_columns = true,
                     .is_materialized = is_materialized};
  if (statement.has_check_option) {
    if (!is_view_updatable(definition.view)) {
      throw_error(ErrorNumber::kCheckOptionOnReadOnlyView,
                  "CHECK OPTION on non-updatable view `{}`.`{}`", name.database, name.name);
    }
    definition.view.check_option =
        statement.is_check_local ? CheckOption::kLocal : CheckOption::kCascaded;
  }
  if (const Collation* collation = context.make_statement_context().typing.connection_collation;
      collation->charset != Charset::kBinary) {
    definition.collation = collation;
  }
  assign_definer(context, statement.definer, definition.view);
  check_definition_bytes(estimate_definition_bytes(definition));
  return definition;
}

}  // namespace

void create_view(SessionContext& context, const ast::CreateView& statement) {
  const QualifiedName name = context.resolve_table(statement.name);
  validate_name(name.name, "table", ErrorNumber::kWrongTableName);
  context.get_session_login().require_table_privileges(
      name.database, name.name,
      kCreateViewPrivilege | (statement.or_replace ? +kDropPrivilege : 0));
  SchemaChange change(context, statement);
  Table view = change.make_table(change.get_database(name.database));
  const TablePtr existing = change.lock_target(name);
  if (existing == nullptr && statement.must_exist) {
    throw_no_such_table(name);
  }
  if (existing != nullptr && !statement.or_replace) {
    return context.report_failure(statement.if_not_exists, ErrorNumber::kTableExists,
                                  fmt::format("Table '{}' already exists", name.name));
  }
  if (existing != nullptr && existing->definition->kind != TableKind::kView) {
    throw_error(ErrorNumber::kWrongObjectType, "'{}.{}' is not of type 'VIEW'", name.database,
                name.name);
  }
  const bool is_materialized = statement.is_materialized.value_or(
      statement.must_exist && existing->definition->view.is_materialized);
  view.definition =
      intern_definition(make_view_definition(context, statement, name, is_materialized));
  change.exclude_readers(view);
  change.put_table(view);
  change.commit();
}

// A query of information_schema may be running, so this needs an executor of its own.
Table refresh_view_columns(SessionContext& context, const Table& view, bool must_be_valid) {
  Arena arena;
  TableDefinition definition = *view.definition;
  try {
    const std::vector<ResultColumn> columns = Executor().describe(
        make_view_query(get_qualified_name(view), arena), context.make_statement_context());
    for (std::size_t index = 0; index < std::min(columns.size(), definition.columns.size());
         ++index) {
      definition.columns[index].type = get_view_column_type(columns[index]);
    }
  } catch (const StorageError&) {
    throw;
  } catch (const SqlError& error) {
    if (must_be_valid && error.number() == ErrorNumber::kViewInvalid) throw;
    return view;
  }
  Table refreshed = view;
  refreshed.definition = std::make_shared<const TableDefinition>(std::move(definition));
  return refreshed;
}

bool is_view_updatable(const ViewDefinition& view) {
  Arena arena;
  const auto* select = parse_query(view.query_text, arena).try_as<ast::Select>();
  return !view.is_materialized && select != nullptr && is_merged_by_mariadb(*select);
}

std::vector<QualifiedName> list_view_tables(SessionContext& context, const QualifiedName& view) {
  return describe_query(context, make_view_query(view, context.get_arena())).tables;
}

}  // namespace tenantdb::sql
