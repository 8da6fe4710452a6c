#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Resolves column names as MySQL does, which differs by clause.
class NameResolver : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  const NamedColumn* find_column(const ast::Column& column, const Relation& relation,
                                 Clause clause);
  const NamedColumn& get_column(const ast::Column& column, const Relation& relation, Clause clause);
  bool is_table_named(const NamedTable& table, const ast::TableName& name);
  SelectItem* find_item(const ast::Column& column, Scope& scope);
  ExpressionPtr bind_column(const ast::Column& column, Scope& scope);
  ExpressionPtr use_column(const NamedColumn& column, Scope& scope);
  ExpressionPtr use_item(SelectItem& item, Scope& scope);

 private:
  ExpressionPtr resolve_in_scope(const ast::Column& column, Scope& scope);
  ExpressionPtr resolve_in_having(const ast::Column& column, Scope& scope);
};

}  // namespace tenantdb::sql
