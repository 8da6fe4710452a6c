#include "sql/show/information_schema.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
#include "sql/session/session_context.h"
#include "sql/show/information_rows.h"
#include "sql/show/program_rows.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// A table without a function is empty: it lists objects that cannot exist here.
struct InformationTable {
  std::string_view name;
  std::string_view columns;  // For parse_columns().
  void (*add_rows)(const RowOutput&) = nullptr;
  void (*add_rows_of_table)(const RowOutput&, const Table&) = nullptr;
  void (*add_rows_of_database)(const RowOutput&, std::string_view) = nullptr;
  std::string_view database_column;  // Set with `add_rows_of_database`.
};

constexpr InformationTable kInformationTables[] = {
    {"CHARACTER_SETS", "CHARACTER_SET_NAME,DEFAULT_COLLATE_NAME,DESCRIPTION,MAXLEN+",
     add_charset_rows},
    {"CHECK_CONSTRAINTS",
     "CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA,TABLE_NAME,CONSTRAINT_NAME,LEVEL,CHECK_CLAUSE*", nullptr,
     add_check_rows},
    {"COLLATIONS", "COLLATION_NAME,CHARACTER_SET_NAME,ID+,IS_DEFAULT,IS_COMPILED,SORTLEN+",
     add_collation_rows},
    {"COLLATION_CHARACTER_SET_APPLICABILITY",
     "COLLATION_NAME,CHARACTER_SET_NAME,FULL_COLLATION_NAME,ID+,IS_DEFAULT",
     add_collation_applicability_rows},
    {"COLUMNS",
     "TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,COLUMN_NAME,ORDINAL_POSITION#,COLUMN_DEFAULT*,"
     "IS_NULLABLE,DATA_TYPE,CHARACTER_MAXIMUM_LENGTH#,CHARACTER_OCTET_LENGTH#,"
     "NUMERIC_PRECISION#,NUMERIC_SCALE#,DATETIME_PRECISION#,CHARACTER_SET_NAME,COLLATION_NAME,"
     "COLUMN_TYPE*,COLUMN_KEY,EXTRA,PRIVILEGES,COLUMN_COMMENT*,IS_GENERATED,"
     "GENERATION_EXPRESSION*",
     nullptr, add_column_rows},
    {"COLUMN_PRIVILEGES",
     "GRANTEE,TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,COLUMN_NAME,PRIVILEGE_TYPE,IS_GRANTABLE"},
    {"ENGINES", "ENGINE,SUPPORT,COMMENT,TRANSACTIONS,XA,SAVEPOINTS", add_engine_rows},
    {"EVENTS",
     "EVENT_CATALOG,EVENT_SCHEMA,EVENT_NAME,DEFINER,TIME_ZONE,EVENT_BODY,EVENT_DEFINITION*,"
     "EVENT_TYPE,EXECUTE_AT@,INTERVAL_VALUE,INTERVAL_FIELD,SQL_MODE,STARTS@,ENDS@,STATUS,"
     "ON_COMPLETION,CREATED@,LAST_ALTERED@,LAST_EXECUTED@,EVENT_COMMENT,ORIGINATOR+,"
     "CHARACTER_SET_CLIENT,COLLATION_CONNECTION,DATABASE_COLLATION",
     nullptr, nullptr, add_event_rows, "EVENT_SCHEMA"},
    {"FILES",
     "FILE_ID+,FILE_NAME,FILE_TYPE,TABLESPACE_NAME,TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,"
     "LOGFILE_GROUP_NAME,LOGFILE_GROUP_NUMBER+,ENGINE,FULLTEXT_KEYS,DELETED_ROWS+,"
     "UPDATE_COUNT+,FREE_EXTENTS+,TOTAL_EXTENTS+,EXTENT_SIZE+,INITIAL_SIZE#,MAXIMUM_SIZE#,"
     "AUTOEXTEND_SIZE#,CREATION_TIME@,LAST_UPDATE_TIME@,LAST_ACCESS_TIME@,RECOVER_TIME+,"
     "TRANSACTION_COUNTER+,VERSION#,ROW_FORMAT,TABLE_ROWS#,AVG_ROW_LENGTH#,DATA_LENGTH#,"
     "MAX_DATA_LENGTH#,INDEX_LENGTH#,DATA_FREE#,CREATE_TIME@,UPDATE_TIME@,CHECK_TIME@,"
     "CHECKSUM#,STATUS,EXTRA"},
    {"GLOBAL_STATUS", "VARIABLE_NAME,VARIABLE_VALUE", add_status_rows},
    {"GLOBAL_VARIABLES", "VARIABLE_NAME,VARIABLE_VALUE", add_global_variable_rows},
    {"KEY_COLUMN_USAGE",
     "CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA,CONSTRAINT_NAME,TABLE_CATALOG,TABLE_SCHEMA,"
     "TABLE_NAME,COLUMN_NAME,ORDINAL_POSITION+,POSITION_IN_UNIQUE_CONSTRAINT+,"
     "REFERENCED_TABLE_SCHEMA,REFERENCED_TABLE_NAME,REFERENCED_COLUMN_NAME",
     nullptr, add_key_column_rows},
    {"PARAMETERS",
     "SPECIFIC_CATALOG,SPECIFIC_SCHEMA,SPECIFIC_NAME,ORDINAL_POSITION%,PARAMETER_MODE,"
     "PARAMETER_NAME,DATA_TYPE,CHARACTER_MAXIMUM_LENGTH%,CHARACTER_OCTET_LENGTH%,"
     "NUMERIC_PRECISION%,NUMERIC_SCALE%,DATETIME_PRECISION#,CHARACTER_SET_NAME,COLLATION_NAME,"
     "DTD_IDENTIFIER*,ROUTINE_TYPE",
     nullptr, nullptr, add_parameter_rows, "SPECIFIC_SCHEMA"},
    {"PARTITIONS",
     "TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,PARTITION_NAME,SUBPARTITION_NAME,"
     "PARTITION_ORDINAL_POSITION#,SUBPARTITION_ORDINAL_POSITION#,PARTITION_METHOD,"
     "SUBPARTITION_METHOD,PARTITION_EXPRESSION*,SUBPARTITION_EXPRESSION*,PARTITION_DESCRIPTION*,"
     "TABLE_ROWS#,AVG_ROW_LENGTH#,DATA_LENGTH#,MAX_DATA_LENGTH#,INDEX_LENGTH#,DATA_FREE#,"
     "CREATE_TIME@,UPDATE_TIME@,CHECK_TIME@,CHECKSUM#,PARTITION_COMMENT,NODEGROUP,"
     "TABLESPACE_NAME",
     nullptr, add_partition_rows},
    {"PLUGINS", "PLUGIN_NAME,PLUGIN_STATUS,PLUGIN_TYPE,PLUGIN_LIBRARY,PLUGIN_LICENSE",
     add_plugin_rows},
    {"PROCESSLIST", "ID+,USER,HOST,DB,COMMAND,TIME%,STATE,INFO*", add_process_rows},
    {"REFERENTIAL_CONSTRAINTS",
     "CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA,CONSTRAINT_NAME,UNIQUE_CONSTRAINT_CATALOG,"
     "UNIQUE_CONSTRAINT_SCHEMA,UNIQUE_CONSTRAINT_NAME,MATCH_OPTION,UPDATE_RULE,DELETE_RULE,"
     "TABLE_NAME,REFERENCED_TABLE_NAME",
     nullptr, add_foreign_key_rows},
    {"ROUTINES",
     "SPECIFIC_NAME,ROUTINE_CATALOG,ROUTINE_SCHEMA,ROUTINE_NAME,ROUTINE_TYPE,DATA_TYPE,"
     "CHARACTER_MAXIMUM_LENGTH%,CHARACTER_OCTET_LENGTH%,NUMERIC_PRECISION%,NUMERIC_SCALE%,"
     "DATETIME_PRECISION#,CHARACTER_SET_NAME,COLLATION_NAME,DTD_IDENTIFIER*,ROUTINE_BODY,"
     "ROUTINE_DEFINITION*,EXTERNAL_NAME,EXTERNAL_LANGUAGE,PARAMETER_STYLE,IS_DETERMINISTIC,"
     "SQL_DATA_ACCESS,SQL_PATH,SECURITY_TYPE,CREATED@,LAST_ALTERED@,SQL_MODE,ROUTINE_COMMENT*,"
     "DEFINER,CHARACTER_SET_CLIENT,COLLATION_CONNECTION,DATABASE_COLLATION",
     nullptr, nullptr, add_routine_rows, "ROUTINE_SCHEMA"},
    {"SCHEMATA",
     "CATALOG_NAME,SCHEMA_NAME,DEFAULT_CHARACTER_SET_NAME,DEFAULT_COLLATION_NAME,SQL_PATH,"
     "SCHEMA_COMMENT",
     add_database_rows},
    {"SCHEMA_PRIVILEGES", "GRANTEE,TABLE_CATALOG,TABLE_SCHEMA,PRIVILEGE_TYPE,IS_GRANTABLE",
     add_database_privilege_rows},
    {"SESSION_STATUS", "VARIABLE_NAME,VARIABLE_VALUE", add_status_rows},
    {"SESSION_VARIABLES", "VARIABLE_NAME,VARIABLE_VALUE", add_session_variable_rows},
    {"STATISTICS",
     "TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,NON_UNIQUE+,INDEX_SCHEMA,INDEX_NAME,SEQ_IN_INDEX$,"
     "COLUMN_NAME,COLLATION,CARDINALITY+,SUB_PART+,PACKED,NULLABLE,INDEX_TYPE,COMMENT,"
     "INDEX_COMMENT*,IGNORED",
     nullptr, add_index_rows},
    {"TABLES",
     "TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,TABLE_TYPE,ENGINE,VERSION#,ROW_FORMAT,"
     "TABLE_ROWS#,AVG_ROW_LENGTH#,DATA_LENGTH#,MAX_DATA_LENGTH#,INDEX_LENGTH#,DATA_FREE#,"
     "AUTO_INCREMENT#,CREATE_TIME@,UPDATE_TIME@,CHECK_TIME@,TABLE_COLLATION,CHECKSUM#,"
     "CREATE_OPTIONS,TABLE_COMMENT*,MAX_INDEX_LENGTH#,TEMPORARY",
     nullptr, add_table_rows},
    {"TABLE_CONSTRAINTS",
     "CONSTRAINT_CATALOG,CONSTRAINT_SCHEMA,CONSTRAINT_NAME,TABLE_SCHEMA,TABLE_NAME,"
     "CONSTRAINT_TYPE",
     nullptr, add_constraint_rows},
    {"TABLE_PRIVILEGES",
     "GRANTEE,TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,PRIVILEGE_TYPE,IS_GRANTABLE"},
    {"TRIGGERS",
     "TRIGGER_CATALOG,TRIGGER_SCHEMA,TRIGGER_NAME,EVENT_MANIPULATION,EVENT_OBJECT_CATALOG,"
     "EVENT_OBJECT_SCHEMA,EVENT_OBJECT_TABLE,ACTION_ORDER+,ACTION_CONDITION*,ACTION_STATEMENT*,"
     "ACTION_ORIENTATION,ACTION_TIMING,ACTION_REFERENCE_OLD_TABLE,ACTION_REFERENCE_NEW_TABLE,"
     "ACTION_REFERENCE_OLD_ROW,ACTION_REFERENCE_NEW_ROW,CREATED@,SQL_MODE,DEFINER,"
     "CHARACTER_SET_CLIENT,COLLATION_CONNECTION,DATABASE_COLLATION",
     nullptr, nullptr, add_trigger_rows, "TRIGGER_SCHEMA"},
    {"USER_PRIVILEGES", "GRANTEE,TABLE_CATALOG,PRIVILEGE_TYPE,IS_GRANTABLE",
     add_account_privilege_rows},
    {"VIEWS",
     "TABLE_CATALOG,TABLE_SCHEMA,TABLE_NAME,VIEW_DEFINITION*,CHECK_OPTION,IS_UPDATABLE,"
     "DEFINER,SECURITY_TYPE,CHARACTER_SET_CLIENT,COLLATION_CONNECTION,ALGORITHM",
     nullptr, add_view_rows},
};

