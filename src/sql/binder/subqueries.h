#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds the queries within expressions.
class SubqueryBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  ExpressionPtr bind_subquery(const ast::Subquery& syntax, Scope& scope, bool is_null_false);
  ExpressionPtr bind_subquery_comparison(Subquery::Kind kind, std::string_view comparison,
                                         const ast::Expression& operand, const ast::Query& query,
                                         Scope& scope, bool is_null_false);

 private:
  QueryPtr bind_nested_query(const ast::Query& syntax, Scope& scope);
  ExpressionPtr decorrelate_exists(const QueryPtr& query);
  ExpressionPtr make_subquery_comparison(Subquery subquery, std::string_view comparison,
                                         const ExpressionList& operands);
  void add_probe_join(Subquery& subquery, const ExpressionList& operands);
  ExpressionPtr make_subquery_node(Subquery subquery, ExpressionType type,
                                   const ExpressionList& operands);
};

}  // namespace tenantdb::sql
