#include "sql/executor/grouping.h"
#include "base/coding.h"
#include "sql/scoped_value.h"

#include <algorithm>

#include "sql/executor/block_runner.h"
#include "sql/executor/buffers.h"
#include "sql/executor/join_runner.h"
#include "sql/executor/open_tables.h"
#include "sql/executor/spilled_rows.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// In the key of a rollup, each value follows kValueMarker. A total ends in kTotalMarker instead,
// and so sorts after the groups that it sums up.
constexpr char kValueMarker = 0;
constexpr char kTotalMarker = 1;

struct Group {
  std::string_view key;
  const Value* first_row = nullptr;
  Accumulator** accumulators = nullptr;
  const Value* rollup_values = nullptr;
};

class DistinctValueStore final : public SpilledSets {
 public:
  explicit DistinctValueStore(Execution& execution) : execution_(execution) {}

  bool exceeds_memory(std::size_t byte_count) const override {
    return byte_count > execution_.get_memory_limit() / 4;
  }

  void add_to_set(std::uint64_t& set_id, std::string_view key, Value value) override {
    if (!rows_) rows_.emplace(execution_, 2);
    ++row_count_;
    if (set_id == 0) set_id = row_count_;
    rows_->add_row(make_prefix(set_id).append(key), row_count_,
                   std::array{Value::from_string(key), value});
  }

  void visit_set(std::uint64_t set_id, absl::FunctionRef<void(Value)> visit) override {
    std::string previous_key;
    const auto visit_row = [&](std::span<const Value> row) {
      if (row[0].as_string() != previous_key) {
        previous_key = row[0].as_string();
        visit(row[1]);
      }
      return true;
    };
    rows_->emit_rows(visit_row, make_prefix(set_id));
  }

 private:
  static std::string make_prefix(std::uint64_t set_id) {
    std::string prefix;
    append_big_endian(prefix, set_id);
    return prefix;
  }

  Execution& execution_;
  std::optional<SpilledRows> rows_;
  std::uint64_t row_count_ = 0;
};

class Grouping {
 public:
  Grouping(const QueryBlock& block, Execution& execution, Continuation consume)
      : block_(block), execution_(execution), consume_(consume) {}

  void run_single_group() {
    if (const std::optional<std::uint64_t> row_count = find_table_row_count()) {
      for (const AggregateSlot& entry : block_.aggregates)
        execution_.slots[entry.slot] = Value::from_integer(static_cast<std::int64_t>(*row_count));
      consume_();
      return;
    }
    OperatorMemory memory(execution_);
    std::optional<Group> group;
    const auto add_row = [&] {
      if (!group) group = create_group(memory);
      accumulate(*group);
      memory.update_charge(0);
      return true;
    };
    if (has_ordered_extrema(block_, execution_)) {
      for (const Join& join : block_.extremum_joins) {
        run_join(join, execution_, [&] {
          execution_.compute_slots(block_.computed_before_grouping);
          return add_row() && join.desired_order.front().expression->evaluate(execution_).is_null();
        });
      }
    } else {
      read_rows(add_row);
    }
    if (!group) {
      clear_slots(execution_, block_.group_slots);
      group = create_group(memory);
    }
    emit(*group);
  }

  // Holds one group at a time.
  void run_ordered_groups() {
    OperatorMemory memory(execution_);
    std::optional<Group> group;
    std::vector<Value> next_row(block_.group_slots.size());
    const bool is_complete = read_rows([&] {
      make_key();
      if (group && group->key != key_) {
        std::ranges::transform(block_.group_slots, next_row.begin(),
                               [&](Slot slot) { return execution_.slots[slot]; });
        if (!emit(*group)) return false;
        restore_slots(execution_, block_.group_slots, next_row.data());
        group.reset();
        memory.arena().reset();
      }
      if (!group) {
        group = create_group(memory);
        group->key = memory.arena().copy(key_);
      }
      accumulate(*group);
      memory.update_charge(0);
      return true;
    });
    if (is_complete && group) emit(*group);
  }

  // Yields each group's first row at once.
  void run_first_rows() {
    KeySet seen(execution_);
    const bool has_duplicates = block_.join.sources.size() > 1;
    read_rows([&] {
      if (!has_duplicates) return consume_();
      make_key();
      return !seen.insert(key_).is_new || consume_();
    });
  }

  // Once the table is full, the rows of further groups are sorted on disk.
  void run_hashed_groups(bool sorts_groups) {
    KeyMap<Group*> table(execution_);
    std::vector<Group*> groups;
    const auto add_to_group = [&](std::span<const Value> rollup_values) {
      if (table.memory().is_full() && table.find(key_) == nullptr) return spill_row(rollup_values);
      const auto entry = table.insert(key_);
      if (entry.is_new) {
        OperatorMemory& memory = table.memory();
        entry.mapped = groups.emplace_back(memory.arena().create<Group>(create_group(memory)));
        entry.mapped->key = entry.key;
        entry.mapped->rollup_values = memory.copy_row(rollup_values);
      }
      accumulate(*entry.mapped);
    };
    read_rows([&] {
      if (block_.rollup_slots.empty()) {
        make_key();
        add_to_group({});
      } else {
        visit_rollup_levels(add_to_group);
      }
      return true;
    });
    if (sorts_groups) {
      std::ranges::sort(groups, [&](const Group* left, const Group* right) {
        execution_.poll();
        return left->key < right->key;
      });
    }
    std::span<Group* const> remaining = groups;
    // Emits the table's groups that precede `key`, or all of them.
    const auto emit_table_groups = [&](std::optional<std::string_view> key) {
      for (; !remaining.empty() && (!key || remaining.front()->key < *key);
           remaining = remaining.subspan(1)) {
        if (!emit(*remaining.front())) return false;
      }
      return true;
    };
    const auto emit_spilled_group = [&](const Group& group) {
      return emit_table_groups(group.key) && emit(group);
    };
    if (!spilled_rows_ || visit_spilled_groups(emit_spilled_group)) emit_table_groups(std::nullopt);
  }

