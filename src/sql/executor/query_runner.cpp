#include "sql/executor/query_runner.h"

#include "sql/executor/block_runner.h"
#include "sql/executor/distinct_filter.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

struct WorkingTable {
  const RowBuffer* rows = nullptr;
  std::uint64_t iteration_count = 0;  // Over all runs of the query.
};

// Counts the occurrences of distinct rows.
class RowCounter {
 public:
  RowCounter(const Query& query, Execution& execution)
      : columns_(query.columns), counts_(execution) {}

  std::uint64_t& get_count(std::span<const Value> row) {
    key_.clear();
    append_row_key(key_, row, columns_);
    return counts_.insert(key_).mapped;
  }

 private:
  std::span<const ResultColumn> columns_;
  KeyMap<std::uint64_t> counts_;
  std::string key_;
};

bool run_union_inputs(const SetOperation& operation, Execution& execution, RowConsumer consume) {
  return run_query(*operation.left, execution, consume) &&
         run_query(*operation.right, execution, consume);
}

bool run_union(const SetOperation& operation, Execution& execution, RowConsumer consume) {
  if (!operation.is_distinct) return run_union_inputs(operation, execution, consume);
  DistinctFilter filter(execution);
  std::string key;
  const auto consume_new = [&](std::span<const Value> row) {
    execution.poll();
    const auto append_row = [row](std::vector<Value>& values) {
      values.insert(values.end(), row.begin(), row.end());
    };
    key.clear();
    append_row_key(key, row, operation.columns);
    return !filter.add_row(key, append_row) || consume(row);
  };
  return run_union_inputs(operation, execution, consume_new) && filter.emit_deferred_rows(consume);
}

bool run_intersect_or_except(const SetOperation& operation, Execution& execution,
                             RowConsumer consume) {
  RowCounter right_rows(operation, execution);
  run_query(*operation.right, execution, [&](std::span<const Value> row) {
    ++right_rows.get_count(row);
    return true;
  });
  const bool is_intersect = operation.type == ast::SetOperation::Type::kIntersect;
  return run_query(*operation.left, execution, [&](std::span<const Value> row) {
    execution.poll();
    std::uint64_t& count = right_rows.get_count(row);
    const bool is_in_right = count != 0;
    if (operation.is_distinct) {
      count = is_intersect ? 0 : 1;  // Either suppresses the row's duplicates.
    } else if (is_in_right) {
      --count;
    }
    return is_in_right != is_intersect || consume(row);
  });
}

bool run_values(const ValuesQuery& values, Execution& execution, RowConsumer consume) {
  for (const ExpressionList& expressions : values.rows) {
    const RowScope scope(execution);
    execution.poll();
    const std::span<Value> row = execution.arena->create_array<Value>(expressions.size());
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = expressions[column]->evaluate(execution);
    }
    if (!consume(row)) return false;
  }
  return true;
}

bool run_recursive(const RecursiveQuery& query, Execution& execution, RowConsumer consume) {
  RowCounter seen(query, execution);
  RowBuffer first_buffer(execution);
  RowBuffer second_buffer(execution);
  RowBuffer* new_rows = &first_buffer;
  RowBuffer* previous_rows = &second_buffer;
  const auto consume_new = [&](std::span<const Value> row) {
    execution.poll();
    if (query.is_distinct && seen.get_count(row)++ != 0) return true;
    new_rows->append(row);
    return consume(row);
  };
  if (!run_query(*query.anchor, execution, consume_new)) return false;
  const std::uint64_t max_iteration_count = execution.session->get_max_recursive_iterations();
  for (std::size_t iteration = 0; new_rows->size() != 0; ++iteration) {
    if (iteration == max_iteration_count) {
      execution.warn(
          ErrorNumber::kRecursionLimitReached,
          fmt::format("Query execution was interrupted. The query exceeded "
                      "max_recursive_iterations = {}. The query result may be incomplete",
                      max_iteration_count));
      break;
    }
    std::swap(new_rows, previous_rows);
    new_rows->clear();
    auto& working_table = execution.get_state<WorkingTable>(query.working_table);
    working_table.rows = previous_rows;
    execution.slots[query.iteration_slot] = Value::from_unsigned(++working_table.iteration_count);
    if (!run_query(*query.step, execution, consume_new)) return false;
  }
  return true;
}

}  // namespace

bool run_query(const Query& query, Execution& execution, RowConsumer consume) {
  check_stack();
  execution.poll();
  switch (query.kind) {
    case Query::Kind::kSetOperation: {
      const auto& operation = static_cast<const SetOperation&>(query);
      return operation.type == ast::SetOperation::Type::kUnion
                 ? run_union(operation, execution, consume)
                 : run_intersect_or_except(operation, execution, consume);
    }
    case Query::Kind::kValues:
      return run_values(static_cast<const ValuesQuery&>(query), execution, consume);
    case Query::Kind::kRecursive:
      return run_recursive(static_cast<const RecursiveQuery&>(query), execution, consume);
    case Query::Kind::kBlock:
      break;
  }
  return run_block(static_cast<const QueryBlock&>(query), execution, consume).is_complete;
}

bool replay_rows(const RowBuffer& rows, Execution& execution, RowConsumer consume) {
  RowScope scope(execution);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    execution.poll();
    if (!consume(rows[index])) return false;
    scope.rewind();
  }
  return true;
}

const RowBuffer& get_working_table(StateId working_table, Execution& execution) {
  const RowBuffer* rows = execution.get_state<WorkingTable>(working_table).rows;
  if (rows == nullptr) throw_not_supported("a use of a recursive table outside its recursion");
  return *rows;
}

}  // namespace tenantdb::sql
