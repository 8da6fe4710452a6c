// MariaDB's UPDATE or DELETE of one table searches its indexes for ranges only. Text that is no
// valid date or time gives an equality an empty range, so `indexed_date = ''` matches no row and
// raises no warning, although the comparison itself reads the text as the zero date.

#include <algorithm>
#include <functional>

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"
#include "sql/expression/call.h"
#include "sql/planner/analyzer.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Whether `node` reads a row or has an effect. The binder decides that for a stored function.
bool is_row_dependent(const ast::Expression& node) {
  using enum ast::ExpressionKind;
  if (const ast::Expression* item = find_tableless_item(node))
    return contains_node(*item, is_row_dependent);
  if (const auto* variable = node.try_as<ast::UserVariable>())
    return variable->assigned_value != nullptr;
  if (const auto* call = node.try_as<ast::Call>())
    return is_volatile_call(*call) || is_aggregate_call(node) || is_window_call(node);
  return node.kind != kLiteral && node.kind != kParameter && node.kind != kSystemVariable &&
         node.kind != kProgramVariable && node.kind != kCast && node.kind != kCollate;
}

bool is_constant(const ast::Expression* expression) {
  return !contains_node(*expression, is_row_dependent);
}

// Appends the disjuncts of `condition`. Returns false unless each is an equality of a column and
// constants, or a column's IS NULL.
bool collect_equalities(const ast::Expression& condition,
                        std::vector<const ast::Call*>& equalities) {
  check_stack();
  const auto* call = condition.try_as<ast::Call>();
  if (call == nullptr) return false;
  if (call->name == "or") {
    return std::ranges::all_of(call->arguments, [&](const ast::Expression* operand) {
      return collect_equalities(*operand, equalities);
    });
  }
  equalities.push_back(call);
  const auto column = std::ranges::find_if_not(call->arguments, is_constant);
  return column != call->arguments.end() && (*column)->kind == ast::ExpressionKind::kColumn &&
         std::all_of(column + 1, call->arguments.end(), is_constant) &&
         (call->name == "=" || call->name == "<=>" || call->name == "isnull" ||
          (call->name == "in" && column == call->arguments.begin()));
}

// Yields `text` if it is a valid key of `column`, and otherwise NULL.
ExpressionPtr discard_invalid_key(const ExpressionPtr& text, const ExpressionType& column) {
  return make_function(
      make_nullable(text->type()), {text},
      [is_time = column.id == TypeId::kTime](const Arguments& arguments) {
        const std::string_view bytes = arguments.get_bytes(0);
        const auto key = is_time ? parse_time(bytes) : parse_datetime(bytes);
        return key && !key->has_trailing_text && !key->is_clamped ? arguments.values[0] : Value();
      });
}

}  // namespace

void WriteBinder::exclude_invalid_temporal_keys(const ast::Expression& condition, Scope& scope) {
  check_stack();
  if (const auto* call = condition.try_as<ast::Call>(); call != nullptr && call->name == "and") {
    for (const ast::Expression* conjunct : call->arguments)
      exclude_invalid_temporal_keys(*conjunct, scope);
    return;
  }
  std::vector<const ast::Call*> equalities;
  if (!collect_equalities(condition, equalities)) return;
  ExpressionList terms;
  bool has_text = false;
  for (const ast::Call* equality : equalities) {
    const ast::Expression* name = *std::ranges::find_if_not(equality->arguments, is_constant);
    const NamedColumn* column =
        binders_.names.find_column(name->as<ast::Column>(), *scope.relation, Clause::kWhere);
    if (column == nullptr) return;
    const ExpressionType& type = column->expression->type();
    if (!type.is_temporal() || !type.traits.is_indexed) return;
    ExpressionList operands = binders_.expressions.bind_list(equality->arguments, scope);
    ExpressionPtr validity;  // For <=>, which would match NULL with a discarded key.
    if (std::ranges::count_if(operands, std::not_fn(&Expression::is_statement_constant)) > 1)
      return;
    for (ExpressionPtr& operand : operands) {
      if (!operand->type().is_string() || !operand->is_statement_constant()) continue;
      has_text = true;
      const ExpressionPtr text = std::exchange(operand, discard_invalid_key(operand, type));
      if (equality->name == "<=>") validity = factory_.make_call("<=>", {operand, text});
    }
    const ExpressionPtr term = factory_.make_call(
        equality->name == "isnull" ? "is null" : equality->name, std::move(operands));
    terms.push_back(validity ? factory_.make_call("and", {validity, term}) : term);
  }
  if (!has_text) return;
  add_conditions(scope.block->join.nest,
                 terms.size() == 1 ? terms.front() : factory_.make_call("or", terms));
}

}  // namespace tenantdb::sql
