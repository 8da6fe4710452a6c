#include "importer/binlog/row_statements.h"

#include <algorithm>

#include "importer/row_text.h"

namespace tenantdb::importer {
namespace {

// Without a key, any one of the rows that are identical to `row` will do.
void append_condition(std::string& output, const Table& table, const RowImage& row,
                      bool includes_generated = false) {
  const bool has_key = std::ranges::any_of(table.columns, &Column::is_key);
  std::string_view separator = " WHERE ";
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    const bool is_json = !column.malformed_json_condition.empty();
    const bool is_checked =
        includes_generated && column.is_generated && (!column.is_virtual || is_json);
    if (!is_checked && (has_key ? !column.is_key : column.is_generated)) {
      continue;
    }
    output.append(std::exchange(separator, " AND "));
    if (is_json) {
      output += fmt::format("(NOT ({}) OR ", column.malformed_json_condition);
    }
    output.append(column.quoted_name);
    append_literal(output += row[index] ? "=" : "<=>", column, row[index]);
    if ((!has_key || is_checked) && column.format == ValueFormat::kText) {
      // The first comparison can use an index, but also matches other spellings.
      output.append(" AND BINARY ").append(column.quoted_name);
      append_literal(output += "<=>", {.format = ValueFormat::kBinary}, row[index]);
    }
    output += is_json ? ")" : "";
  }
  output += has_key ? "" : " LIMIT 1";
}

}  // namespace

void append_insert_values(std::string& output, const Table& table, const RowImage& row) {
  char separator = '(';
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_generated) {
      append_literal(output += std::exchange(separator, ','), table.columns[index], row[index]);
    }
  }
  output += ')';
}

void append_update(std::string& output, const Table& table, const RowImage& before,
                   const RowImage& after) {
  const auto is_changed = [&](std::size_t index) {
    return !table.columns[index].is_generated && before[index] != after[index];
  };
  bool has_change = false;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    has_change |= is_changed(index);
  }
  output.append("UPDATE ").append(table.quoted_name);
  std::string_view separator = " SET ";
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (has_change ? is_changed(index) || column.updates_to_current_time : !column.is_generated) {
      output.append(std::exchange(separator, ",")).append(column.quoted_name);
      append_literal(output += '=', column, after[index]);
    }
  }
  append_condition(output, table, before);
}

void append_generated_check(std::string& output, const Table& table, const RowImage& row) {
  const auto column = std::ranges::find(table.columns, false, &Column::is_generated);
  output += fmt::format("UPDATE {0} SET {1}={1}", table.quoted_name, column->quoted_name);
  append_condition(output, table, row, /*includes_generated=*/true);
}

void append_delete(std::string& output, const Table& table, const RowImage& row) {
  append_condition(output.append("DELETE FROM ").append(table.quoted_name), table, row);
}

}  // namespace tenantdb::importer
