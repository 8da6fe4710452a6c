#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/factory.h"

namespace tenantdb::sql {

// The running state of one aggregate for one group. It copies what it keeps.
class Accumulator {
 public:
  // Evaluates the arguments on the current row.
  virtual void add_row(EvaluationContext& context) = 0;
  // Adds the rows of `other`, which must outlive this accumulator's use and get no further row
  // meanwhile. Requires: both belong to one aggregate, and Aggregate::can_merge.
  virtual void merge_rows(const Accumulator& other, EvaluationContext& context) = 0;
  // Valid until the next add_row, or until the accumulator or `context.arena` is released. The
  // decimal result of AVG has more digits than its type, as that of a division has.
  virtual Value get_result(EvaluationContext& context) = 0;

 protected:
  ~Accumulator() = default;
};

enum class AggregateKind : std::uint8_t { kCount, kMinimum, kMaximum, kOther };

// An aggregate call. Immutable and shared between threads, as expressions are.
class Aggregate {
 public:
  virtual ~Aggregate() = default;

  // The accumulator and all that it keeps, DISTINCT keys included, count against `arena`, which
  // must not be rewound between rows.
  virtual Accumulator* create_accumulator(Arena& arena) const = 0;
  virtual bool can_merge() const = 0;
  virtual bool is_distinct() const = 0;

  AggregateKind kind() const { return kind_; }
  const ExpressionType& type() const { return type_; }
  // Every expression that add_row evaluates, ORDER BY keys included. Empty for COUNT(*).
  const ExpressionList& arguments() const { return arguments_; }

 protected:
  Aggregate(AggregateKind kind, ExpressionType type, ExpressionList arguments)
      : kind_(kind), type_(std::move(type)), arguments_(std::move(arguments)) {}

 private:
  AggregateKind kind_;
  ExpressionType type_;
  ExpressionList arguments_;
};

using AggregatePtr = std::shared_ptr<const Aggregate>;

struct AggregateOrder {
  ExpressionPtr key;
  bool is_descending = false;
};

struct AggregateCall {
  std::string_view name;     // In any letter case.
  ExpressionList arguments;  // Empty for COUNT(*).
  bool is_distinct = false;
  std::vector<AggregateOrder> order_by;  // GROUP_CONCAT and JSON_ARRAYAGG.
  std::string separator = ",";           // GROUP_CONCAT: UTF-8, or else bytes.
  bool has_binary_separator = false;
  std::uint64_t offset = 0;  // With `row_limit`, the LIMIT of GROUP_CONCAT and JSON_ARRAYAGG.
  std::uint64_t row_limit = UINT64_MAX;
  // The arguments that are BIT columns of a view or derived table which MariaDB merges, ascending.
  std::vector<std::size_t> merged_bit_indexes;
  int guard_digit_count = 0;  // AVG: for divide_decimals.
  bool rounds_result = true;  // SUM, MIN and MAX: whether a decimal is rounded to its type.
};

bool is_aggregate_name(std::string_view name);
AggregatePtr make_aggregate(const ExpressionFactory& factory, AggregateCall call);

}  // namespace tenantdb::sql
