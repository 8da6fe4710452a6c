#include "sql/executor/subquery_runner.h"

#include <algorithm>
#include <limits>

#include "sql/executor/join_runner.h"
#include "sql/executor/query_runner.h"
#include "sql/planner/access_paths.h"
#include "sql/planner/optimizer.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

// Results are cached until this many misses show that the outer values rarely repeat.
constexpr std::size_t kTrialMissCount = 1000;
constexpr std::size_t kMaxCacheBytes = std::size_t{4} << 20;
// Lookups are selective if materializing the query costs as much as this many of them.
constexpr std::size_t kMinSelectiveProbeCount = 100;

void require_first_row(bool& has_row) {
  if (std::exchange(has_row, true)) {
    throw_error(ErrorNumber::kSubqueryReturnsManyRows, "Subquery returns more than 1 row");
  }
}

// A key is also NULL for text that is no UUID, which IN treats as a mismatch and not as unknown.
bool has_null_value(std::span<const Value> row) {
  return std::ranges::any_of(row, &Value::is_null);
}

bool has_null_operand(const Subquery& subquery, Execution& execution) {
  return std::ranges::any_of(subquery.unconverted_operands, [&](const ExpressionPtr& operand) {
    return operand->evaluate(execution).is_null();
  });
}

std::string get_null_mask(const ExpressionList& keys, Execution& execution) {
  std::string mask;
  for (const ExpressionPtr& key : keys) mask += key->evaluate(execution).is_null() ? '1' : '0';
  return mask;
}

// As append_keys(), with NULL for the columns that are set in `null_mask`.
void append_masked_keys(std::string& key, const ExpressionList& keys, std::string_view null_mask,
                        Execution& execution) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    append_key(key, null_mask[index] == '1' ? Value() : keys[index]->evaluate(execution),
               keys[index]->type());
  }
}

// Appends the old values of those `slots` that are in the assigned row; VIRTUAL columns read them.
void append_old_values(std::string& key, const SlotList& slots, const Execution& execution) {
  const PlanContext::AssignedRow& row = execution.assigned_row;
  for (std::size_t column = 0; column < row.old_values.size(); ++column) {
    for (const Slot slot : slots) {
      if (&execution.slots[slot] == &row.slots[column]) append_value(key, row.old_values[column]);
    }
  }
}

}  // namespace

Value SubqueryRunner::evaluate() {
  execution_.poll();
  if (subquery_.kind == Subquery::Kind::kScalar || subquery_.kind == Subquery::Kind::kExists) {
    return evaluate_scalar();
  }
  execution_.compute_slots(subquery_.operands);
  if (subquery_.kind == Subquery::Kind::kRow) return compare_with_row();
  if (should_probe()) {
    return Value::from_boolean(!run_join(*subquery_.probe_join, execution_, [] { return false; }));
  }
  const bool is_hashable = !subquery_.operand_keys.empty() && !subquery_.query->is_correlated();
  const Value result = is_hashable ? test_membership() : compare_with_each_row();
  return result.is_null() && subquery_.is_null_false ? Value::from_boolean(false) : result;
}

Value SubqueryRunner::evaluate_scalar() {
  if (!subquery_.query->is_correlated()) {
    if (!has_run_) run_scalar();
    return scalar_.get();
  }
  const bool is_worth_caching = miss_count_ < kTrialMissCount + 4 * hit_count_;
  if (subquery_.query->is_volatile || !is_worth_caching) {
    run_scalar();
    return scalar_.get().copy_to(*execution_.arena);
  }
  key_.clear();
  for (const Slot slot : subquery_.outer_slots) append_value(key_, execution_.slots[slot]);
  append_old_values(key_, subquery_.outer_slots, execution_);
  if (const Value* cached = scalars_.find(key_)) {
    ++hit_count_;
    return *cached;
  }
  ++miss_count_;
  run_scalar();
  Arena& arena = scalars_.memory().arena();
  if (arena.allocated_bytes() >= kMaxCacheBytes) return scalar_.get().copy_to(*execution_.arena);
  return scalars_.insert(key_).mapped = scalar_.get().copy_to(arena);
}

void SubqueryRunner::run_scalar() {
  const bool is_exists = subquery_.kind == Subquery::Kind::kExists;
  bool has_row = false;
  scalar_.assign({});
  run_query(*subquery_.query, execution_, [&](std::span<const Value> row) {
    require_first_row(has_row);
    if (!is_exists) scalar_.assign(row.front());
    return !is_exists;
  });
  if (is_exists) scalar_.assign(Value::from_boolean(has_row));
  has_run_ = true;
}

// Looks the operand up in the query's tables until that has cost as much as materializing the query
// would. The total is then at most twice that of the better strategy, however many rows the outer
// query has. Selective lookups continue if the query does not fit in memory.
bool SubqueryRunner::should_probe() {
  if (!subquery_.probe_join || has_run_) return false;
  if (subquery_.query->is_correlated()) return true;
  if (!remaining_probe_cost_) {
    const QueryEstimate estimate = estimate_query(*subquery_.query, execution_);
    remaining_probe_cost_ = estimate.cost + estimate.row_count * kHashBuildCost;
  }
  *remaining_probe_cost_ -= execution_.get_estimated_order(*subquery_.probe_join).cost;
  ++probe_count_;
  if (*remaining_probe_cost_ > 0) return true;
  if (try_materialize(/*is_bounded=*/probe_count_ >= kMinSelectiveProbeCount)) return false;
  remaining_probe_cost_ = std::numeric_limits<double>::infinity();
  return true;
}

