#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/planner/plan.h"

// The names that an expression can see while it is bound.
namespace tenantdb::sql {

// Where a column is stored, if it is a table's own.
struct ColumnOrigin {
  std::uint32_t table = 0;  // An index into Plan::tables.
  std::uint32_t column = 0;
  Slot first_slot = 0;  // Of its row.
};

struct NamedColumn {
  ResultColumn description;
  ExpressionPtr expression;
  std::optional<ColumnOrigin> origin;
  bool is_invisible = false;  // To `*`, NATURAL JOIN and an INSERT without a column list.
  // For a column without `origin`: NOT NULL, although an outer join makes its type nullable.
  bool is_declared_not_null = false;
  bool is_merged = false;  // It belongs to a view or derived table that MariaDB merges.
};

// A table, view or derived table in FROM.
struct NamedTable {
  std::string alias;
  std::optional<std::string> database;  // As in TableReference; absent for a derived table.
  std::vector<NamedColumn> columns;
  SourceSet sources = 0;
  bool is_updatable = false;
  // Its entry in Plan::tables, unless it is a derived table.
  std::size_t reference = 0;
  // For a merged view: its WHERE clause, without and with those of the views that it reads.
  ExpressionList own_conditions;
  ExpressionList all_conditions;
  bool has_check_option = false;
  std::vector<CheckRule> checks;                // Rows written through the view must satisfy them.
  const ast::TableReference* syntax = nullptr;  // Null unless FROM lists it.
};

// A FROM clause, or an operand of a join in one.
struct Relation {
  std::vector<const NamedTable*> tables;
  // What `*` expands to and what unqualified names can mean. USING merges pairs of columns.
  std::vector<const NamedColumn*> columns;

  void append(const Relation& other) {
    tables.insert(tables.end(), other.tables.begin(), other.tables.end());
    columns.insert(columns.end(), other.columns.begin(), other.columns.end());
  }
};

Relation make_relation(const NamedTable& table);
// Requires: `column` belongs to a table of `relation`.
const NamedTable& find_owner(const Relation& relation, const NamedColumn& column);

enum class Clause : std::uint8_t {
  kSelect,
  kOn,
  kOuterOn,
  kWhere,
  kGroupBy,
  kHaving,
  kOrderBy,
  kInsert,
  kAssignment
};

// As error messages name it.
std::string_view get_clause_name(Clause clause);

struct SelectItem {
  NamedColumn output;
  ExpressionPtr exact_value;                // Before a computed decimal is rounded to its type.
  const ast::Expression* syntax = nullptr;  // Null for a column of `*`.
  const NamedColumn* column = nullptr;      // Set if the item is only a column of FROM.
  bool has_aggregate = false;
  bool has_window = false;
  bool is_computed_after_grouping = false;
  // The columns of FROM that it reads outside aggregates.
  std::vector<const NamedColumn*> plain_columns;
};

struct GroupKey {
  const ast::Expression* syntax = nullptr;
  const NamedColumn* column = nullptr;  // Set if the key is only a column of FROM.
  ExpressionPtr rollup_value;
  const SelectItem* item = nullptr;  // Set if the key names one.
};

// One SELECT, or the clauses of a statement that writes.
struct Scope {
  Scope* parent = nullptr;
  QueryBlock* block = nullptr;  // Null where aggregates are never allowed.
  const ast::Select* syntax = nullptr;
  const Relation* relation = nullptr;
  Clause clause = Clause::kSelect;
  bool is_in_aggregate = false;
  bool is_in_window = false;
  bool is_in_subquery = false;
  // Aggregates without GROUP BY yield a row even from no rows, in which columns are NULL.
  bool has_implicit_grouping = false;

  std::vector<SelectItem> items;
  SelectItem* current_item = nullptr;
  std::vector<GroupKey> group_keys;

  bool is_after_grouping() const {
    return !is_in_aggregate &&
           (clause == Clause::kSelect || clause == Clause::kHaving || clause == Clause::kOrderBy);
  }
};

// The column as it was written, with its qualifiers.
std::string format_column_name(const ast::Column& column);

// Whether `predicate` holds for any node of the tree, not counting those within subqueries.
bool contains_node(const ast::Expression& expression, bool (*predicate)(const ast::Expression&));
// Returns the select item of a scalar subquery without tables, or null.
const ast::Expression* find_tableless_item(const ast::Expression& expression);
bool is_aggregate_call(const ast::Expression& expression);
// Whether the name is not that of a built-in function, which would hide a stored one.
bool is_stored_call(const ast::Call& call);
// Also true for a built-in function that MariaDB lacks, which a stored function of its name hides.
bool may_be_stored_call(const ast::Call& call);
bool is_window_call(const ast::Expression& expression);

// Whether MariaDB merges a view or derived table with this query, which makes a view updatable.
bool is_merged_by_mariadb(const ast::Select& select);

// Whether the expression may read a column, which needs the SELECT privilege.
bool reads_any_column(const ast::Expression* expression);
// Whether both are written alike, apart from spacing, quoting of names and their letter case.
bool is_same_syntax(const ast::Expression& left, const ast::Expression& right);

}  // namespace tenantdb::sql
