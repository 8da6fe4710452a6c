#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"

namespace tenantdb::sql {

// Evaluates one subquery, as often as its statement needs it. An uncorrelated query runs once.
class SubqueryRunner {
 public:
  SubqueryRunner(const Subquery& subquery, Execution& execution)
      : subquery_(subquery),
        execution_(execution),
        rows_(execution),
        keys_(execution),
        scalars_(execution) {}

  Value evaluate();

  // As in PlanContext.
  void materialize();
  std::optional<std::span<const Value>> find_values() const;

 private:
  Value evaluate_scalar();
  void run_scalar();
  Value compare_with_row();
  Value compare_with_each_row();
  Value test_membership();
  bool should_probe();
  bool visit_rows(RowConsumer consume);
  void load_result(std::span<const Value> row);

  const Subquery& subquery_;
  Execution& execution_;
  bool has_run_ = false;
  OwnedValue scalar_;
  // Of a materialized query. IN with one column keeps `values_` instead of `rows_`.
  RowBuffer rows_;
  KeySet keys_;
  std::vector<Value> values_;
  // Of a correlated scalar or EXISTS, by the values that it reads from outside.
  KeyMap<Value> scalars_;
  std::size_t hit_count_ = 0;
  std::size_t miss_count_ = 0;
  bool has_rows_ = false;
  bool has_null_ = false;
  std::string key_;
  std::optional<double> remaining_probe_cost_;
};

}  // namespace tenantdb::sql
