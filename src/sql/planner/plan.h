#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/executor/statement_context.h"
#include "sql/planner/query.h"

namespace tenantdb::sql {

enum class ReadLock : std::uint8_t {
  kNone,
  kWriteInput,       // Read by a statement that writes: shared locks, except under READ COMMITTED.
  kExpressionInput,  // A subquery of SET, DO or a program's expression; see get_lock_mode().
  kShared,
  kExclusive,
};

// One use of a table or view. A plan names its tables and does not identify them, so it serves
// every database in which those names have these definitions.
struct TableReference {
  std::string database;  // Empty for TableResolver::get_default_database().
  std::string name;
  std::string alias;
  ViewScope scope;
  TableDefinitionPtr definition;
  std::uint8_t access = 0;  // TableAccess bits.
  ReadLock lock = ReadLock::kNone;
  txn::LockWait wait = txn::LockWait::kWait;
  bool is_in_materialized_table = false;  // By the rules of MariaDB.
};

// What a plan assumes about a stored function.
struct FunctionSignature {
  bool operator==(const FunctionSignature& other) const {
    return have_same_definition(return_type, other.return_type) &&
           parameter_count == other.parameter_count && is_deterministic == other.is_deterministic &&
           has_side_effects == other.has_side_effects &&
           has_user_variables == other.has_user_variables;
  }

  ExpressionType return_type;
  std::size_t parameter_count = 0;
  bool is_deterministic = false;
  bool has_side_effects = false;    // It may write or lock, also through other routines.
  bool has_user_variables = false;  // It may read some, likewise.
};

// One call of a stored function. It is named and not identified, as a table is.
struct FunctionReference {
  std::string database;
  std::string name;
  ViewScope scope;
  FunctionSignature signature;
  StateId state = 0;
};

// What a `?` marker or a literal of the statement must be for a cached plan to apply.
struct ParameterRule {
  OwnedValue value;          // While binding, and afterwards if pinned.
  std::string literal_text;  // If a pinned literal.
  ValueKind kind = ValueKind::kNull;
  std::uint8_t scale = 0;
  ParameterHint hint = ParameterHint::kNone;
  std::uint16_t collation_id = 0;
  bool is_bound = false;   // A node reads it at run time.
  bool is_pinned = false;  // The plan depends on its value.
};

struct CheckRule {
  std::string name;
  ExpressionPtr condition;
  bool is_of_view = false;  // WITH CHECK OPTION, which NULL violates too.
  std::string text;         // Empty for a view, and for the check of a JSON column.
};

struct GeneratedColumn {
  std::uint32_t column = 0;
  // It is VIRTUAL, and no index, check, STORED column or RETURNING clause depends on it, so it
  // cannot reject a row.
  bool ignores_warnings = false;
  bool reads_auto_increment = false;
  bool is_recomputed = false;  // See list_recomputed_columns().
};

// A table that a statement writes. Its expressions read the new row, which starts at `first_slot`.
struct WriteTarget {
  std::uint32_t table = 0;  // An index into Plan::tables.
  Slot first_slot = 0;
  // Per column: its default or generating expression, or null.
  ExpressionList column_expressions;
  std::vector<CheckRule> checks;
  std::vector<GeneratedColumn> generated_columns;  // Each follows those that it reads.
  // The columns with a constant default expression that a default or an inserted value reads.
  std::vector<std::uint32_t> early_default_columns;
  RowDecoder decoder;  // Of all columns.
  std::optional<std::uint32_t> auto_increment_column;
};

struct ColumnAssignment {
  std::uint32_t column = 0;
  ExpressionPtr value;  // Null for DEFAULT.
};

struct Returning {
  std::vector<ResultColumn> columns;
  ExpressionList outputs;
};

struct SelectPlan {
  struct Target {
    std::optional<std::uint32_t> program_variable;
    std::string user_variable;
  };