 private:
  std::optional<std::uint64_t> find_table_row_count() {
    if (!block_.counts_table_rows) return std::nullopt;
    const Source& source = block_.join.sources.front();
    const Table& table = execution_.get_table(source.table);
    if (table.is_temporary() || execution_.locks_rows(source) ||
        uses_statement_snapshot(table, execution_.statement()))
      return std::nullopt;
    txn::Transaction& transaction = execution_.get_transaction(table);
    open_snapshot(table, table.get_row_space(), transaction, execution_.resolver());
    return get_or_throw(transaction.find_snapshot_key_count(table.get_row_space()));
  }

  // A spilled row holds its group's key, the input slots and the rollup values.
  void spill_row(std::span<const Value> rollup_values) {
    spilled_row_.assign({Value::from_string(key_)});
    append_slots(spilled_row_, execution_, block_.grouping_input_slots);
    spilled_row_.insert(spilled_row_.end(), rollup_values.begin(), rollup_values.end());
    if (!spilled_rows_) spilled_rows_.emplace(execution_, spilled_row_.size());
    spilled_rows_->add_row(key_, spilled_row_count_++, spilled_row_);
  }

  // Holds one group at a time. Returns false if `visit` does.
  bool visit_spilled_groups(absl::FunctionRef<bool(const Group&)> visit) {
    OperatorMemory memory(execution_);
    std::optional<Group> group;
    const bool is_complete = spilled_rows_->emit_rows([&](std::span<const Value> row) {
      if (group && group->key != row[0].as_string()) {
        if (!visit(*group)) return false;
        group.reset();
        memory.arena().reset();
      }
      restore_slots(execution_, block_.grouping_input_slots, row.data() + 1);
      if (!group) {
        group = create_group(memory);
        group->key = memory.arena().copy(row[0].as_string());
        group->rollup_values = memory.copy_row(row.subspan(1 + block_.grouping_input_slots.size()));
      }
      accumulate(*group);
      memory.update_charge(0);
      return true;
    });
    return is_complete && visit(*group);
  }

  bool read_rows(Continuation consume) {
    return run_join(block_.join, execution_, [&] {
      execution_.compute_slots(block_.computed_before_grouping);
      return consume();
    });
  }

  void make_key() {
    key_.clear();
    append_sort_keys(key_, block_.group_by, execution_);
  }

  // Calls `visit` with the key of each group that the row belongs to, from the grand total down.
  void visit_rollup_levels(absl::FunctionRef<void(std::span<const Value>)> visit) {
    const std::span<Value> values = execution_.arena->create_array<Value>(block_.group_by.size());
    key_.clear();
    for (std::size_t level = 0; level < values.size(); ++level) {
      key_.push_back(kTotalMarker);
      visit(values);
      key_.back() = kValueMarker;
      const SortKey& key = block_.group_by[level];
      values[level] = key.expression->evaluate(execution_);
      append_key_part(key_, values[level], key.expression->type(),
                      {.is_descending = key.is_descending});
    }
    visit(values);
  }

  Group create_group(OperatorMemory& memory) {
    const auto accumulators = memory.arena().create_array<Accumulator*>(block_.aggregates.size());
    for (std::size_t index = 0; index < accumulators.size(); ++index) {
      accumulators[index] = block_.aggregates[index].aggregate->create_accumulator(memory.arena());
    }
    return {.first_row = memory.save_slots(block_.group_slots),
            .accumulators = accumulators.data()};
  }

  void accumulate(const Group& group) {
    for (std::size_t index = 0; index < block_.aggregates.size(); ++index) {
      group.accumulators[index]->add_row(execution_);
    }
  }

  bool emit(const Group& group) {
    const RowScope scope(execution_);
    execution_.poll();
    restore_slots(execution_, block_.group_slots, group.first_row);
    restore_slots(execution_, block_.rollup_slots, group.rollup_values);
    for (std::size_t index = 0; index < block_.aggregates.size(); ++index) {
      execution_.slots[block_.aggregates[index].slot] =
          group.accumulators[index]->get_result(execution_);
    }
    return consume_();
  }

  const QueryBlock& block_;
  Execution& execution_;
  const Continuation consume_;
  std::string key_;
  std::optional<SpilledRows> spilled_rows_;
  std::vector<Value> spilled_row_;
  std::uint64_t spilled_row_count_ = 0;
};

}  // namespace

bool has_ordered_extrema(const QueryBlock& block, Execution& execution) {
  return !block.extremum_joins.empty() &&
         std::ranges::all_of(block.extremum_joins, [&](const Join& join) {
           return execution.get_order(join).has_desired_order;
         });
}

void run_grouping(const QueryBlock& block, const JoinOrder& order, Execution& execution,
                  Continuation consume) {
  DistinctValueStore store(execution);
  // Nested groupings share the outermost one's store, which outlives them.
  const ScopedValue<SpilledSets*> outermost_store(
      execution.spilled_sets, execution.spilled_sets != nullptr ? execution.spilled_sets : &store);
  Grouping grouping(block, execution, consume);
  if (block.group_by.empty()) {
    grouping.run_single_group();
  } else if (block.order_use == QueryBlock::OrderUse::kSortBeforeGrouping) {
    grouping.run_first_rows();
  } else if (has_ordered_groups(block, order)) {
    grouping.run_ordered_groups();
  } else {
    grouping.run_hashed_groups(!needs_sort(block, order));
  }
}

}  // namespace tenantdb::sql
