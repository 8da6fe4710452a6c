#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds operators, function calls and conditions.
class ExpressionBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  ExpressionPtr bind(const ast::Expression& expression, Scope& scope);
  ExpressionPtr bind_clause(const ast::Expression& expression, Scope& scope, Clause clause);
  ExpressionList bind_list(ast::ExpressionList expressions, Scope& scope);
  // The elements of a row, which may be nested; otherwise the one expression.
  ExpressionList bind_row(const ast::Expression& expression, Scope& scope);

 private:
  // For where NULL has the effect of FALSE.
  ExpressionPtr bind_condition(const ast::Expression& expression, Scope& scope);
  ExpressionPtr bind_call(const ast::Call& call, Scope& scope);
  void use_indexed_expression(const ast::Expression& syntax, ExpressionPtr& bound, Scope& scope);
  bool needs_decimal_negation(const ast::Expression& syntax, const ExpressionPtr& operand);
  bool is_builtin_hidden(const ast::Call& call);
  ExpressionPtr bind_stored_call(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_special_call(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_case(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_null_test(const ast::Expression& operand, Scope& scope, bool is_negated);
  ExpressionPtr bind_row_comparison(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_match(const ast::Match& match, Scope& scope);
};

}  // namespace tenantdb::sql
