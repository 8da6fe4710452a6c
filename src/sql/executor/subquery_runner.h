#pragma once

#include <absl/container/flat_hash_set.h>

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
        masked_keys_(execution),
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
  Value test_partial_membership();
  bool should_probe();
  // If `is_bounded`, it keeps nothing and returns false once the keys fill their memory.
  bool try_materialize(bool is_bounded);
  bool visit_rows(RowConsumer consume);
  void load_result(std::span<const Value> row);

  const Subquery& subquery_;
  Execution& execution_;
  bool has_run_ = false;
  OwnedValue scalar_;
  // Of a materialized query. IN keeps `values_`, and with one column no `rows_`.
  RowBuffer rows_;
  KeySet keys_;
  std::vector<Value> values_;
  // A NULL mask has '1' for each column that is NULL, and otherwise '0'. For each of
  // `operand_masks_`, `masked_keys_` has that mask followed by each row's key under it.
  absl::flat_hash_set<std::string> operand_masks_;
  absl::flat_hash_set<std::string> row_masks_;
  KeySet masked_keys_;
  // Of a correlated scalar or EXISTS, by the values that it reads from outside.
  KeyMap<Value> scalars_;
  std::size_t hit_count_ = 0;
  std::size_t miss_count_ = 0;
  bool has_rows_ = false;
  bool has_null_ = false;
  std::string key_;
  std::optional<double> remaining_probe_cost_;
  std::size_t probe_count_ = 0;
};

}  // namespace tenantdb::sql
