#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds aggregates and window functions.
class AggregateBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  ExpressionPtr bind_aggregate(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_window_call(const ast::Call& call, Scope& scope);

 private:
  AggregateCall bind_aggregate_call(const ast::Call& call, Scope& scope);
  void bind_window(const ast::Window& window, Scope& scope, WindowFunction& function);
  ExpressionPtr bind_window_key(const ast::Expression& key, Scope& scope);
  ExpressionType bind_window_arguments(const ast::Call& call, Scope& scope,
                                       WindowFunction& function);
};

}  // namespace tenantdb::sql
