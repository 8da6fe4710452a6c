#pragma once

#include "sql/binder/aggregates.h"
#include "sql/binder/constants.h"
#include "sql/binder/derived_tables.h"
#include "sql/binder/expressions.h"
#include "sql/binder/from_clause.h"
#include "sql/binder/insert.h"
#include "sql/binder/names.h"
#include "sql/binder/queries.h"
#include "sql/binder/select.h"
#include "sql/binder/subqueries.h"
#include "sql/binder/virtual_columns.h"
#include "sql/binder/writes.h"

namespace tenantdb::sql {

// The binders of one statement. They call each other, because the grammar is recursive.
struct Binders {
  explicit Binders(BindState& state)
      : expressions(state, *this),
        constants(state, *this),
        names(state, *this),
        aggregates(state, *this),
        subqueries(state, *this),
        tables(state, *this),
        table_expressions(state, *this),
        derived_tables(state, *this),
        queries(state, *this),
        selects(state, *this),
        writes(state, *this),
        inserts(state, *this) {}

  ExpressionBinder expressions;
  ConstantBinder constants;
  NameResolver names;
  AggregateBinder aggregates;
  SubqueryBinder subqueries;
  FromBinder tables;
  TableExpressionBinder table_expressions;
  DerivedTableBinder derived_tables;
  QueryBinder queries;
  SelectBinder selects;
  WriteBinder writes;
  InsertBinder inserts;
};

}  // namespace tenantdb::sql
