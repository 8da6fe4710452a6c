#include "importer/row_text.h"

#include <algorithm>

namespace tenantdb::importer {
namespace {

// The destination's session has NO_BACKSLASH_ESCAPES, so only quotes need an escape.
void append_quoted(std::string& output, std::string_view bytes) {
  output += '\'';
  for (std::size_t offset; (offset = bytes.find('\'')) != std::string_view::npos;) {
    output.append(bytes.substr(0, offset + 1)) += '\'';
    bytes.remove_prefix(offset + 1);
  }
  output.append(bytes) += '\'';
}

}  // namespace

std::string quote_text(std::string_view text) {
  std::string literal;
  append_quoted(literal, text);
  return literal;
}

std::vector<std::string> list_select_items(const Table& table) {
  std::vector<std::string> items;
  for (const Column& column : table.columns) {
    if (column.is_virtual) {
      continue;
    }
    items.push_back(column.format == ValueFormat::kFloating
                        ? fmt::format("CAST({} AS DOUBLE)", column.quoted_name)
                    : column.format == ValueFormat::kOrdinal
                        ? fmt::format("CAST({} AS UNSIGNED)", column.quoted_name)
                        : column.quoted_name);
  }
  for (const Column& column : table.columns) {
    if (column.format == ValueFormat::kOrdinal && !column.is_virtual) {
      items.push_back(column.quoted_name);
    }
  }
  std::vector<std::string> json_values;
  for (const Column& column : table.columns) {
    if (!column.malformed_json_condition.empty()) {
      json_values.push_back(fmt::format("IF({}, IFNULL(MD5({}), 'NULL'), '')",
                                        column.malformed_json_condition, column.quoted_name));
    }
  }
  if (!json_values.empty()) {
    items.push_back(fmt::format("CONCAT_WS(',', {})", fmt::join(json_values, ",")));
  }
  return items;
}

std::string format_select(const Table& table) {
  return fmt::format("SELECT SQL_NO_CACHE {} FROM {}", fmt::join(list_select_items(table), ","),
                     table.quoted_name);
}

std::string format_insert_prefix(const Table& table) {
  std::vector<std::string_view> names;
  for (const Column& column : table.columns) {
    if (!column.is_generated) {
      names.push_back(column.quoted_name);
    }
  }
  return fmt::format("INSERT INTO {} ({}) VALUES ", table.quoted_name, fmt::join(names, ","));
}

void append_literal(std::string& output, const Column& column, Field value) {
  if (!value) {
    output += "NULL";
  } else if (column.is_numeric()) {
    output += *value;
    if (column.format == ValueFormat::kFloating && value->find('e') == std::string_view::npos) {
      output += "e0";
    }
  } else {
    if (column.format == ValueFormat::kBinary) {
      output += "_binary";
    } else if (column.format == ValueFormat::kText && column.charset != "utf8mb4") {
      output.append("_").append(column.charset);
    }
    append_quoted(output, *value);
  }
}

}  // namespace tenantdb::importer
