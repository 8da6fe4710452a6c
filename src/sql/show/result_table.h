#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/catalog/virtual_table.h"
#include "sql/executor/executor.h"

namespace tenantdb::sql {

class SessionContext;

// Parses comma-separated column names. A suffix gives the type: '#' BIGINT UNSIGNED, '@' DATETIME,
// '*' LONGTEXT in utf8mb4; without one it is VARCHAR in utf8mb3.
std::vector<ColumnDefinition> parse_columns(std::string_view specification);

// A result set that is computed in memory.
class ResultTable {
 public:
  explicit ResultTable(std::vector<ColumnDefinition> columns) : columns_(std::move(columns)) {}

  void add_row(std::vector<Cell> row) { rows_.push_back(std::move(row)); }
  // Sends the rows that satisfy `where` and `limit`, which may be empty.
  ExecutionResult send(SessionContext& context, ResultSink& sink,
                       const ast::Expression* where = nullptr, ast::Limit limit = {},
                       std::span<const Value> parameters = {}) const;

 private:
  ExecutionResult send_all_rows(SessionContext& context, ResultSink& sink) const;

  std::vector<ColumnDefinition> columns_;
  std::vector<std::vector<Cell>> rows_;
};

}  // namespace tenantdb::sql
