#include "sql/show/result_table.h"

#include <algorithm>

#include "sql/preemption.h"
#include "sql/session/session_context.h"
#include "sql/show/information_schema.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kVarcharLength = 512;

Type get_suffix_type(char suffix) {
  switch (suffix) {
    case '#':
      return make_integer_type(TypeId::kBigInt, true, 21);
    case '+':
      return make_integer_type(TypeId::kBigInt, false, 21);
    case '$':
      return make_integer_type(TypeId::kInt, true);
    case '%':
      return make_integer_type(TypeId::kInt);
    case '@':
      return make_temporal_type(TypeId::kDatetime);
    case '*':
      return make_string_type(TypeId::kLongText, get_default_collation(Charset::kUtf8mb4));
    default:
      return make_string_type(TypeId::kVarchar, get_default_collation(Charset::kUtf8mb3),
                              kVarcharLength);
  }
}

}  // namespace

std::vector<ColumnDefinition> parse_columns(std::string_view specification) {
  std::vector<ColumnDefinition> columns;
  while (!specification.empty()) {
    const std::string_view entry = specification.substr(0, specification.find(','));
    columns.push_back({std::string(entry.substr(0, entry.find_last_not_of("#+$%@*") + 1)),
                       get_suffix_type(entry.back())});
    specification.remove_prefix(std::min(entry.size() + 1, specification.size()));
  }
  return columns;
}

void read_cells(std::span<const Cell> row, std::span<const ColumnDefinition> columns,
                std::vector<Value>& values) {
  values.resize(row.size());
  std::ranges::transform(row, columns, values.begin(),
                         [](const Cell& cell, const ColumnDefinition& column) {
                           const Value value = cell.get();
                           return value.kind() == ValueKind::kUnsigned && !column.type.is_unsigned
                                      ? Value::from_integer(value.as_integer())
                                      : value;
                         });
}

void ResultTable::add_row(std::vector<Cell> row) {
  pass_preemption_point_if_due();
  rows_.push_back(std::move(row));
}

std::vector<ResultColumn> ResultTable::send_columns(SessionContext& context,
                                                    ResultSink& sink) const {
  std::vector<ResultColumn> result_columns;
  for (const ColumnDefinition& column : columns_) {
    result_columns.push_back({column.name, ExpressionType(column.type)});
  }
  const SystemVariables& variables = context.get_variables();
  sink.send_columns(result_columns, {variables.result_collation, &variables.time_zone});
  return result_columns;
}

ExecutionResult ResultTable::send_all_rows(SessionContext& context, ResultSink& sink) const {
  const std::vector<ResultColumn> result_columns = send_columns(context, sink);
  std::vector<Value> values;
  for (const std::vector<Cell>& row : rows_) {
    read_cells(row, columns_, values);
    sink.send_row(values);
  }
  return {.has_result_set = true, .found_rows = rows_.size()};
}

ExecutionResult ResultTable::send(SessionContext& context, ResultSink& sink,
                                  const ast::Expression* where, ast::Limit limit,
                                  std::span<const Value> parameters) const {
  if (where == nullptr && limit.row_count == nullptr) {
    context.get_transactions().finish_statement();
    return send_all_rows(context, sink);
  }
  const Table table = make_virtual_table(kStatementTableName, columns_);
  const ast::Star star;
  const ast::SelectItem item{&star, {}};
  ast::NamedTable source;
  source.name = {kInformationSchema, kStatementTableName};
  source.alias = "result";
  ast::Select select;
  select.items = {&item, 1};
  select.from = &source;
  select.where = where;
  select.limit = limit;
  ast::SelectStatement statement;
  statement.query = &select;
  statement.parameter_count = static_cast<std::uint32_t>(parameters.size());
  context.get_frame().table = {&table, rows_};
  return context.get_executor().execute(statement, parameters, context.make_statement_context(),
                                        sink);
}

}  // namespace tenantdb::sql
