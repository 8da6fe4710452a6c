#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sql/parser/ast.h"

namespace tenantdb::sql {

// The binder's resolution of the names in a query's syntax tree. With it, the printer writes a text
// whose meaning does not change when a table gains a column.
struct ResolvedNames {
  struct Column {
    // Null for a select item's alias, and for a result column of a set operation.
    const ast::TableReference* table = nullptr;
    std::string name;
  };

  std::map<const ast::Column*, Column> columns;
  std::map<const ast::Star*, std::vector<Column>> stars;
  // The pairs of columns that USING or NATURAL compares.
  std::map<const ast::Join*, std::vector<std::pair<Column, Column>>> join_columns;
  // The names of the select items, by their expressions.
  std::map<const ast::Expression*, std::string> item_names;
  // The GROUP BY keys that are aliases, with the positions of their select items, counted from 1.
  std::map<const ast::Expression*, std::size_t> key_positions;
  // The expressions that were not bound because they repeat another one, with that other one.
  std::map<const ast::Expression*, const ast::Expression*> repeated_expressions;
  // The tables whose alias also names another table where one of their columns is used.
  std::set<const ast::TableReference*> ambiguous_tables;
  // The unqualified calls of stored functions that have the name of a built-in one.
  std::set<const ast::Call*> hiding_calls;
};

}  // namespace tenantdb::sql
