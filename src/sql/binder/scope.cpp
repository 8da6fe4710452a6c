#include "sql/binder/scope.h"

#include <algorithm>
#include <array>
#include <functional>

#include "sql/functions/aggregate.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Returns the operands of a node. `single` provides the storage for a lone one.
ast::ExpressionList get_operands(const ast::Expression& expression,
                                 const ast::Expression*& single) {
  switch (expression.kind) {
    case ast::ExpressionKind::kCall:
      return expression.as<ast::Call>().arguments;
    case ast::ExpressionKind::kRow:
      return expression.as<ast::Row>().elements;
    case ast::ExpressionKind::kCast:
      single = expression.as<ast::Cast>().operand;
      break;
    case ast::ExpressionKind::kCollate:
      single = expression.as<ast::Collate>().operand;
      break;
    case ast::ExpressionKind::kUserVariable:
      single = expression.as<ast::UserVariable>().assigned_value;
      break;
    case ast::ExpressionKind::kSubquery:
      single = expression.as<ast::Subquery>().operand;
      break;
    default:
      single = nullptr;
  }
  return {&single, single == nullptr ? 0U : 1U};
}

}  // namespace

Relation make_relation(const NamedTable& table) {
  Relation relation{.tables = {&table}};
  for (const NamedColumn& column : table.columns) relation.columns.push_back(&column);
  return relation;
}

const NamedTable& find_owner(const Relation& relation, const NamedColumn& column) {
  return **std::ranges::find_if(relation.tables, [&](const NamedTable* table) {
    return std::less_equal()(&table->columns.front(), &column) &&
           std::less_equal()(&column, &table->columns.back());
  });
}

std::string_view get_clause_name(Clause clause) {
  switch (clause) {
    case Clause::kSelect:
      return "SELECT";
    case Clause::kOn:
    case Clause::kOuterOn:
      return "ON";
    case Clause::kWhere:
      return "WHERE";
    case Clause::kGroupBy:
      return "GROUP BY";
    case Clause::kHaving:
      return "HAVING";
    case Clause::kOrderBy:
      return "ORDER BY";
    case Clause::kInsert:
      return "INSERT INTO";
    case Clause::kAssignment:
      break;
  }
  return "SET";
}

std::string format_column_name(const ast::Column& column) {
  std::string text;
  for (const std::string_view qualifier : {column.table.database, column.table.name}) {
    if (!qualifier.empty()) text.append(qualifier).push_back('.');
  }
  return text.append(column.name);
}

bool contains_node(const ast::Expression& expression, bool (*predicate)(const ast::Expression&)) {
  check_stack();
  const ast::Expression* single = nullptr;
  return predicate(expression) ||
         std::ranges::any_of(get_operands(expression, single), [&](const ast::Expression* operand) {
           return contains_node(*operand, predicate);
         });
}

bool reads_any_column(const ast::Expression* expression) {
  return contains_node(*expression, [](const ast::Expression& node) {
    return node.kind == ast::ExpressionKind::kColumn || node.kind == ast::ExpressionKind::kMatch ||
           node.kind == ast::ExpressionKind::kSubquery;
  });
}

bool is_window_call(const ast::Expression& expression) {
  const auto* call = expression.try_as<ast::Call>();
  return call != nullptr && call->window != nullptr;
}

bool is_aggregate_call(const ast::Expression& expression) {
  const auto* call = expression.try_as<ast::Call>();
  return call != nullptr && call->window == nullptr && !call->database &&
         is_aggregate_name(call->name);
}

bool is_stored_call(const ast::Call& call) {
  // The binder and the parser handle these without the expression factory's function table.
  constexpr auto kSyntaxNames = std::to_array<std::string_view>(
      {"case", "case_value", "date_add", "date_sub", "extract", "isfalse", "istrue", "negate",
       "timestampadd", "timestampdiff", "values"});
  if (call.database) return !call.database->empty() || !is_builtin_function(call.name);
  return call.window == nullptr && !is_builtin_function(call.name) &&
         !is_aggregate_name(call.name) && std::ranges::count(kSyntaxNames, call.name) == 0;
}

bool may_be_stored_call(const ast::Call& call) {
  constexpr auto kMySqlNames =
      std::to_array<std::string_view>({"any_value", "bin_to_uuid", "regexp_like", "uuid_to_bin"});
  return is_stored_call(call) ||
         (call.window == nullptr && std::ranges::count(kMySqlNames, call.name) != 0);
}

bool is_same_syntax(const ast::Expression& left, const ast::Expression& right) {
  check_stack();
  if (left.kind != right.kind) return false;
  if (const auto* column = left.try_as<ast::Column>()) {
    const auto& other = right.as<ast::Column>();
    const auto is_compatible = [](std::string_view first, std::string_view second) {
      return first == second || first.empty() || second.empty();
    };
    return are_names_equal(column->name, other.name) &&
           is_compatible(column->table.name, other.table.name) &&
           is_compatible(column->table.database, other.table.database);
  }
  const auto* call = left.try_as<ast::Call>();
  if (call == nullptr || call->window != nullptr || is_aggregate_call(left)) {
    return left.text == right.text;
  }
  const auto& other = right.as<ast::Call>();
  return call->name == other.name && call->database == other.database &&
         std::ranges::equal(
             call->arguments, other.arguments,
             [](const auto* first, const auto* second) { return is_same_syntax(*first, *second); });
}

}  // namespace tenantdb::sql
