// Most SHOW statements are a projection of an information_schema table.

#include "sql/show/show.h"

#include <algorithm>
#include <array>

#include "sql/access/access_statements.h"
#include "sql/ddl/schema_change.h"
#include "sql/ddl/views.h"
#include "sql/show/identifier_quoting.h"
#include "sql/show/information_rows.h"
#include "sql/show/program_rows.h"
#include "sql/show/show_create.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

using Form = ast::Show::Type;

// Titles for the columns of an information_schema table, in the result's order.
using Titles = std::vector<std::pair<std::string_view, std::string>>;

class ShowRunner {
 public:
  // Without `lists_rows`, only the result's columns are complete.
  ShowRunner(SessionContext& context, const ast::Show& statement, bool lists_rows = true)
      : context_(context), statement_(statement), lists_rows_(lists_rows) {}

  ResultTable compute_result() {
    switch (statement_.type) {
      case Form::kColumns:
        return show_columns();
      case Form::kIndexes:
        return show_indexes();
      case Form::kTables:
        return show_tables();
      case Form::kTableStatus:
        return show_table_status();
      case Form::kCreateTable:
      case Form::kCreateView:
        return show_create_table();
      case Form::kCreateDatabase:
        return show_create_database();
      case Form::kCreateUser:
      case Form::kGrants:
        return show_login();
      case Form::kWarnings:
      case Form::kErrors:
        return show_conditions();
      case Form::kPrivileges:
        return show_privileges();
      case Form::kTriggers:
        return show_triggers();
      case Form::kEvents:
        return show_events();
      case Form::kRoutines:
        return show_routines();
      case Form::kCreateProgram:
        return show_create_program(context_, *statement_.program_kind,
                                   context_.resolve_table(statement_.table));
      default:
        return show_server_state();
    }
  }

 private:
  bool is_selected(std::string_view name, bool is_case_sensitive) const {
    const Collation& collation = is_case_sensitive ? get_bin_collation(Charset::kUtf8mb4)
                                                   : get_default_collation(Charset::kUtf8mb4);
    return !statement_.like_pattern || collation.matches_like(name, *statement_.like_pattern);
  }

  // LIKE applies to the result's column `like_column`.
  ResultTable project(std::string_view source_name, const Titles& titles,
                      absl::FunctionRef<void(const RowOutput&)> add_rows,
                      std::size_t like_column = 0) const {
    const TableDefinition& source = *get_information_table(source_name).definition;
    std::vector<std::uint32_t> indexes;
    std::vector<ColumnDefinition> columns;
    for (const auto& [name, title] : titles) {
      indexes.push_back(*source.find_column(name));
      columns.push_back({title, source.columns[indexes.back()].type});
    }
    ResultTable result(std::move(columns));
    const bool is_case_sensitive =
        source_name == "TABLES" || source_name == "TRIGGERS" || source_name == "SCHEMATA";
    const auto add_row = [&](std::span<const Cell> row) {
      if (statement_.like_pattern &&
          !is_selected(row[indexes[like_column]].get().as_string(), is_case_sensitive)) {
        return;
      }
      std::vector<Cell> projected(indexes.size());
      std::ranges::transform(indexes, projected.begin(),
                             [row](std::uint32_t index) { return row[index]; });
      result.add_row(std::move(projected));
    };
    if (lists_rows_) {
      add_rows({context_, add_row, true});
    }
    return result;
  }

  std::string add_pattern(std::string title) const {
    return statement_.like_pattern ? fmt::format("{} ({})", title, *statement_.like_pattern)
                                   : title;
  }

  std::string_view get_visible_database() const {
    const std::string_view name = context_.resolve_database(statement_.table.database);
    if (!lists_rows_) {
      return name;
    }
    if (!context_.get_session_login().can_see_database(name)) {
      context_.get_session_login().throw_database_access_denied(name);
    }
    if (!is_information_schema(name) && context_.get_catalog().find_database(name) == nullptr) {
      throw_error(ErrorNumber::kUnknownDatabase, "Unknown database '{}'", name);
    }
    return name;
  }

