#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds the expressions that are stored in a table's definition.
class TableExpressionBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  // Binds a check, a default or a generated column alike for every session.
  ExpressionPtr bind_table_expression(const std::string& text, const TableDefinition& definition,
                                      const Relation& relation, bool is_index_expression = false);
  // Makes the VIRTUAL columns of `table` that depend on the session read their expressions.
  void recompute_virtual_columns(NamedTable& table, const Source& source, bool is_nullable);
};

}  // namespace tenantdb::sql
