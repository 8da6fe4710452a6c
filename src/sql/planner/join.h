#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/row_codec.h"
#include "sql/expression/expression.h"
#include "txn/transaction.h"

// The FROM and WHERE clauses of one query block. The binder states what to join, the analyzer adds
// every way in which a source could be read, and the optimizer chooses among those per execution.
namespace tenantdb::sql {

struct Query;
struct Subquery;
struct FulltextSearch;

// An index into EvaluationContext::slots. Each column of each source of a statement has its own.
using Slot = std::uint32_t;
using SlotList = std::vector<Slot>;
// An index into the per-execution state of a plan's operators.
using StateId = std::uint32_t;
// A set of indexes into Join::sources.
using SourceSet = std::uint64_t;

inline constexpr std::size_t kMaxJoinSources = 61;

inline SourceSet make_source_set(std::size_t source_index) {
  return SourceSet{1} << source_index;
}
inline bool is_subset(SourceSet subset, SourceSet set) {
  return (subset & ~set) == 0;
}

struct SortKey {
  ExpressionPtr expression;
  bool is_descending = false;
};

// What the conditions imply about one source's columns, in a form that indexes can answer. It may
// admit more rows than the conditions do, so those are still evaluated.
struct Predicate {
  enum class Kind : std::uint8_t {
    kAnd,
    kOr,
    kEqual,
    kNullSafeEqual,  // Without an operand, IS NULL.
    kLess,
    kLessOrEqual,
    kGreater,
    kGreaterOrEqual,
    kIsNotNull,
    kLike,
    kInSubquery,
    kConstant,  // Only in a kOr: `operand` is the condition, and no column is involved.
  };

  Kind kind = Kind::kAnd;
  std::uint32_t column = 0;
  const Expression* operand = nullptr;
  const Subquery* subquery = nullptr;
  const Expression* condition = nullptr;  // Set if the predicate is all that this one says.
  SourceSet required_sources = 0;         // Those that `operand` reads.
  bool is_constant = true;                // `operand` reads no slot, not even of an outer query.
  std::vector<Predicate> children;

  bool is_equality() const { return kind == Kind::kEqual || kind == Kind::kNullSafeEqual; }
  bool is_leaf() const { return kind != Kind::kAnd && kind != Kind::kOr; }
};

// Of the entries that agree in the first `part_count` parts, only the first one matters.
struct SkipScan {
  std::size_t part_count = 0;
  bool needs_extrema =
      false;  // So do those with the least and the greatest value of the next part.
};

// An index, or the row space, through which a source can be read.
struct IndexOption {
  std::optional<std::uint32_t> index;  // Absent for the rows of a table without a primary key.
  bool is_row_space = false;
  // The order of the keys: the index's parts, then those of the primary key.
  std::vector<KeyPart> parts;
  std::size_t searchable_part_count = 0;  // 0 if a hint forbids searching the index.
  std::size_t unique_part_count = 0;      // 0 unless the index is unique.
  bool is_covering = false;
  RowDecoder decoder;            // For the used columns that a secondary index holds.
  std::vector<bool> has_column;  // Per column, whether a secondary index holds its value.
  // The direction in which a scan yields Join::desired_order, if there is one.
  std::optional<txn::Direction> ordered_direction;
  std::optional<SkipScan> skip_scan;
};

// An equality that a hash table of one source's rows can answer.
struct HashKey {
  ExpressionPtr build;
  ExpressionPtr probe;
  SourceSet required_sources = 0;
};

struct IndexHints {
  // Per index of the table.
  std::vector<bool> allows_search;
  std::vector<bool> allows_order;
  bool is_forced = false;
};

struct Source {
  enum class Kind : std::uint8_t {
    kTable,
    kVirtualTable,
    kDerived,
    kWorkingTable,  // The rows of a recursive query's previous iteration.
  };

  Kind kind = Kind::kTable;
  std::string alias;
  std::uint32_t table = 0;  // An index into Plan::tables.
  const TableDefinition* definition = nullptr;
  IndexHints hints;
  std::shared_ptr<Query> query;       // Of kDerived.
  bool is_volatile = false;           // `query` is, or a derived table within it.
  bool is_merged_by_mariadb = false;  // There, the conditions of `query` are those of this join.
  StateId working_table = 0;
  SlotList outer_slots;  // Those of enclosing queries that its rows depend on.
  Slot first_slot = 0;
  std::uint32_t column_count = 0;

  // Set by the analyzer.
  SlotList used_slots;
  bool uses_row_key = false;
  bool uses_stored_row = false;
  RowDecoder row_decoder;
  Predicate predicate;               // Always kAnd.
  std::vector<IndexOption> indexes;  // The row space comes first.
  std::vector<HashKey> hash_keys;
  const FulltextSearch* required_match = nullptr;  // Every row must match it.
  std::size_t local_condition_count = 0;
  // For a grouped derived table: `query`, restricted to the groups that join the current rows of
  // `probe_sources`.
  std::shared_ptr<Query> probe_query;
  SourceSet probe_sources = 0;