  const Table& get_visible_table() const {
    const QualifiedName name = context_.resolve_table(statement_.table);
    if (const Table* table =
            context_.get_statement_host().find_session_table(name.database, name.name)) {
      return *table;
    }
    if (!context_.get_session_login().can_see_tables(name.database)) {
      context_.get_session_login().require_table_privileges(name.database, name.name,
                                                            kSelectPrivilege);
    }
    const Table* table = context_.get_catalog().find_table(name.database, name.name);
    if (table == nullptr) {
      throw_no_such_table(name);
    }
    return *table;
  }

  ResultTable project_tables(std::string_view database, const Titles& titles) const {
    return project("TABLES", titles, [&](const RowOutput& output) {
      visit_current_tables(
          context_, database, [&](const TablePtr& table) { add_table_rows(output, *table); },
          [&](std::string_view name) { return is_selected(name, true); });
    });
  }

  ResultTable show_tables() const {
    const std::string_view database = get_visible_database();
    Titles titles{{"TABLE_NAME", add_pattern(fmt::format("Tables_in_{}", database))}};
    if (statement_.is_full) {
      titles.emplace_back("TABLE_TYPE", "Table_type");
    }
    return project_tables(database, titles);
  }

  ResultTable show_table_status() const {
    return project_tables(get_visible_database(), {{"TABLE_NAME", "Name"},
                                                   {"ENGINE", "Engine"},
                                                   {"VERSION", "Version"},
                                                   {"ROW_FORMAT", "Row_format"},
                                                   {"TABLE_ROWS", "Rows"},
                                                   {"AVG_ROW_LENGTH", "Avg_row_length"},
                                                   {"DATA_LENGTH", "Data_length"},
                                                   {"MAX_DATA_LENGTH", "Max_data_length"},
                                                   {"INDEX_LENGTH", "Index_length"},
                                                   {"DATA_FREE", "Data_free"},
                                                   {"AUTO_INCREMENT", "Auto_increment"},
                                                   {"CREATE_TIME", "Create_time"},
                                                   {"UPDATE_TIME", "Update_time"},
                                                   {"CHECK_TIME", "Check_time"},
                                                   {"TABLE_COLLATION", "Collation"},
                                                   {"CHECKSUM", "Checksum"},
                                                   {"CREATE_OPTIONS", "Create_options"},
                                                   {"TABLE_COMMENT", "Comment"},
                                                   {"MAX_INDEX_LENGTH", "Max_index_length"},
                                                   {"TEMPORARY", "Temporary"}});
  }

  ResultTable show_columns() const {
    Titles titles{{"COLUMN_NAME", "Field"}, {"COLUMN_TYPE", "Type"},       {"IS_NULLABLE", "Null"},
                  {"COLUMN_KEY", "Key"},    {"COLUMN_DEFAULT", "Default"}, {"EXTRA", "Extra"}};
    if (statement_.is_full) {
      titles.emplace(titles.begin() + 2, "COLLATION_NAME", "Collation");
      titles.insert(titles.end(), {{"PRIVILEGES", "Privileges"}, {"COLUMN_COMMENT", "Comment"}});
    }
    return project("COLUMNS", titles, [this](const RowOutput& output) {
      if (const Table& table = get_visible_table(); table.definition->kind == TableKind::kView) {
        refresh_view_columns(context_, table, /*must_be_valid=*/true);
      }
      add_column_rows(output, get_visible_table());
    });
  }

