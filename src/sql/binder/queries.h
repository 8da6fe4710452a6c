#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds set operations and the clauses that every form of query can have.
class QueryBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  QueryPtr bind_query(
      const ast::Query& query, Scope* outer, std::string_view role,
      BlockHook before_analysis = [](Scope&) {});
  QueryPtr make_set_operation(ast::SetOperation::Type type, bool is_distinct, QueryPtr left,
                              QueryPtr right);
  void unify_set_operation(Query& root);
  void convert_columns(Query& query, const std::vector<ResultColumn>& columns);
  // SELECT * FROM `query`, with the ORDER BY and LIMIT of `clauses`.
  std::shared_ptr<QueryBlock> wrap_query(QueryPtr query, const ast::Query* clauses, Scope* outer);

 private:
  QueryPtr bind_set_operand(const ast::Query& query, Scope* outer, std::string_view role);
  QueryPtr bind_values(const ast::Values& syntax, Scope* outer);
};

}  // namespace tenantdb::sql