void SubqueryRunner::materialize() {
  if (!has_run_) try_materialize(/*is_bounded=*/false);
}

bool SubqueryRunner::try_materialize(bool is_bounded) {
  const ExpressionList& result_keys = subquery_.result_keys;
  bool is_complete = true;
  const auto add_row = [&](std::span<const Value> row) {
    if (is_bounded && keys_.memory().is_full()) return is_complete = false;
    has_rows_ = true;
    load_result(row);
    key_.clear();
    const bool is_comparable = append_keys(key_, result_keys, execution_);
    if (!is_comparable && !has_null_value(row)) return true;
    if (!result_keys.empty() && !keys_.insert(key_).is_new) return true;
    has_null_ |= !is_comparable;
    if (result_keys.size() != 1) rows_.append(row);
    for (std::size_t column = 0; is_comparable && column < result_keys.size(); ++column) {
      values_.push_back(result_keys[column]->evaluate(execution_).copy_to(keys_.memory().arena()));
    }
    return true;
  };
  const auto read_rows = [&] { run_query(*subquery_.query, execution_, add_row); };
  if (subquery_.is_null_false && subquery_.kind == Subquery::Kind::kAny) {
    read_rows();  // A new row could only make the condition true.
  } else {
    execution_.read_for_reuse(read_rows);
  }
  if (!is_complete) {
    values_ = std::vector<Value>();
    keys_.clear();
    rows_.clear();
  }
  has_run_ = is_complete;
  return is_complete;
}

std::optional<std::span<const Value>> SubqueryRunner::find_values() const {
  if (!has_run_) return std::nullopt;
  return values_;
}

Value SubqueryRunner::test_membership() {
  materialize();
  key_.clear();
  const bool is_comparable = append_keys(key_, subquery_.operand_keys, execution_);
  if (is_comparable && keys_.find(key_) != nullptr) return Value::from_boolean(true);
  if (subquery_.is_null_false ||
      (!has_null_ && (is_comparable || !has_null_operand(subquery_, execution_))))
    return Value::from_boolean(false);
  // With a NULL among several columns, the others decide between NULL and FALSE.
  if (subquery_.operand_keys.size() > 1) return test_partial_membership();
  return has_rows_ ? Value() : Value::from_boolean(false);
}

// Returns NULL if a row equals the operand wherever neither is NULL, and otherwise FALSE.
// Requires: no row equals the operand in all columns.
Value SubqueryRunner::test_partial_membership() {
  const ExpressionList& operand_keys = subquery_.operand_keys;
  if (std::ranges::any_of(operand_keys, &Type::is_uuid, &Expression::type))
    return compare_with_each_row();
  const std::string operand_mask = get_null_mask(operand_keys, execution_);
  if (!operand_masks_.contains(operand_mask)) {
    const bool is_indexed = visit_rows([&](std::span<const Value> row) {
      if (masked_keys_.memory().is_full()) return false;
      load_result(row);
      row_masks_.insert(get_null_mask(subquery_.result_keys, execution_));
      key_ = operand_mask;
      append_masked_keys(key_, subquery_.result_keys, operand_mask, execution_);
      masked_keys_.insert(key_);
      return true;
    });
    if (!is_indexed) return compare_with_each_row();
    operand_masks_.insert(operand_mask);
  }
  for (const std::string& row_mask : row_masks_) {
    const RowScope scope(execution_);
    execution_.poll();
    key_ = operand_mask;
    append_masked_keys(key_, operand_keys, row_mask, execution_);
    if (masked_keys_.find(key_) != nullptr) return {};
  }
  return Value::from_boolean(false);
}

bool SubqueryRunner::visit_rows(RowConsumer consume) {
  if (subquery_.query->is_correlated()) return run_query(*subquery_.query, execution_, consume);
  materialize();
  return replay_rows(rows_, execution_, consume);
}

void SubqueryRunner::load_result(std::span<const Value> row) {
  std::ranges::copy(row, &execution_.slots[subquery_.first_result_slot]);
}

Value SubqueryRunner::compare_with_row() {
  bool has_row = false;
  Value result;
  visit_rows([&](std::span<const Value> row) {
    require_first_row(has_row);
    load_result(row);
    result = subquery_.comparison->evaluate(execution_);
    return true;
  });
  if (has_row) return result;
  load_result(execution_.arena->create_array<Value>(subquery_.query->columns.size()));
  return subquery_.comparison->evaluate(execution_);
}

Value SubqueryRunner::compare_with_each_row() {
  // TRUE decides ANY, and FALSE decides ALL.
  const bool deciding_result = subquery_.kind == Subquery::Kind::kAny;
  bool has_unknown = false;
  const bool is_undecided = visit_rows([&](std::span<const Value> row) {
    load_result(row);
    const Value result = subquery_.comparison->evaluate(execution_);
    has_unknown |= result.is_null() && (subquery_.operand_keys.empty() || has_null_value(row) ||
                                        has_null_operand(subquery_, execution_));
    return result.is_null() || (result.as_integer() != 0) != deciding_result;
  });
  if (!is_undecided) return Value::from_boolean(deciding_result);
  return has_unknown ? Value() : Value::from_boolean(!deciding_result);
}

}  // namespace tenantdb::sql