  ResultTable show_indexes() const {
    const Titles titles{{"TABLE_NAME", "Table"},
                        {"NON_UNIQUE", "Non_unique"},
                        {"INDEX_NAME", "Key_name"},
                        {"SEQ_IN_INDEX", "Seq_in_index"},
                        {"COLUMN_NAME", "Column_name"},
                        {"COLLATION", "Collation"},
                        {"CARDINALITY", "Cardinality"},
                        {"SUB_PART", "Sub_part"},
                        {"PACKED", "Packed"},
                        {"NULLABLE", "Null"},
                        {"INDEX_TYPE", "Index_type"},
                        {"COMMENT", "Comment"},
                        {"INDEX_COMMENT", "Index_comment"},
                        {"IGNORED", "Ignored"}};
    return project("STATISTICS", titles, [this](const RowOutput& output) {
      add_index_rows(output, get_visible_table());
    });
  }

  std::string apply_session_quoting(std::string_view text) const {
    return requote_identifiers(text, context_.get_sql_mode(),
                               context_.get_variables().quotes_all_identifiers);
  }

  ResultTable show_create_table() const {
    const Table& table = get_visible_table();
    const std::string& name = table.definition->name;
    if (table.definition->kind == TableKind::kView) {
      context_.get_session_login().require_table_privileges(table.database_name, name,
                                                            kSelectPrivilege | kShowViewPrivilege);
      ResultTable result(
          parse_columns("View,Create View*,character_set_client,collation_connection"));
      result.add_row({name, apply_session_quoting(format_create_view(context_, table)), "utf8mb4",
                      table.definition->collation->name});
      return result;
    }
    if (statement_.type == Form::kCreateView) {
      throw_error(ErrorNumber::kWrongObjectType, "'{}.{}' is not of type 'VIEW'",
                  table.database_name, name);
    }
    ResultTable result(parse_columns("Table,Create Table*"));
    if (lists_rows_) {  // Reading the auto-increment counter needs a transaction.
      result.add_row({name, apply_session_quoting(format_create_table(context_, table))});
    }
    return result;
  }

  ResultTable show_create_database() const {
    const std::string name(get_visible_database());
    const Database* database = context_.get_catalog().find_database(name);
    ResultTable result(parse_columns("Database,Create Database"));
    result.add_row(
        {name, apply_session_quoting(format_create_database(
                   database != nullptr ? *database : Database{name}, statement_.if_not_exists))});
    return result;
  }

  ResultTable show_login() const {
    const Login login = get_visible_login(context_, statement_.user);
    const bool is_grants = statement_.type == Form::kGrants;
    std::vector<ColumnDefinition> columns = parse_columns("Statement");
    columns.front().name =
        (is_grants ? "Grants for " : "CREATE USER for ") + login.get_qualified_name();
    ResultTable result(std::move(columns));
    for (const std::string& line :
         is_grants ? format_grants(login) : std::vector{format_create_user(login)}) {
      result.add_row({line});
    }
    return result;
  }

  ResultTable show_conditions() const {
    constexpr std::array kLevels{"Note", "Warning", "Error"};
    const Diagnostics& diagnostics = context_.get_progress().diagnostics;
    const bool is_errors = statement_.type == Form::kErrors;
    if (statement_.is_count) {
      ResultTable result(
          parse_columns(is_errors ? "@@session.error_count#" : "@@session.warning_count#"));
      result.add_row({is_errors ? Cell(std::ranges::count(diagnostics.conditions(),
                                                          Severity::kError, &Condition::severity))
                                : Cell(diagnostics.count())});
      return result;
    }
    ResultTable result(parse_columns("Level,Code$,Message*"));
    for (const Condition& condition : diagnostics.conditions()) {
      if (!is_errors || condition.severity == Severity::kError) {
        result.add_row({kLevels[static_cast<std::size_t>(condition.severity)],
                        static_cast<std::uint16_t>(condition.number), condition.message});
      }
    }
    return result;
  }

  static ResultTable show_privileges() {
    ResultTable result(parse_columns("Privilege,Context,Comment"));
    for (const std::string_view name :
         list_privilege_names(kDatabasePrivileges | kGrantPrivilege)) {
      result.add_row({name, "Databases", ""});
    }
    for (const std::string_view name :
         list_privilege_names(kAccountPrivileges & ~kDatabasePrivileges)) {
      result.add_row({name, "Server Admin", ""});
    }
    return result;
  }

