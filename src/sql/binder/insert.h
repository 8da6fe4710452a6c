#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds INSERT, REPLACE and LOAD DATA.
class InsertBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  InsertPlan bind_insert(const ast::InsertStatement& statement);
  ExpressionPtr bind_inserted_value(const ast::Expression& argument);

 private:
  const NamedTable& bind_insert_table(const ast::InsertStatement& statement, InsertPlan& insert);
  void bind_insert_columns(const ast::InsertStatement& statement, const Relation& relation,
                           InsertPlan& insert);
  void bind_local_file(const ast::LocalFile& syntax, const Relation& relation, InsertPlan& insert);
  void bind_insert_rows(const ast::InsertStatement& statement, const Relation& relation,
                        InsertPlan& insert);
  InsertPlan::Cell bind_insert_cell(const ast::Expression& value, Scope& scope);
  void bind_insert_query(const ast::InsertStatement& statement, const Relation& relation,
                         InsertPlan& insert);
  void bind_on_duplicate_key(const ast::InsertStatement& statement, const Relation& target,
                             const Relation& visible, InsertPlan& insert);

  const InsertPlan* insert_ = nullptr;         // Set within ON DUPLICATE KEY UPDATE.
  const Relation* insert_relation_ = nullptr;  // Likewise.
};

}  // namespace tenantdb::sql
