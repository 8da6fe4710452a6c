#include "sql/executor/join_runner.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>

#include "sql/executor/block_runner.h"
#include "sql/executor/buffers.h"
#include "sql/executor/query_runner.h"
#include "sql/executor/sorter.h"
#include "sql/executor/table_reader.h"
#include "sql/executor/virtual_table_filters.h"
#include "sql/planner/contradictions.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

// Bounds the stack that nested loops take, across subqueries.
constexpr std::size_t kMaxLoopDepth = 200;

// The rows of a hash table that have one key, in order of insertion.
struct HashChain {
  struct Link {
    const Value* values;
    Link* next;
  };
  Link* first = nullptr;
  Link* last = nullptr;
};

struct StepState {
  std::optional<TableReader> reader;
  std::unique_ptr<RowBuffer> rows;
  std::unique_ptr<KeyMap<HashChain>> hash_table;
  std::string hash_key;
  std::uint64_t probe_count = 0;
  bool has_run = false;
  bool has_match = false;        // Of an outer join.
  bool rejects_matches = false;  // Of an outer join's end.
};

bool has_from(const Query& query) {
  return query.kind != Query::Kind::kBlock ||
         !static_cast<const QueryBlock&>(query).join.sources.empty();
}

// Whether `step` ends an outer join, and then requires a NOT NULL column of it to be NULL.
bool rejects_matches(std::span<const JoinStep> steps, std::size_t step) {
  const JoinStep& end = steps[step];
  // A nested outer join could supply the NULL.
  if (end.kind != JoinStep::Kind::kEndOuterJoin || end.partner + 2 != step) return false;
  const Source* source = steps[step - 1].source;
  return source != nullptr && source->kind == Source::Kind::kTable &&
         std::ranges::count(end.filters, Volatility::kPerCall, &Expression::volatility) == 0 &&
         std::ranges::any_of(end.filters, [&](const Expression* filter) {
           const std::optional<Slot> slot = filter->kind() == ExpressionKind::kIsNull
                                                ? get_slot(*filter->arguments().front())
                                                : std::nullopt;
           return slot && *slot - source->first_slot < source->column_count &&
                  !source->definition->columns[*slot - source->first_slot].type.is_nullable;
         });
}

// Runs the steps of a join order as nested loops. It lives as long as the execution, so that a
// subquery keeps its cursors and hash tables from one run to the next.
class JoinRunner {
 public:
  JoinRunner(const Join& join, Execution& execution)
      : join_(join),
        execution_(execution),
        steps_(execution.get_order(join).steps),
        states_(execution.statement_arena->create_array<StepState*>(steps_.size())) {
    for (std::size_t step = 1; step < steps_.size(); ++step) {
      states_[step] = execution.statement_arena->create<StepState>();
    }
    if (steps_.size() > 2 && !execution.has_locking_reads()) find_early_exits();
  }

  bool run(Continuation consume) {
    if ((execution_.get_loop_depth() += steps_.size()) > kMaxLoopDepth) {
      throw_error(ErrorNumber::kNestingTooDeep, "Joins and subqueries nest more than {} loops",
                  kMaxLoopDepth);
    }
    const absl::Cleanup leave = [this] { execution_.get_loop_depth() -= steps_.size(); };
    for (std::size_t step = 1; join_.is_correlated && step < steps_.size(); ++step) {
      if (steps_[step].source != nullptr && steps_[step].source->is_correlated()) {
        states_[step]->rows.reset();
        states_[step]->hash_table.reset();
        states_[step]->has_run = false;
      }
    }
    materialize_volatile_sources();
    if (join_.may_have_contradiction && has_contradiction(join_, execution_)) return true;
    consume_ = &consume;
    return finish_step(0);
  }

 private:
  void find_early_exits() {
    for (std::size_t step = 1; step < steps_.size(); ++step) {
      states_[step]->rejects_matches = rejects_matches(steps_, step);
    }
    const auto is_distinct = [&](const JoinStep& step) {
      return step.source != nullptr &&
             (make_source_set(step.source - join_.sources.data()) & join_.distinct_sources) != 0;
    };
    std::size_t step = steps_.size() - 1;
    while (step > 0 && !is_distinct(steps_[step])) --step;
    if (join_.distinct_sources != ~SourceSet{0} && step + 1 < steps_.size()) {
      last_distinct_step_ = step;
    }
  }

