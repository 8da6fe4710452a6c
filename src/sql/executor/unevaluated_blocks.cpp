#include "sql/executor/unevaluated_blocks.h"

#include <algorithm>

#include "sql/planner/access_paths.h"
#include "sql/planner/contradictions.h"
#include "sql/scoped_value.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

bool is_known_empty(const QueryBlock& block, Execution& execution) {
  const auto is_false = [&](const ExpressionPtr& condition) {
    return condition && condition->is_statement_constant() && !condition->is_true(execution);
  };
  return (block.limit && evaluate_row_count(*block.limit, execution) == 0) ||
         is_false(block.having) ||
         std::ranges::any_of(block.join.nest.conditions, is_false, &JoinCondition::expression) ||
         (block.join.may_have_contradiction && has_contradiction(block.join, execution));
}

// Whether the block's own reads have already decided, as they do in MariaDB.
bool has_searched_tables(const QueryBlock& block, const Execution& execution) {
  const Join& join = block.join;
  return execution.has_state(join.state) && join.nest.outer_joins.empty() &&
         std::ranges::all_of(join.sources, [](const Source& source) {
           return source.kind == Source::Kind::kTable &&
                  std::ranges::count(source.predicate.children, Predicate::Kind::kInSubquery,
                                     &Predicate::kind) == 0;
         });
}

// A program's expression has no query block in MariaDB, which therefore optimizes each of its
// subqueries only when it is first evaluated.
bool is_optimized(const QueryBlock& block, const SelectPlan& select, const Execution& execution) {
  return !select.is_expression_list ||
         (block.subquery_state && execution.has_state(*block.subquery_state));
}

// Returns a table whose plain read in `block` would use the snapshot, or null.
const Table* find_snapshot_table(const QueryBlock& block, Execution& execution) {
  for (const Source& source : block.join.sources) {
    if (source.kind != Source::Kind::kTable || execution.locks_rows(source)) continue;
    const Table& table = execution.get_table(source.table);
    if (!table.is_temporary() && !uses_statement_snapshot(table, execution.statement()))
      return &table;
  }
  return nullptr;
}

}  // namespace

bool has_constant_unique_key(const Source& source) {
  return std::ranges::any_of(source.indexes, [&](const IndexOption& index) {
    const AccessPath path = make_access_path(source, index, 0);
    return path.method == AccessPath::Method::kUniqueLookup &&
           std::ranges::all_of(path.equalities, &Predicate::is_constant);
  });
}

void acquire_snapshot_for_unevaluated_blocks(Execution& execution) {
  const Plan& plan = execution.plan();
  const auto& select = std::get<SelectPlan>(plan.body);
  const QueryBlock& outermost = *select.block;
  const std::vector<Source>& sources = outermost.join.sources;
  const bool is_set_operation = sources.size() == 1 && sources.front().query &&
                                sources.front().query->kind == Query::Kind::kSetOperation;
  for (const auto& block : plan.blocks) {
    if (has_searched_tables(*block, execution) || !is_optimized(*block, select, execution))
      continue;
    const Table* table = find_snapshot_table(*block, execution);
    if (table == nullptr) continue;
    txn::Transaction& transaction = execution.get_transaction(*table);
    if (transaction.has_used_snapshot()) return;
    Diagnostics repeated_warnings;
    const ScopedValue discards_warnings(execution.diagnostics, &repeated_warnings);
    const bool is_read_by_optimizer =
        !block->extremum_joins.empty() ||
        std::ranges::any_of(block->join.sources, has_constant_unique_key);
    if (!is_known_empty(*block, execution) &&
        (is_read_by_optimizer ||
         (!plan.is_explain && (is_set_operation || !is_known_empty(outermost, execution))))) {
      get_or_throw(transaction.acquire_snapshot());
      return;
    }
  }
}

}  // namespace tenantdb::sql
