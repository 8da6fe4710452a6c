#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/functions/aggregate.h"
#include "sql/parser/ast_query.h"
#include "sql/planner/join.h"
#include "sql/result_sink.h"

namespace tenantdb::sql {

// Something that yields rows.
struct Query {
  enum class Kind : std::uint8_t { kBlock, kSetOperation, kValues, kRecursive };

  explicit Query(Kind query_kind) : kind(query_kind) {}
  Query(const Query&) = delete;
  Query& operator=(const Query&) = delete;
  virtual ~Query() = default;

  Kind kind;
  std::vector<ResultColumn> columns;
  SlotList outer_slots;  // The slots of enclosing queries that it reads; sorted.
  bool is_volatile = false;
  std::size_t depth = 0;  // Of a subquery: its levels, with those of the aliases that it reads.
  std::size_t first_block_index = 0;  // Of a subquery: where its blocks start in Plan::blocks.

  // Whether two runs within one statement can differ.
  bool is_correlated() const { return is_volatile || !outer_slots.empty(); }
};

using QueryPtr = std::shared_ptr<Query>;

struct ComputedSlot {
  ExpressionPtr expression;
  Slot slot = 0;
};

struct AggregateSlot {
  AggregatePtr aggregate;
  Slot slot = 0;

  bool is_extremum() const {
    return aggregate->kind() == AggregateKind::kMinimum ||
           aggregate->kind() == AggregateKind::kMaximum;
  }
  bool ignores_duplicates() const { return aggregate->is_distinct() || is_extremum(); }
};

struct WindowFunction {
  enum class Kind : std::uint8_t {
    kAggregate,
    kRowNumber,
    kRank,
    kDenseRank,
    kPercentRank,
    kCumulativeDistribution,
    kTile,
    kLag,
    kLead,
    kFirstValue,
    kLastValue,
    kNthValue,
  };
  struct Bound {
    ast::FrameBound::Type type = ast::FrameBound::Type::kCurrentRow;
    ExpressionPtr distance;  // Null for UNBOUNDED and CURRENT ROW.
  };

  Kind kind = Kind::kAggregate;
  AggregatePtr aggregate;
  ExpressionList arguments;
  ExpressionList partition_by;
  std::vector<SortKey> order_by;
  bool is_range_frame = true;
  Bound frame_start{ast::FrameBound::Type::kPreceding};
  Bound frame_end;
  Slot slot = 0;
};

// One SELECT. Its rows pass through the members in their order here.
struct QueryBlock final : Query {
  QueryBlock() : Query(Kind::kBlock) {}

  Join join;

  std::vector<ComputedSlot> computed_before_grouping;
  bool is_grouped = false;
  std::vector<SortKey> group_by;
  SlotList rollup_slots;  // WITH ROLLUP: one per key, NULL in the rows that total over it.
  std::vector<AggregateSlot> aggregates;
  // If every aggregate is MIN or MAX: for each, the join, with its extreme row desired first.
  std::deque<Join> extremum_joins;
  bool counts_table_rows = false;  // Every aggregate is the number of rows in the only table.

  std::vector<ComputedSlot> computed_before_having;
  ExpressionPtr having;
  std::vector<WindowFunction> windows;

  std::vector<ComputedSlot> computed_before_distinct;
  bool is_distinct = false;
  ExpressionList distinct_keys;  // The outputs, before a set operation converts them.
  std::vector<SortKey> order_by;
  ExpressionPtr offset;
  ExpressionPtr limit;
  bool calculates_found_rows = false;
  ExpressionList outputs;
  ExpressionList exact_outputs;  // The select items, before computed decimals are rounded.

  // What Join::desired_order is for.
  enum class OrderUse : std::uint8_t {
    kSort,
    kGrouping,
    kGroupingAndSort,
    kSortBeforeGrouping,  // Grouping only removes duplicates, and so keeps the order.

  };
  OrderUse order_use = OrderUse::kSort;
  // The slots that each buffering operator must keep of a row.
  SlotList group_slots;
  SlotList window_slots;
  SlotList sort_slots;
  // The same for grouping and DISTINCT, of a row that they spill to disk.
  SlotList grouping_input_slots;
  SlotList distinct_input_slots;
  std::string_view role;                  // EXPLAIN's select_type.
  std::optional<StateId> subquery_state;  // Of the outermost subquery that contains it.
};

// Both inputs have this query's column types.
struct SetOperation final : Query {
  SetOperation() : Query(Kind::kSetOperation) {}

  ast::SetOperation::Type type = ast::SetOperation::Type::kUnion;
  bool is_distinct = true;
  QueryPtr left;
  QueryPtr right;
};

struct ValuesQuery final : Query {
  ValuesQuery() : Query(Kind::kValues) {}

  std::vector<ExpressionList> rows;
};

// Yields `anchor`, then repeats `step` on the previous iteration's rows until there are none.
struct RecursiveQuery final : Query {
  RecursiveQuery() : Query(Kind::kRecursive) {}

  QueryPtr anchor;
  QueryPtr step;
  bool is_distinct = true;
  // Differs in each iteration. Each reference to the working table has it as an outer slot, so that
  // no result that depends on one is reused in the next iteration.
  Slot iteration_slot = 0;
  StateId working_table = 0;
};

// A query inside an expression.
struct Subquery {
  enum class Kind : std::uint8_t {
    kScalar,
    kExists,
    kRow,  // `comparison` with the only row.
    kAny,
    kAll,
  };

  Kind kind = Kind::kScalar;
  bool is_null_false = false;  // Yield FALSE instead of NULL.
  StateId state = 0;
  QueryPtr query;
  SlotList outer_slots;  // Those of the query and of the left operand.

  // The left operands that are computed once, before the query runs.
  std::vector<ComputedSlot> operands;
  Slot first_result_slot = 0;  // Each row of the query is copied here for `comparison`.
  ExpressionPtr comparison;

  ExpressionList unconverted_operands;  // For IN: the left side of the comparison.
  // For IN: both sides of the comparison, converted so that equal values have equal keys.
  ExpressionList operand_keys;
  ExpressionList result_keys;
  // For IN: the query's join, restricted to the rows that equal the operand. Present if NULL and
  // FALSE need not be told apart.
  std::unique_ptr<Join> probe_join;
};

struct FulltextSearch {
  StateId state = 0;
  std::uint32_t table = 0;  // An index into Plan::tables.
  std::uint32_t index = 0;
  Slot row_key_slot = 0;
  ExpressionPtr pattern;  // In the character set of the indexed columns.
  bool is_boolean_mode = false;
  // The searched columns, if no index has them. `table`, `index` and `row_key_slot` are then
  // unused.
  ExpressionList unindexed_columns;
};

}  // namespace tenantdb::sql