  ResultTable project_programs(std::string_view source_name, Titles titles, std::size_t like_column,
                               absl::FunctionRef<void(const RowOutput&)> add_rows) const {
    titles.insert(titles.end(), {{"CHARACTER_SET_CLIENT", "character_set_client"},
                                 {"COLLATION_CONNECTION", "collation_connection"},
                                 {"DATABASE_COLLATION", "Database Collation"}});
    return project(source_name, titles, add_rows, like_column);
  }

  ResultTable show_triggers() const {
    return project_programs("TRIGGERS",
                            {{"TRIGGER_NAME", "Trigger"},
                             {"EVENT_MANIPULATION", "Event"},
                             {"EVENT_OBJECT_TABLE", "Table"},
                             {"ACTION_STATEMENT", "Statement"},
                             {"ACTION_TIMING", "Timing"},
                             {"CREATED", "Created"},
                             {"SQL_MODE", "sql_mode"},
                             {"DEFINER", "Definer"}},
                            2, [this](RowOutput output) {
                              output.is_table_selected = [this](std::string_view name) {
                                return is_selected(name, /*is_case_sensitive=*/true);
                              };
                              add_trigger_rows(output, get_visible_database());
                            });
  }

  ResultTable show_events() const {
    const std::string_view database = context_.resolve_database(statement_.table.database);
    if (!is_information_schema(database)) {
      context_.get_session_login().require_database_privilege(database, kEventPrivilege);
    }
    return project_programs(
        "EVENTS",
        {{"EVENT_SCHEMA", "Db"},
         {"EVENT_NAME", "Name"},
         {"DEFINER", "Definer"},
         {"TIME_ZONE", "Time zone"},
         {"EVENT_TYPE", "Type"},
         {"EXECUTE_AT", "Execute at"},
         {"INTERVAL_VALUE", "Interval value"},
         {"INTERVAL_FIELD", "Interval field"},
         {"STARTS", "Starts"},
         {"ENDS", "Ends"},
         {"STATUS", "Status"},
         {"ORIGINATOR", "Originator"}},
        1, [database](const RowOutput& output) { add_event_rows(output, database); });
  }

  ResultTable show_routines() const {
    return project_programs("ROUTINES",
                            {{"ROUTINE_SCHEMA", "Db"},
                             {"ROUTINE_NAME", "Name"},
                             {"ROUTINE_TYPE", "Type"},
                             {"DEFINER", "Definer"},
                             {"LAST_ALTERED", "Modified"},
                             {"CREATED", "Created"},
                             {"SECURITY_TYPE", "Security_type"},
                             {"ROUTINE_COMMENT", "Comment"}},
                            1, [this](const RowOutput& output) {
                              if (!statement_.program_kind) {
                                return;
                              }
                              for (const std::string& database : list_database_names(context_)) {
                                add_routine_rows(output, database, *statement_.program_kind);
                              }
                            });
  }