  // Whether its rows change between runs of the join, so that no copy of them may be kept.
  bool is_correlated() const { return !outer_slots.empty(); }
  // Two slots after the columns hold the row's key and its stored bytes.
  Slot get_row_key_slot() const { return first_slot + column_count; }
  Slot get_stored_row_slot() const { return first_slot + column_count + 1; }
  std::uint32_t get_slot_count() const { return column_count + 2; }
  bool has_slot(Slot slot) const { return slot - first_slot < get_slot_count(); }
};

// One conjunct of WHERE or ON.
struct JoinCondition {
  ExpressionPtr expression;
  SourceSet sources = 0;
  bool is_correlated = false;   // It reads an outer query's row, or is volatile.
  bool is_pushed_down = false;  // A derived table's query has a copy of it.
  bool is_factored = false;     // The nest has the conditions that its disjuncts imply.
};

// Sources that are inner-joined under some conditions. Each nest within it is the inner side of a
// left outer join, whose ON clause is that nest's conditions.
struct JoinNest {
  std::vector<std::uint32_t> sources;
  std::vector<JoinNest> outer_joins;
  std::vector<JoinCondition> conditions;

  // Set by the analyzer. Both include the nests within.
  SourceSet all_sources = 0;
  SourceSet required_sources = 0;  // Those outside the nest that its conditions read.
};

struct AccessPath {
  enum class Method : std::uint8_t {
    kScan,
    kUniqueLookup,  // `equalities` give a whole unique key.
    kLookup,        // `equalities` give a key prefix.
    kRanges,        // The ranges follow from Source::predicate.
    kRangeUnion,    // The union of the ranges of `union_indexes`, for a disjunction.
    kFulltext,
  };

  Method method = Method::kScan;
  const IndexOption* index = nullptr;  // Null unless the source is a table.
  std::vector<const Predicate*> equalities;
  std::vector<std::pair<const IndexOption*, const Predicate*>> union_indexes;
  // Another secondary index, in whose constant ranges a row must be too. They are read once, into a
  // hash table. If the two indexes together hold every used column, no row is fetched.
  const IndexOption* intersected_index = nullptr;
  bool is_covered_by_intersection = false;
  SourceSet available_sources = 0;
  bool reads_outer_row = false;  // Whether kRanges may use predicates that are not constant.
  txn::Direction direction = txn::Direction::kForward;
  double row_count = 1;  // Estimated, per read.
  double cost = 0;       // Estimated, per read.
};

struct JoinStep {
  enum class Kind : std::uint8_t { kStart, kSource, kBeginOuterJoin, kEndOuterJoin };

  Kind kind = Kind::kStart;
  // Evaluated after the step.
  std::vector<const Expression*> filters;
  // Evaluated after `filters`, but equal for all rows, so one that is false ends the join.
  std::vector<const Expression*> constant_filters;

  const Source* source = nullptr;
  AccessPath path;
  // The conditions that every key of `path` satisfies, and that are therefore not in `filters`.
  std::vector<const Expression*> key_filters;
  // Those that an index entry can decide before its row is fetched; not in `filters` either.
  std::vector<const Expression*> entry_filters;
  // If not empty, `path` is read once, into a hash table of the rows that pass `build_filters`.
  std::vector<const HashKey*> hash_keys;
  std::vector<const Expression*> build_filters;
  // Those of `filters`, or of a hash join's `build_filters`, that may run before the row is locked.
  std::vector<const Expression*> unlocked_filters;
  // Source::probe_query replaces the hash table for up to this many lookups.
  std::uint64_t max_probe_count = 0;
  bool sorts_rows = false;  // By Join::source_order, after `filters`.

  std::size_t partner = 0;  // The step at the other end of an outer join.
  SourceSet nest_sources = 0;
};

// Nested loops, outermost first.
struct JoinOrder {
  std::vector<JoinStep> steps;
  bool has_desired_order = false;
  // Estimates; both are 0 in Join::fixed_order.
  double row_count = 0;
  double cost = 0;
};

struct Join {
  StateId state = 0;
  std::vector<Source> sources;
  JoinNest nest;
  bool is_straight = false;
  bool is_modified = false;  // It reads the rows of an UPDATE or DELETE.
  bool is_correlated = false;
  // Of the rows that agree in these sources, the consumer needs only the first.
  SourceSet distinct_sources = ~SourceSet{0};
  // An order of the rows that would spare the consumer a sort.
  std::vector<SortKey> desired_order;
  // Given that order, the consumer reads only as many rows as these add up to. Empty for all rows.
  ExpressionList row_limit;
  bool is_row_limit_exact = false;  // Otherwise the consumer may discard rows, and read further.

  // Set by the analyzer.
  bool is_always_ordered = false;
  bool may_have_contradiction = false;
  std::vector<std::uint32_t> single_row_sources;  // See find_single_row_sources().
  // The keys of `desired_order` that can vary, if they are all columns of one inner-joined source.
  std::vector<SortKey> source_order;
  // The order, when no statistics or parameters could change it.
  std::optional<JoinOrder> fixed_order;
};

}  // namespace tenantdb::sql
