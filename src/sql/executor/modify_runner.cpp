#include <algorithm>
#include <iterator>

#include "sql/executor/block_runner.h"
#include "sql/executor/moved_rows.h"
#include "sql/executor/query_runner.h"
#include "sql/executor/row_editor.h"
#include "sql/executor/write_runner.h"

namespace tenantdb::sql {
namespace {

constexpr RowEditor::Purpose kPurpose = RowEditor::Purpose::kStatement;

class ModifyRunner {
 public:
  ModifyRunner(const ModifyPlan& plan, Execution& execution, RowConsumer consume)
      : plan_(plan), execution_(execution), consume_(consume) {}

  void run(ExecutionResult& result) {
    if (plan_.is_buffered && plan_.has_sequential_assignments && !plan_.is_delete) {
      update_buffered_rows_sequentially();
    } else if (plan_.is_buffered) {
      modify_buffered_rows();
    } else if (may_revisit_rows()) {
      modify_collected_rows();
    } else if (plan_.is_delete && plan_.block->limit && may_cascade_into_target()) {
      delete_rows_up_to_limit();
    } else {
      modify_scanned_rows();
    }
    const bool reports_matches = !plan_.is_delete && execution_.statement().reports_found_rows;
    result.affected_rows = reports_matches ? matched_count_ : changed_count_;
    if (plan_.is_delete) return;
    result.insert_id = execution_.assigned_insert_id.value_or(0);
    fmt::format_to(std::back_inserter(result.info), "Rows matched: {}  Changed: {}  Warnings: {}",
                   matched_count_, changed_count_, execution_.diagnostics->count());
  }

 private:
  // A cursor does not see later writes, but the next range of the same scan does. An update could
  // move a row into that range.
  bool may_revisit_rows() {
    const AccessPath& path = execution_.get_order(plan_.block->join).steps[1].path;
    if (plan_.is_delete || path.method != AccessPath::Method::kRanges) return false;
    const ModifyPlan::Target& entry = plan_.targets.front();
    const TableDefinition& definition = *execution_.get_table(entry.target.table).definition;
    if (!execution_.get_table(entry.target.table).triggers.empty()) return true;
    return std::ranges::any_of(path.index->parts, [&](const KeyPart& part) {
      const ColumnDefinition& column = definition.columns[part.column_index];
      return column.is_generated() || column.updates_to_current_timestamp ||
             std::ranges::count(entry.assignments, part.column_index, &ColumnAssignment::column) !=
                 0;
    });
  }

  bool may_cascade_into_target() const {
    const Table& table = execution_.get_table(plan_.targets.front().target.table);
    return !table.child_tables.empty() &&
           std::ranges::count(table.definition->foreign_keys, ReferentialAction::kCascade,
                              &ForeignKeyDefinition::on_delete) != 0;
  }

  // A row that a cascade has deleted does not count towards LIMIT.
  void delete_rows_up_to_limit() {
    const std::uint64_t limit = evaluate_row_count(*plan_.block->limit, execution_);
    if (limit == 0) return;
    RowEditor editor(plan_.targets.front().target, execution_, kPurpose);
    accept_cascades_for_single_row(editor);
    run_block_without_limit(*plan_.block, execution_, [&](std::span<const Value> found) {
      modify_row_by_key(plan_.targets.front(), editor, found[0].as_string(), {});
      return matched_count_ < limit;
    });
  }

  void accept_cascades_for_single_row(RowEditor& editor) {
    if (execution_.get_order(plan_.block->join).steps[1].path.method ==
        AccessPath::Method::kUniqueLookup)
      editor.accept_cascades();
  }

  void modify_scanned_rows() {
    const ModifyPlan::Target& entry = plan_.targets.front();
    RowEditor editor(entry.target, execution_, kPurpose);
    accept_cascades_for_single_row(editor);
    // A cascade may have changed a row since the scan or the sort has read it.
    const bool may_be_stale = !editor.writer().table().child_tables.empty();
    const std::span<Value> old_values = execution_.arena->create_array<Value>(editor.row().size());
    run_block(*plan_.block, execution_, [&](std::span<const Value> found) {
      const StoredRow row{found[0].as_string(), found[1].as_string(), old_values};
      if (may_be_stale) return modify_row_by_key(entry, editor, row.key, {});
      entry.target.decoder.decode(row.bytes, old_values.data(), *execution_.arena);
      modify_row(entry, editor, row, {});
      return true;
    });
  }