  // A derived table may assign user variables. The query around it reads their final values, and
  // the other derived tables read those of one without FROM, such as (SELECT @rank := 0).
  void materialize_volatile_sources() {
    for (const bool needs_from : {false, true}) {
      for (const Source& source : join_.sources) {
        if (!source.is_volatile || has_from(*source.query) != needs_from) continue;
        const auto step = std::ranges::find(steps_, &source, &JoinStep::source);
        StepState& state = *states_[step - steps_.begin()];
        if (!std::exchange(state.has_run, true)) state.rows = materialize(source);
      }
    }
  }

  // Continues with the row that `step` has produced. Like run_step, returns false to end the join.
  bool finish_step(std::size_t step) {
    if (!execution_.are_all_true(steps_[step].filters)) return true;
    if (!execution_.are_all_true(steps_[step].constant_filters)) return false;
    return run_later_steps(step);
  }

  bool run_later_steps(std::size_t step) {
    if (step + 1 == steps_.size()) {
      if (!(*consume_)()) return false;
      resume_step_ = last_distinct_step_;
      return !resume_step_;
    }
    if (run_step(step + 1)) return true;
    if (!resume_step_ || *resume_step_ < step) return false;
    resume_step_.reset();
    return true;
  }

  bool run_step(std::size_t step) {
    const JoinStep& definition = steps_[step];
    if (definition.kind == JoinStep::Kind::kBeginOuterJoin) return run_outer_join(step);
    if (definition.kind == JoinStep::Kind::kEndOuterJoin) {
      states_[definition.partner]->has_match = true;
      if (states_[step]->rejects_matches) {
        resume_step_ = definition.partner - 1;
        return false;
      }
      return finish_step(step);
    }
    if (!definition.hash_keys.empty()) return probe_hash_table(step);
    if (definition.sorts_rows) return read_sorted_source(step);
    return read_source(step, [&] { return finish_step(step); });
  }

  // The number of a step's first rows that suffice for the consumer.
  std::uint64_t count_needed_rows(std::size_t step) {
    if (!join_.is_row_limit_exact) return kNoRowLimit;
    // Only unfiltered outer joins yield a row for each of them.
    for (++step; step < steps_.size(); step = steps_[step].partner + 1) {
      if (steps_[step].kind != JoinStep::Kind::kBeginOuterJoin ||
          !steps_[steps_[step].partner].filters.empty()) {
        return kNoRowLimit;
      }
    }
    std::uint64_t row_count = 0;
    for (const ExpressionPtr& count : join_.row_limit)
      row_count += std::min(evaluate_row_count(*count, execution_), kNoRowLimit - row_count);
    return row_count;
  }

  bool read_sorted_source(std::size_t step) {
    Sorter sorter(execution_, join_.source_order, steps_[step].source->used_slots,
                  count_needed_rows(step));
    read_source(step, [&] {
      if (execution_.are_all_true(steps_[step].filters)) sorter.add_row();
      return true;
    });
    return sorter.emit_rows([&] { return run_later_steps(step); });
  }

  bool run_outer_join(std::size_t step) {
    states_[step]->has_match = false;
    if (!finish_step(step)) return false;
    if (states_[step]->has_match) return true;
    for (SourceSet rest = steps_[step].nest_sources; rest != 0; rest &= rest - 1) {
      clear_slots(execution_, join_.sources[std::countr_zero(rest)].used_slots);
    }
    return finish_step(steps_[step].partner);
  }