// In the order of kInformationTables.
const std::vector<TablePtr>& list_information_tables() {
  static const std::vector<TablePtr> tables = [] {
    std::vector<TablePtr> result;
    for (const InformationTable& table : kInformationTables) {
      result.push_back(std::make_shared<const Table>(
          make_virtual_table(table.name, parse_columns(table.columns))));
    }
    return result;
  }();
  return tables;
}

std::size_t get_table_index(std::string_view name) {
  for (std::size_t index = 0; index < std::size(kInformationTables); ++index) {
    if (are_names_equal(kInformationTables[index].name, name)) {
      return index;
    }
  }
  throw_error(ErrorNumber::kUnknownTableInClause, "Unknown table '{}' in information_schema", name);
}

std::optional<std::string_view> find_filter(const Table& table,
                                            std::span<const VirtualTableFilter> filters,
                                            std::string_view column_name) {
  const auto filter = std::ranges::find_if(filters, [&](const VirtualTableFilter& candidate) {
    return !candidate.admits &&
           candidate.column_index == table.definition->find_column(column_name);
  });
  return filter != filters.end() ? std::optional(filter->value) : std::nullopt;
}

bool admits_value(std::span<const VirtualTableFilter> filters,
                  std::optional<std::uint32_t> column_index, std::string_view value) {
  return std::ranges::all_of(filters, [&](const VirtualTableFilter& filter) {
    return !filter.admits || filter.column_index != column_index || filter.admits(value);
  });
}

}  // namespace

