#pragma once

#include <functional>
#include <initializer_list>

#include "sql/show/information_schema.h"

// The rows of information_schema's tables, whose columns information_schema.cpp lists.
namespace tenantdb::sql {

struct RowOutput {
  SessionContext& context;
  CellConsumer consume;
  // SHOW COLUMNS presents defaults as values, and information_schema as SQL text.
  bool is_for_show = false;
  // If set, add_trigger_rows() omits the tables whose names it rejects.
  std::function<bool(std::string_view)> is_table_selected;

  void add_row(std::initializer_list<Cell> row) const { consume({row.begin(), row.size()}); }
};

inline constexpr const char* kCatalogName = "def";

// The columns from DATA_TYPE to COLUMN_TYPE or DTD_IDENTIFIER.
using TypeCells = std::array<Cell, 9>;
TypeCells describe_type(const Type& type);

// table_rows.cpp: the rows about one table or view.
void add_table_rows(const RowOutput& output, const Table& table);
void add_partition_rows(const RowOutput& output, const Table& table);
void add_view_rows(const RowOutput& output, const Table& table);
void add_column_rows(const RowOutput& output, const Table& table);
void add_index_rows(const RowOutput& output, const Table& table);
void add_constraint_rows(const RowOutput& output, const Table& table);
void add_key_column_rows(const RowOutput& output, const Table& table);
void add_foreign_key_rows(const RowOutput& output, const Table& table);
void add_check_rows(const RowOutput& output, const Table& table);

// server_rows.cpp
void add_database_rows(const RowOutput& output);
void add_charset_rows(const RowOutput& output);
void add_collation_rows(const RowOutput& output);
void add_collation_applicability_rows(const RowOutput& output);
void add_engine_rows(const RowOutput& output);
void add_plugin_rows(const RowOutput& output);
void add_process_rows(const RowOutput& output);
void add_session_variable_rows(const RowOutput& output);
void add_global_variable_rows(const RowOutput& output);
void add_status_rows(const RowOutput& output);
void add_account_privilege_rows(const RowOutput& output);
void add_database_privilege_rows(const RowOutput& output);

// information_schema.cpp
// The names of all databases, or only `filter`.
std::vector<std::string> list_database_names(SessionContext& context,
                                             std::optional<std::string_view> filter = {});
// The tables and views of a database, as of the newest commit; none if there is no such database.
void visit_current_tables(
    SessionContext& context, std::string_view database,
    absl::FunctionRef<void(const TablePtr&)> visit,
    absl::FunctionRef<bool(std::string_view)> is_name_selected = [](std::string_view) {
      return true;
    });

}  // namespace tenantdb::sql