  bool read_source(std::size_t step, Continuation consume) {
    const Source& source = *steps_[step].source;
    StepState& state = *states_[step];
    if (source.kind == Source::Kind::kTable) {
      if (!state.reader) state.reader.emplace(steps_[step], execution_);
      return state.reader->read_rows(consume);
    }
    const auto consume_row = [&](std::span<const Value> row) {
      std::copy_n(row.begin(), source.column_count, &execution_.slots[source.first_slot]);
      return consume();
    };
    if (source.kind == Source::Kind::kWorkingTable) {
      return replay_rows(get_working_table(source.working_table, execution_), execution_,
                         consume_row);
    }
    // A derived table that may be read only once needs no copy.
    const bool is_read_once = step == 1 || !steps_[step].hash_keys.empty();
    if (source.query && is_read_once && !std::exchange(state.has_run, true)) {
      return run_query(*source.query, execution_, consume_row);
    }
    if (!state.rows) state.rows = materialize(source);
    return replay_rows(*state.rows, execution_, consume_row);
  }

  std::unique_ptr<RowBuffer> materialize(const Source& source) {
    auto rows = std::make_unique<RowBuffer>(execution_);
    const auto append = [&](std::span<const Value> row) {
      rows->append(row);
      return true;
    };
    if (source.query) {
      run_query(*source.query, execution_, append);
    } else {
      execution_.get_host().scan_virtual_table(
          execution_.get_table(source.table),
          list_virtual_table_filters(*std::ranges::find(steps_, &source, &JoinStep::source),
                                     execution_),
          append);
    }
    return rows;
  }

  // Returns false if a value is NULL, which equals nothing.
  bool make_hash_key(std::size_t step, ExpressionPtr HashKey::*side) {
    std::string& key = states_[step]->hash_key;
    key.clear();
    return std::ranges::all_of(steps_[step].hash_keys, [&](const HashKey* hash_key) {
      const Expression& expression = *(hash_key->*side);
      const Value value = expression.evaluate(execution_);
      append_key(key, value, expression.type());
      return !value.is_null();
    });
  }

  void build_hash_table(std::size_t step) {
    StepState& state = *states_[step];
    state.hash_table = std::make_unique<KeyMap<HashChain>>(execution_);
    OperatorMemory& memory = state.hash_table->memory();
    read_source(step, [&] {
      if (!execution_.are_all_true(steps_[step].build_filters) ||
          !make_hash_key(step, &HashKey::build))
        return true;
      auto* link = memory.arena().create<HashChain::Link>(
          HashChain::Link{memory.save_slots(steps_[step].source->used_slots), nullptr});
      HashChain& chain = state.hash_table->insert(state.hash_key).mapped;
      (chain.last == nullptr ? chain.first : chain.last->next) = link;
      chain.last = link;
      return true;
    });
  }

  bool run_probe_query(std::size_t step) {
    const Source& source = *steps_[step].source;
    return run_query(*source.probe_query, execution_, [&](std::span<const Value> row) {
      std::copy_n(row.begin(), source.column_count, &execution_.slots[source.first_slot]);
      return !execution_.are_all_true(steps_[step].build_filters) || finish_step(step);
    });
  }

  bool probe_hash_table(std::size_t step) {
    StepState& state = *states_[step];
    if (state.probe_count++ < steps_[step].max_probe_count) return run_probe_query(step);
    if (!state.hash_table) execution_.read_for_reuse([&] { build_hash_table(step); });
    if (!make_hash_key(step, &HashKey::probe)) return true;
    const HashChain* chain = state.hash_table->find(state.hash_key);
    RowScope scope(execution_);
    for (const auto* link = chain ? chain->first : nullptr; link != nullptr; link = link->next) {
      execution_.poll();
      restore_slots(execution_, steps_[step].source->used_slots, link->values);
      if (!finish_step(step)) return false;
      scope.rewind();
    }
    return true;
  }

  const Join& join_;
  Execution& execution_;
  const std::vector<JoinStep>& steps_;
  const std::span<StepState*> states_;
  const Continuation* consume_ = nullptr;
  std::optional<std::size_t> last_distinct_step_;  // Later steps need only one row for each of its.
  // While set, returning false only ends the loops after this step.
  std::optional<std::size_t> resume_step_;
};

}  // namespace

bool run_join(const Join& join, Execution& execution, Continuation consume) {
  return execution.get_state<JoinRunner>(join.state, join, execution).run(consume);
}

}  // namespace tenantdb::sql