  void modify_collected_rows() {
    RowBuffer row_keys(execution_);
    run_block(*plan_.block, execution_, [&](std::span<const Value> found) {
      row_keys.append(found.first(1));
      return true;
    });
    RowEditor editor(plan_.targets.front().target, execution_, kPurpose);
    replay_rows(row_keys, execution_, [&](std::span<const Value> found) {
      return modify_row_by_key(plan_.targets.front(), editor, found[0].as_string(), {});
    });
  }

  // MariaDB changes a row that constants identify as soon as the join yields it, so that later
  // assignments read its new values. Returns that row's target if an assignment depends on this.
  const ModifyPlan::Target* find_immediate_target() {
    const JoinStep& step = execution_.get_order(plan_.block->join).steps[1];
    if (plan_.is_delete || step.source == nullptr ||
        step.path.method != AccessPath::Method::kUniqueLookup)
      return nullptr;
    const std::vector<TableReference>& tables = execution_.plan().tables;
    const auto immediate =
        std::ranges::find(plan_.targets, step.source->first_slot,
                          [](const ModifyPlan::Target& entry) { return entry.target.first_slot; });
    if (immediate == plan_.targets.end() ||
        std::ranges::count(tables, tables[step.source->table].name, &TableReference::name) > 1)
      return nullptr;

    SlotList assigned_slots;
    bool reads_assigned_slot = false;

    const auto inspect = [&](const ColumnAssignment& assignment) {
      if (!assignment.value) return;
      visit_slots(*assignment.value, [&](Slot slot) {
        reads_assigned_slot |= std::ranges::count(assigned_slots, slot) != 0;
      });
    };
    for (const ColumnAssignment& assignment : immediate->assignments) {
      inspect(assignment);
      assigned_slots.push_back(immediate->target.first_slot + assignment.column);
    }
    for (const ModifyPlan::Target& entry : plan_.targets) {
      if (entry.target.first_slot > immediate->target.first_slot)
        std::ranges::for_each(entry.assignments, inspect);
    }
    return reads_assigned_slot ? &*immediate : nullptr;
  }

  // Returns the row's key and the values of the assignments of `entry`, from the current slots.
  std::span<const Value> evaluate_assignments(const ModifyPlan::Target& entry, Value row_key) {
    const std::span<Value> row =
        execution_.arena->create_array<Value>(1 + entry.assignments.size());
    row[0] = row_key;
    std::ranges::transform(
        entry.assignments, row.begin() + 1, [&](const ColumnAssignment& assignment) {
          return assignment.value ? assignment.value->evaluate(execution_) : Value();
        });
    return row;
  }

  // Computes the new rows of the only target before the first one is written.
  void update_buffered_rows_sequentially() {
    const ModifyPlan::Target& entry = plan_.targets.front();
    RowEditor editor(entry.target, execution_, kPurpose);
    const std::span<Value> slots(editor.row().data(), editor.row().size() + 1);  // With the key.
    RowBuffer new_rows(execution_);
    run_block(*plan_.block, execution_, [&](std::span<const Value> found) {
      const auto stored = editor.read_row(found[0].as_string());
      if (!stored) return true;
      editor.begin_row();
      editor.load_row(stored->values);
      editor.apply_assignments(entry.assignments);
      new_rows.append(slots);
      return true;
    });
    replay_rows(new_rows, execution_, [&](std::span<const Value> row) {
      const auto stored = editor.read_row(row.back().as_string());
      if (!stored) return true;
      editor.begin_row(++matched_count_);
      editor.load_row(stored->values);
      for (const ColumnAssignment& assignment : entry.assignments)
        slots[assignment.column] = row[assignment.column];
      if (editor.update_row(*stored, entry.assignments) == RowEditor::UpdateOutcome::kChanged)
        ++changed_count_;
      return true;
    });
  }

