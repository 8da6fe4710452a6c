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
#include "sql/executor/executor.h"

namespace tenantdb::sql {

class SessionContext;

// A value of a virtual table or of a SHOW result. Text is UTF-8.
class Cell {
 public:
  Cell() = default;
  Cell(std::string_view text) : value_(Value::from_string(text)) {}
  Cell(const std::string& text) : Cell(std::string_view(text)) {}
  Cell(const char* text) : Cell(std::string_view(text)) {}
  template <std::integral Number>
  Cell(Number number) : value_(Value::from_unsigned(static_cast<std::uint64_t>(number))) {}
  template <typename T>
  Cell(const std::optional<T>& value) : Cell(value ? Cell(*value) : Cell()) {}
  explicit Cell(Value value) : value_(value) {}

  Value get() const { return value_.get(); }

 private:
  OwnedValue value_;
};

// Parses comma-separated column names. A suffix gives the type: '#' BIGINT UNSIGNED, '+' BIGINT,
// '$' INT UNSIGNED, '%' INT, '@' DATETIME, '*' LONGTEXT in utf8mb4; without one it is VARCHAR in
// utf8mb3.
std::vector<ColumnDefinition> parse_columns(std::string_view specification);
// Sets `values` to those of `row`, with the signedness of `columns`.
void read_cells(std::span<const Cell> row, std::span<const ColumnDefinition> columns,
                std::vector<Value>& values);

// A result set that is computed in memory.
class ResultTable {
 public:
  explicit ResultTable(std::vector<ColumnDefinition> columns) : columns_(std::move(columns)) {}

  void add_row(std::vector<Cell> row);
  // Keep the result until the last row has been sent.
  std::vector<ResultColumn> send_columns(SessionContext& context, ResultSink& sink) const;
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