std::vector<std::string> list_database_names(SessionContext& context,
                                             std::optional<std::string_view> filter) {
  if (filter) {
    return {std::string(*filter)};
  }
  std::vector<std::string> names{std::string(kInformationSchema)};
  for (Database& database :
       CatalogStore(context.get_catalog_transaction(), txn::LockMode::kNone).list_databases()) {
    names.push_back(std::move(database.name));
  }
  return names;
}

Table make_virtual_table(std::string_view name, std::vector<ColumnDefinition> columns) {
  TableDefinition definition{
      .name = std::string(name), .kind = TableKind::kVirtual, .columns = std::move(columns)};
  definition.reset_fields();
  return {intern_definition(definition), std::string(kInformationSchema)};
}

const Table& get_information_table(std::string_view name) {
  return *list_information_tables()[get_table_index(name)];
}

void visit_current_tables(SessionContext& context, std::string_view database_name,
                          absl::FunctionRef<void(const TablePtr&)> visit,
                          absl::FunctionRef<bool(std::string_view)> is_name_selected) {
  const auto visit_selected = [&](const TablePtr& table) {
    if (is_name_selected(table->definition->name)) visit(table);
  };
  if (is_information_schema(database_name)) {
    std::ranges::for_each(list_information_tables(), visit_selected);
    return;
  }
  if (!context.get_session_login().can_see_tables(database_name)) {
    return;
  }
  CatalogStore store(context.get_catalog_transaction(), txn::LockMode::kNone);
  if (const std::optional<Database> database = store.find_database(database_name)) {
    store.visit_tables(*database, visit, is_name_selected);
  }
}

