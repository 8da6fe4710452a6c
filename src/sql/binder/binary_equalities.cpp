// Lets `column = BINARY 'text'` use the column's index. Equal bytes are equal in any collation.

#include "sql/binder/binders.h"
#include "sql/planner/analyzer.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Returns the constant in `BINARY constant`, or null.
const ast::Expression* find_binary_constant(const ast::Expression& expression) {
  const auto* cast = expression.try_as<ast::Cast>();
  return cast != nullptr && cast->type.name == ast::TypeName::kVarBinary && !cast->type.length &&
                 (cast->operand->kind == ast::ExpressionKind::kLiteral ||
                  cast->operand->kind == ast::ExpressionKind::kParameter)
             ? cast->operand
             : nullptr;
}

}  // namespace

void SelectBinder::add_collated_equalities(const ast::Expression& condition, Scope& scope,
                                           JoinNest& nest) {
  check_stack();
  const auto* call = condition.try_as<ast::Call>();
  if (call == nullptr) return;
  if (call->name == "and") {
    for (const ast::Expression* conjunct : call->arguments)
      add_collated_equalities(*conjunct, scope, nest);
  }
  if (call->name != "=") return;
  for (const std::size_t side : {0, 1}) {
    const ast::Expression* constant = find_binary_constant(*call->arguments[1 - side]);
    if (constant == nullptr || call->arguments[side]->kind != ast::ExpressionKind::kColumn)
      continue;
    const ExpressionPtr column =
        binders_.expressions.bind_clause(*call->arguments[side], scope, Clause::kWhere);
    const ExpressionPtr text = binders_.expressions.bind_clause(*constant, scope, Clause::kWhere);
    const ExpressionType& type = column->type();
    if ((type.id == TypeId::kChar || type.id == TypeId::kVarchar) && get_slot(*column) &&
        text->type().is_string() && text->type().get_charset() == type.get_charset() &&
        type.get_charset() != Charset::kBinary) {
      add_conditions(nest, factory_.make_call("=", {column, text}));
    }
  }
}

}  // namespace tenantdb::sql