  ResultTable show_server_state() const {
    const Titles variable_titles{{"VARIABLE_NAME", "Variable_name"}, {"VARIABLE_VALUE", "Value"}};
    switch (statement_.type) {
      case Form::kDatabases:
        return project("SCHEMATA", {{"SCHEMA_NAME", add_pattern("Database")}}, add_database_rows);
      case Form::kCharacterSets:
        return project("CHARACTER_SETS",
                       {{"CHARACTER_SET_NAME", "Charset"},
                        {"DESCRIPTION", "Description"},
                        {"DEFAULT_COLLATE_NAME", "Default collation"},
                        {"MAXLEN", "Maxlen"}},
                       add_charset_rows);
      case Form::kCollations:
        return project("COLLATIONS",
                       {{"COLLATION_NAME", "Collation"},
                        {"CHARACTER_SET_NAME", "Charset"},
                        {"ID", "Id"},
                        {"IS_DEFAULT", "Default"},
                        {"IS_COMPILED", "Compiled"},
                        {"SORTLEN", "Sortlen"}},
                       add_collation_rows);
      case Form::kEngines:
        return project("ENGINES",
                       {{"ENGINE", "Engine"},
                        {"SUPPORT", "Support"},
                        {"COMMENT", "Comment"},
                        {"TRANSACTIONS", "Transactions"},
                        {"XA", "XA"},
                        {"SAVEPOINTS", "Savepoints"}},
                       add_engine_rows);
      case Form::kPlugins:
        return project("PLUGINS",
                       {{"PLUGIN_NAME", "Name"},
                        {"PLUGIN_STATUS", "Status"},
                        {"PLUGIN_TYPE", "Type"},
                        {"PLUGIN_LIBRARY", "Library"},
                        {"PLUGIN_LICENSE", "License"}},
                       add_plugin_rows);
      case Form::kProcessList:
        return project("PROCESSLIST",
                       {{"ID", "Id"},
                        {"USER", "User"},
                        {"HOST", "Host"},
                        {"DB", "db"},
                        {"COMMAND", "Command"},
                        {"TIME", "Time"},
                        {"STATE", "State"},
                        {"INFO", "Info"}},
                       add_process_rows);
      case Form::kStatus:
        return project("SESSION_STATUS", variable_titles, add_status_rows);
      default:
        return project("SESSION_VARIABLES", variable_titles,
                       statement_.scope == ast::VariableScope::kGlobal ? add_global_variable_rows
                                                                       : add_session_variable_rows);
    }
  }

  SessionContext& context_;
  const ast::Show& statement_;
  const bool lists_rows_;
};

// Whether MariaDB runs the statement as a SELECT.
bool obeys_select_limit(const ast::Show& statement) {
  switch (statement.type) {
    case Form::kCreateDatabase:
    case Form::kCreateTable:
    case Form::kCreateUser:
    case Form::kCreateView:
    case Form::kGrants:
    case Form::kPrivileges:
    case Form::kProcessList:
      return false;
    case Form::kErrors:
    case Form::kWarnings:
      return statement.is_count;
    default:
      return true;
  }
}

}  // namespace

void describe_show(SessionContext& context, const ast::Show& statement, ResultSink& sink) {
  constexpr std::array kUndescribedForms{Form::kCreateUser, Form::kEngines,     Form::kErrors,
                                         Form::kPrivileges, Form::kProcessList, Form::kWarnings};
  if ((obeys_select_limit(statement) && !statement.is_count) ||
      statement.type == Form::kCreateTable || statement.type == Form::kCreateView) {
    context.note_table_use();
  }
  if (statement.is_count || std::ranges::count(kUndescribedForms, statement.type) == 0) {
    ShowRunner(context, statement, /*lists_rows=*/false)
        .compute_result()
        .send_columns(context, sink);
  }
}

ExecutionResult run_show(SessionContext& context, const ast::Show& statement,
                         std::span<const Value> parameters, ResultSink& sink) {
  const bool shows_conditions =
      statement.type == Form::kWarnings || statement.type == Form::kErrors;
  if (!shows_conditions) {
    context.note_table_use();
  }
  const std::uint64_t select_limit = context.get_variables().select_limit;
  const std::string row_count_text = std::to_string(select_limit);
  ast::Literal row_count;
  row_count.type = ast::LiteralType::kInteger;
  row_count.value = row_count_text;
  ast::Limit limit = statement.limit;
  if (limit.row_count == nullptr && select_limit != UINT64_MAX && obeys_select_limit(statement)) {
    limit.row_count = &row_count;
  }
  ExecutionResult result = ShowRunner(context, statement)
                               .compute_result()
                               .send(context, sink, statement.where, limit, parameters);
  if (shows_conditions) result.found_rows.reset();
  return result;
}

}  // namespace tenantdb::sql