  // A row that the join yields several times changes once, with the first values. The targets
  // change in the order of the join.
  void modify_buffered_rows() {
    struct PendingRows {
      explicit PendingRows(Execution& execution) : row_keys(execution), rows(execution) {}
      KeySet row_keys;
      RowBuffer rows;
    };
    std::deque<PendingRows> pending;
    while (pending.size() < plan_.targets.size()) pending.emplace_back(execution_);
    const ModifyPlan::Target* const immediate = find_immediate_target();
    MovedRows moved_rows;
    for (const ModifyPlan::Target& entry : plan_.targets) {
      moved_rows.track_table(execution_.get_table(entry.target.table), execution_);
    }
    const Cascade cause{.moved_rows = plan_.targets.size() > 1 ? &moved_rows : nullptr};
    std::optional<RowEditor> immediate_editor;
    if (immediate != nullptr) {
      immediate_editor.emplace(immediate->target, execution_, kPurpose, cause);
    }
    run_block(*plan_.block, execution_, [&](std::span<const Value> found) {
      std::vector<Value> joined_values;  // The join continues with the row as it has read it.
      if (immediate != nullptr) {
        const std::span<Value> slots = immediate_editor->row();
        joined_values.assign(slots.data(), slots.data() + slots.size() + 1);
        const auto stored = immediate_editor->read_row(joined_values.back().as_string());
        if (stored) std::ranges::copy(stored->values, slots.begin());
        if (stored && matched_count_ == 0) modify_row(*immediate, *immediate_editor, *stored, {});
      }
      for (std::size_t target = 0; target < pending.size(); ++target) {
        const ModifyPlan::Target& entry = plan_.targets[target];
        const Value row_key = found[target];
        if (&entry == immediate || row_key.is_null() ||
            !pending[target].row_keys.insert(row_key.as_string()).is_new)
          continue;
        // A target that is listed before the immediate one reads that row's old values.
        const bool reads_old_row =
            immediate != nullptr && entry.target.first_slot < immediate->target.first_slot;
        if (reads_old_row) std::ranges::swap_ranges(immediate_editor->row(), joined_values);
        pending[target].rows.append(evaluate_assignments(entry, row_key));
        if (reads_old_row) std::ranges::swap_ranges(immediate_editor->row(), joined_values);
      }
      if (immediate != nullptr) std::ranges::copy(joined_values, immediate_editor->row().data());
      return true;
    });
    for (const JoinStep& step : execution_.get_order(plan_.block->join).steps) {
      const auto entry =
          std::ranges::find_if(plan_.targets, [&](const ModifyPlan::Target& candidate) {
            return step.source != nullptr && candidate.target.first_slot == step.source->first_slot;
          });
      if (entry == plan_.targets.end()) continue;
      RowEditor editor(entry->target, execution_, kPurpose, cause);
      replay_rows(pending[entry - plan_.targets.begin()].rows, execution_,
                  [&](std::span<const Value> row) {
                    const std::string_view row_key =
                        moved_rows.get_current_key(editor.writer().table(), row[0].as_string());
                    return modify_row_by_key(*entry, editor, row_key, row.subspan(1));
                  });
    }
  }

  bool modify_row_by_key(const ModifyPlan::Target& entry, RowEditor& editor,
                         std::string_view row_key, std::span<const Value> new_values) {
    if (const auto row = editor.read_row(row_key)) modify_row(entry, editor, *row, new_values);
    return true;
  }

  // `new_values` holds the values of the assignments, or is empty if they are yet to be evaluated.
  void modify_row(const ModifyPlan::Target& entry, RowEditor& editor, const StoredRow& row,
                  std::span<const Value> new_values) {
    ++matched_count_;
    editor.begin_row();
    editor.load_row(row.values);
    execution_.slots[entry.target.first_slot + row.values.size()] = Value::from_string(row.key);
    if (plan_.is_delete) {
      if (!editor.delete_row(row)) return;
      ++changed_count_;
      emit_returning(plan_.returning, execution_, consume_);
      return;
    }
    if (new_values.empty()) editor.apply_assignments(entry.assignments);
    for (std::size_t index = 0; !new_values.empty() && index < entry.assignments.size(); ++index) {
      const ColumnAssignment& assignment = entry.assignments[index];
      if (!assignment.value) {
        editor.assign(assignment);
      } else {
        editor.assign_value(assignment.column, new_values[index], assignment.value->type());
      }
    }
    if (editor.update_row(row, entry.assignments) == RowEditor::UpdateOutcome::kChanged)
      ++changed_count_;
  }

  const ModifyPlan& plan_;
  Execution& execution_;
  const RowConsumer consume_;
  std::uint64_t matched_count_ = 0;
  std::uint64_t changed_count_ = 0;
};

}  // namespace

void run_modify(const ModifyPlan& plan, Execution& execution, RowConsumer consume,
                ExecutionResult& result) {
  execution.are_warnings_errors =
      !plan.is_delete && execution.sql_mode.is_strict() && !execution.plan().is_ignore;
  ModifyRunner(plan, execution, consume).run(result);
}

}  // namespace tenantdb::sql