// As in MariaDB, an equality on the database or the table is a case-sensitive lookup.
void scan_information_table(SessionContext& context, const Table& table,
                            std::span<const VirtualTableFilter> filters, CellConsumer consume) {
  const InformationTable& source = kInformationTables[get_table_index(table.definition->name)];
  const RowOutput output{context, consume};
  if (source.add_rows != nullptr) {
    const std::optional<std::string_view> database = find_filter(table, filters, "SCHEMA_NAME");
    const auto column_index = table.definition->find_column("SCHEMA_NAME");
    source.add_rows({context, [&](std::span<const Cell> row) {
                       if (!database || is_information_schema(*database) ||
                           row[*column_index].get().as_string() == *database) {
                         consume(row);
                       }
                     }});
  }
  if (source.add_rows_of_database != nullptr) {
    const auto database_column = table.definition->find_column("EVENT_OBJECT_SCHEMA");
    const auto name_column = table.definition->find_column("EVENT_OBJECT_TABLE");
    const auto database_filter = find_filter(table, filters, "EVENT_OBJECT_SCHEMA");
    const auto name_filter = find_filter(table, filters, "EVENT_OBJECT_TABLE");
    const auto is_table_selected = [&](std::string_view name) {
      return name_filter.value_or(name) == name && admits_value(filters, name_column, name);
    };
    for (const std::string& database :
         list_database_names(context, find_filter(table, filters, source.database_column))) {
      context.get_timer().check_interrupt();
      if (database_filter.value_or(database) == database &&
          admits_value(filters, database_column, database)) {
        source.add_rows_of_database({context, consume, false, is_table_selected}, database);
      }
    }
  }
  if (source.add_rows_of_table == nullptr) {
    return;
  }
  std::optional<std::string_view> database_filter = find_filter(table, filters, "TABLE_SCHEMA");
  database_filter =
      database_filter ? database_filter : find_filter(table, filters, "CONSTRAINT_SCHEMA");
  const std::optional<std::string_view> name_filter = find_filter(table, filters, "TABLE_NAME");
  const auto database_column = table.definition->find_column("TABLE_SCHEMA");
  const auto name_column = table.definition->find_column("TABLE_NAME");
  for (const std::string& database : list_database_names(context, database_filter)) {
    if (!context.get_session_login().can_see_tables(database) ||
        !admits_value(filters, database_column, database)) {
      continue;
    }
    if (!name_filter || is_information_schema(database)) {
      visit_current_tables(
          context, database,
          [&](const TablePtr& subject) {
            context.get_timer().check_interrupt();
            source.add_rows_of_table(output, *subject);
          },
          [&](std::string_view name) { return admits_value(filters, name_column, name); });
    } else if (const Table* subject = context.get_catalog().find_table(database, *name_filter)) {
      source.add_rows_of_table(output, *subject);
    }
  }
}

}  // namespace tenantdb::sql
