#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/parser/ast_expression.h"

namespace tenantdb::sql::ast {

enum class TableKind : std::uint8_t { kNamed, kDerived, kJoin };

struct TableReference : Node<TableKind> {};

struct IndexHint {
  enum class Type : std::uint8_t { kUse, kForce, kIgnore };
  enum class Scope : std::uint8_t { kAll, kJoin, kOrderBy, kGroupBy };
  Type type = Type::kUse;
  Scope scope = Scope::kAll;
  List<std::string_view> index_names;
};

// A table, a view or a common table expression.
struct NamedTable : NodeOf<TableReference, TableKind::kNamed> {
  TableName name;
  std::string_view alias;
  List<IndexHint> index_hints;
};

struct DerivedTable : NodeOf<TableReference, TableKind::kDerived> {
  const Query* query = nullptr;
  std::string_view alias;
  List<std::string_view> column_names;
};

// A comma is an inner join without a condition.
struct Join : NodeOf<TableReference, TableKind::kJoin> {
  enum class Type : std::uint8_t { kInner, kLeft, kRight };
  Type type = Type::kInner;
  bool is_natural = false;
  bool is_straight = false;
  const TableReference* left = nullptr;
  const TableReference* right = nullptr;
  const Expression* condition = nullptr;
  List<std::string_view> using_columns;
};

struct CommonTable {
  std::string_view name;
  List<std::string_view> column_names;
  const Query* query = nullptr;
};

enum class QueryKind : std::uint8_t { kSelect, kSetOperation, kNested, kValues };

// The clauses that every form of query can have.
struct Query : Node<QueryKind> {
  // In parentheses, or an INTERSECT after UNION or EXCEPT. Such an operand has its own column
  // types.
  bool is_grouped_operand = false;
  List<CommonTable> common_tables;
  bool is_recursive = false;
  List<OrderItem> order_by;
  Limit limit;

  bool has_clauses() const {
    return !common_tables.empty() || !order_by.empty() || limit.row_count != nullptr;
  }
};

struct SelectItem {
  const Expression* expression = nullptr;
  std::optional<std::string_view> alias;
};

struct NamedWindow {
  std::string_view name;
  const Window* window = nullptr;
};

enum class RowLock : std::uint8_t { kNone, kShared, kExclusive };

struct LockClause {
  RowLock mode = RowLock::kNone;
  bool skips_locked_rows = false;
  std::optional<std::uint32_t> timeout_seconds;  // WAIT n; NOWAIT is 0.
};

struct Select : NodeOf<Query, QueryKind::kSelect> {
  bool is_distinct = false;
  bool is_straight_join = false;
  bool calculates_found_rows = false;
  List<SelectItem> items;
  const TableReference* from = nullptr;  // Null without FROM, and for FROM DUAL.
  const Expression* where = nullptr;
  List<OrderItem> group_by;
  bool has_rollup = false;
  const Expression* having = nullptr;
  List<NamedWindow> windows;
  LockClause lock;
};

// A run of UNION or of UNION ALL, which are associative, is a balanced tree, so its length is not
// limited by kMaxNestingDepth. Other chains are left-deep.
struct SetOperation : NodeOf<Query, QueryKind::kSetOperation> {
  enum class Type : std::uint8_t { kUnion, kIntersect, kExcept };
  Type type = Type::kUnion;
  bool is_distinct = true;
  const Query* left = nullptr;
  const Query* right = nullptr;
};

// Only where both levels have clauses, as in `(SELECT ... LIMIT 5) ORDER BY ...`. Other
// parentheses leave no node.
struct NestedQuery : NodeOf<Query, QueryKind::kNested> {
  const Query* query = nullptr;
};

// The table value constructor, outside INSERT.
struct Values : NodeOf<Query, QueryKind::kValues> {
  List<ExpressionList> rows;
};

struct SelectStatement : NodeOf<Statement, StatementKind::kSelect> {
  const Query* query = nullptr;
  List<VariableTarget> into_variables;   // Outside a stored program, these are user variables.
  List<VariableTarget> program_targets;  // Those of INTO, if a stored program assigns them.
  bool is_assigned = false;              // A stored program assigns its rows to variables.
  bool is_expression_list = false;       // It stands for the expressions of SET, IF or the like.
};

struct Assignment {
  const Column* column = nullptr;
  const Expression* value = nullptr;
};

// INSERT and REPLACE. `INSERT ... SET` appears as a column list and one row.
// The layout of the file of LOAD DATA. The strings are bytes.
struct FileFormat {
  std::string_view field_terminator = "\t";
  std::string_view enclosure;
  std::string_view escape = "\\";
  std::string_view line_prefix;
  std::string_view line_terminator = "\n";
  std::uint64_t ignored_line_count = 0;
};

// The input of LOAD DATA LOCAL INFILE.
struct LocalFile {
  std::string_view name;
  std::string_view character_set;
  FileFormat format;
  List<const Expression*> fields;  // Columns and user variables; empty for all columns.
  List<Assignment> assignments;
};

// Also LOAD DATA.
struct InsertStatement : NodeOf<Statement, StatementKind::kInsert> {
  bool is_replace = false;
  bool is_ignore = false;
  TableName table;
  List<const Column*> columns;  // Empty for all columns.
  List<ExpressionList> rows;    // Empty if `query` is set. `VALUES ()` is one empty row.
  const Query* query = nullptr;
  List<Assignment> on_duplicate_key;
  List<SelectItem> returning;
  const LocalFile* file = nullptr;  // Instead of `columns`, `rows` and `query`.
};

struct UpdateStatement : NodeOf<Statement, StatementKind::kUpdate> {
  bool is_ignore = false;
  const TableReference* tables = nullptr;
  List<Assignment> assignments;
  const Expression* where = nullptr;
  List<OrderItem> order_by;
  Limit limit;
};

struct DeleteStatement : NodeOf<Statement, StatementKind::kDelete> {
  bool is_ignore = false;
  // The names or aliases to delete from. Empty in the single-table form.
  List<TableName> targets;
  const TableReference* tables = nullptr;
  const Expression* where = nullptr;
  List<OrderItem> order_by;
  Limit limit;
  List<SelectItem> returning;
};

struct ExplainStatement : NodeOf<Statement, StatementKind::kExplain> {
  const Statement* statement = nullptr;  // SELECT, INSERT, UPDATE or DELETE.
};

}  // namespace tenantdb::sql::ast