  std::shared_ptr<QueryBlock> block;
  std::vector<std::string> into_variables;
  // The variables of INTO, also a program's, unless all outputs are only slots.
  std::vector<Target> ordered_targets;
  bool is_assigned = false;         // As in ast::SelectStatement.
  bool is_expression_list = false;  // Likewise.
};

struct InsertPlan {
  // A value of the VALUES clause. The integers and strings of a statement that is too long to be
  // cached need no expression node; `constant` then refers to the syntax tree.
  struct Cell {
    ExpressionPtr expression;
    Value constant;
    bool is_default = false;
  };

  // The input of LOAD DATA, whose plan is never cached.
  struct File {
    // A field of a line goes to a column, or else to a user variable.
    struct Field {
      std::optional<std::uint32_t> column;
      std::string_view variable;
    };

    ast::FileFormat format;
    ExpressionType field_type;
    std::vector<Field> fields;
    std::vector<ColumnAssignment> assignments;
  };

  WriteTarget target;
  std::optional<File> file;
  std::vector<std::uint32_t> columns;
  std::vector<std::uint32_t> omitted_columns;  // Without the generated ones.
  std::size_t row_count = 0;
  std::vector<Cell> cells;  // Row by row.
  ExpressionType integer_constant_type;
  ExpressionType string_constant_type;

  QueryPtr query;
  // The query's outputs after `columns` hold these slots, for `on_duplicate_key`.
  SlotList carried_slots;
  bool reads_target = false;  // All input must be read before the first row is written.
  // A subquery of VALUES reads the target under an alias, and so sees the earlier rows.
  bool reads_aliased_target = false;

  bool is_replace = false;
  // The target is a view without the auto-increment column, so LAST_INSERT_ID() keeps its value.
  bool hides_generated_id = false;
  std::vector<ColumnAssignment> on_duplicate_key;
  Slot first_inserted_slot = 0;  // The row that VALUES(column) reads.
  Returning returning;
};

// UPDATE or DELETE. If `is_buffered`, `block` yields each target's row key and then the slots that
// the assignments read, and no row changes until it has ended. Otherwise it yields the key and the
// stored bytes of each row of the only target.
struct ModifyPlan {
  struct Target {
    WriteTarget target;
    std::vector<ColumnAssignment> assignments;
  };

  bool is_delete = false;
  bool is_buffered = false;
  bool has_sequential_assignments = false;  // Each reads the values that the earlier ones assigned.
  std::shared_ptr<QueryBlock> block;
  std::vector<Target> targets;
  Returning returning;
};

// A bound statement. Immutable once built.
struct Plan {
  std::variant<std::monostate, SelectPlan, InsertPlan, ModifyPlan> body;
  bool is_ignore = false;
  bool is_explain = false;
  bool is_cacheable = true;
  bool depends_on_variable_values = false;  // Of a program. Such a plan is not cached either.
  // A move can interrupt such a statement until its end, so its rows must not be sent earlier.
  bool changes_named_locks = false;
  std::optional<std::uint32_t> lock_timeout_seconds;  // FOR UPDATE WAIT n
  // Unless empty, the plan applies only to sessions in this database.
  std::string session_database;
  std::vector<TableReference> tables;  // A view precedes the tables that it reads.
  std::vector<FunctionReference> functions;
  // The stored functions that would hide a built-in which it calls. `database` is as in `tables`.
  std::vector<QualifiedName> absent_functions;
  std::vector<std::uint32_t> program_variables;  // Those that it reads, perhaps repeatedly.
  std::vector<ParameterRule> parameters;         // The markers, then the literals.
  std::size_t marker_count = 0;
  std::vector<std::shared_ptr<QueryBlock>> blocks;  // Outermost first.
  std::uint32_t slot_count = 0;
  std::uint32_t state_count = 0;
  std::size_t node_count = 0;           // A measure of the plan's size.
  std::size_t pushdown_node_count = 0;  // The nodes that condition pushdown has examined or copied.
};

}  // namespace tenantdb::sql
