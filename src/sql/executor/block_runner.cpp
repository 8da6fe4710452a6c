#include "sql/executor/block_runner.h"

#include <optional>

#include "sql/executor/distinct_filter.h"
#include "sql/executor/grouping.h"
#include "sql/executor/join_runner.h"
#include "sql/executor/sorter.h"
#include "sql/executor/windows.h"

namespace tenantdb::sql {
namespace {

using OrderUse = QueryBlock::OrderUse;

// Passes rows from the join through grouping, HAVING, windows, DISTINCT, ORDER BY and LIMIT. Each
// accept method takes the row that is in the slots, and returns false if no more are needed.
class BlockRunner {
 public:
  BlockRunner(const QueryBlock& block, Execution& execution, RowConsumer consume,
              std::uint64_t limit, bool evaluates_outputs = true)
      : block_(block),
        execution_(execution),
        consume_(consume),
        outputs_(
            execution.arena->create_array<Value>(evaluates_outputs ? block.outputs.size() : 0)),
        offset_(block.offset ? evaluate_row_count(*block.offset, execution) : 0) {
    end_ = limit == 0 ? 0 : offset_ + std::min(limit, kNoRowLimit - offset_);
  }

  BlockResult run() {
    if (end_ == 0 && !block_.calculates_found_rows) return {};
    const ExpressionPtr& having = block_.having;
    if (having && having->is_statement_constant() && !having->is_true(execution_)) return {};
    const JoinOrder& order = execution_.get_order(block_.join);
    if (block_.is_distinct) distinct_filter_ = std::make_unique<DistinctFilter>(execution_);
    if (needs_sort(block_, order)) {
      sorter_.emplace(execution_, block_.order_by, block_.sort_slots, end_);
    }
    if (block_.windows.empty()) {
      produce_rows(order, [this] { return accept_windowed_row(); });
    } else {
      run_windows(
          block_, execution_, [&](Continuation consume) { produce_rows(order, consume); },
          [this] { return accept_windowed_row(); });
    }
    if (distinct_filter_) {
      distinct_filter_->emit_deferred_rows([this](std::span<const Value> row) {
        restore_slots(execution_, block_.distinct_input_slots, row.data());
        return accept_distinct_row();
      });
    }
    if (sorter_) sorter_->emit_rows([this] { return accept_ordered_row(); });
    return {is_complete_, block_.calculates_found_rows ? found_count_ : ordered_count_};
  }

 private:
  // Yields the rows that pass HAVING.
  void produce_rows(const JoinOrder& order, Continuation consume) {
    const auto accept_group = [&] {
      execution_.compute_slots(block_.computed_before_having);
      return (block_.having && !block_.having->is_true(execution_)) || consume();
    };
    if (block_.is_grouped) {
      run_grouping(block_, order, execution_, accept_group);
      return;
    }
    run_join(block_.join, execution_, [&] {
      execution_.compute_slots(block_.computed_before_grouping);
      return accept_group();
    });
  }

  bool accept_windowed_row() {
    execution_.compute_slots(block_.computed_before_distinct);
    return (distinct_filter_ && !is_new_row()) || accept_distinct_row();
  }

  bool is_new_row() {
    distinct_key_.clear();
    append_keys(distinct_key_, block_.distinct_keys, execution_);
    return distinct_filter_->add_row(distinct_key_, [this](std::vector<Value>& row) {
      append_slots(row, execution_, block_.distinct_input_slots);
    });
  }

  bool accept_distinct_row() {
    ++found_count_;
    if (sorter_) {
      sorter_->add_row();
      return true;
    }
    return accept_ordered_row() || (block_.calculates_found_rows && is_complete_);
  }

  bool accept_ordered_row() {
    if (ordered_count_ >= end_) return false;
    if (ordered_count_++ < offset_) return true;
    for (std::size_t column = 0; column < outputs_.size(); ++column) {
      outputs_[column] = block_.outputs[column]->evaluate(execution_);
    }
    is_complete_ = consume_(outputs_);
    return is_complete_ && ordered_count_ < end_;
  }

  const QueryBlock& block_;
  Execution& execution_;
  const RowConsumer consume_;
  const std::span<Value> outputs_;
  const std::uint64_t offset_;
  std::uint64_t end_ = 0;  // The offset plus the limit.
  std::unique_ptr<DistinctFilter> distinct_filter_;
  std::string distinct_key_;
  std::optional<Sorter> sorter_;
  std::uint64_t found_count_ = 0;
  std::uint64_t ordered_count_ = 0;
  bool is_complete_ = true;
};

}  // namespace

bool needs_sort(const QueryBlock& block, const JoinOrder& order) {
  if (block.order_by.empty() || block.order_use == OrderUse::kGroupingAndSort) return false;
  if (block.is_grouped && block.order_use != OrderUse::kSortBeforeGrouping)
    return !block.group_by.empty();
  return block.join.desired_order.empty() || !order.has_desired_order;
}

bool has_ordered_groups(const QueryBlock& block, const JoinOrder& order) {
  return order.has_desired_order &&
         (block.order_use == OrderUse::kGrouping || block.order_use == OrderUse::kGroupingAndSort);
}

BlockResult run_block(const QueryBlock& block, Execution& execution, RowConsumer consume,
                      std::uint64_t default_limit, bool evaluates_outputs) {
  const RowScope scope(execution);
  const std::uint64_t limit =
      block.limit ? evaluate_row_count(*block.limit, execution) : default_limit;
  return BlockRunner(block, execution, consume, limit, evaluates_outputs).run();
}

void run_block_without_limit(const QueryBlock& block, Execution& execution, RowConsumer consume) {
  const RowScope scope(execution);
  BlockRunner(block, execution, consume, kNoRowLimit).run();
}

}  // namespace tenantdb::sql
