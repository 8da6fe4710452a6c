#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Resolves column names as MySQL does, which differs by clause.
class NameResolver : public ClauseBinder {
 public:
  // What a column name means in one scope. At most one member is set.
  struct NameTarget {
    const NamedColumn* column = nullptr;
    SelectItem* item = nullptr;
  };

  using ClauseBinder::ClauseBinder;

  const NamedColumn* find_column(const ast::Column& column, const Relation& relation,
                                 Clause clause);
  const NamedColumn& get_column(const ast::Column& column, const Relation& relation, Clause clause);
  bool is_table_named(const NamedTable& table, const ast::TableName& name);
  SelectItem* find_item(const ast::Column& column, Scope& scope);
  ExpressionPtr bind_column(const ast::Column& column, Scope& scope);
  NameTarget resolve_in_scope(const ast::Column& column, Scope& scope);
  bool names_one_column(const ast::Column& name, const Scope& scope);
  // `column` belongs to `relation`, which is that of `scope` or of an enclosing one if that is set.
  // Requires: get_resolved_names().
  ResolvedNames::Column qualify_column(const NamedColumn& column, const Relation& relation,
                                       const Scope* scope = nullptr);
  void record_column(const ast::Column& name, const NamedColumn& column, const Relation& relation,
                     const Scope* scope = nullptr);
  ExpressionPtr use_column(const NamedColumn& column, Scope& scope);
  ExpressionPtr use_item(SelectItem& item, Scope& scope);

 private:
  NameTarget resolve_in_having(const ast::Column& column, Scope& scope);
  bool is_column_named(const NamedColumn& column, const ast::Column& name, const Scope& scope);
  // Counts a further use of a bound expression against the limits of size and depth.
  void count_reuse(const Expression& expression);
  void compute_item_early(SelectItem& item, Scope& scope);
};

}  // namespace tenantdb::sql
