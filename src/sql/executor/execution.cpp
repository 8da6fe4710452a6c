#include "sql/executor/execution.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/fulltext/result.h"
#include "sql/executor/program_host.h"
#include "sql/executor/statistics.h"
#include "sql/executor/subquery_runner.h"
#include "sql/planner/optimizer.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// The engine keeps no statistics of temporary tables.
constexpr txn::SpaceStatistics kAssumedTemporaryStatistics{1000, 100'000};
constexpr double kAssumedRangeCount = 10;
constexpr double kAssumedSelectivity = 0.5;

// A plain read finishes on its snapshot after a move, when no new transaction can sample.
double sample_or_assume(double assumed_value, absl::FunctionRef<double()> sample) {
  try {
    return sample();
  } catch (const StorageError& error) {
    if (error.cause().code != ErrorCode::kNotOwner) throw;
    return assumed_value;
  }
}

}  // namespace

void require_table_unused(const Table& table, const Execution* invoker, bool is_cascade) {
  if (invoker == nullptr || !invoker->uses_table(table, is_cascade)) return;
  if (table.is_temporary()) {
    throw_error(ErrorNumber::kCannotReopenTable, "Can't reopen table: '{}'",
                table.definition->name);
  }
  throw_error(ErrorNumber::kTableUsedByInvoker,
              "Can't update table '{}' in stored function/trigger because it is already used by "
              "statement which invoked this stored function/trigger",
              table.definition->name);
}

txn::Space get_index_space(const Table& table, const IndexOption& index) {
  return index.is_row_space ? table.get_row_space() : table.get_index_space(*index.index);
}

Execution::Execution(const Plan& plan, std::span<const Table* const> tables,
                     std::span<const Value> parameter_values, const StatementContext& statement,
                     TableResolver& resolver, Workspace& workspace, ProgramAccess program_access)
    : plan_(plan),
      tables_(tables),
      statement_(statement),
      resolver_(resolver),
      workspace_(workspace),
      program_access_(std::move(program_access)),
      start_mark_(workspace.statement_arena.get_mark()) {
  arena = &workspace.row_arena;
  statement_arena = &workspace.statement_arena;
  arena->set_limit(statement.memory_limit);
  statement_arena->set_limit(statement.memory_limit);
  diagnostics = &statement.diagnostics;
  time_zone = statement.time_zone;
  sql_mode = statement.typing.sql_mode;
  start_time = statement.start_time;
  session = &statement.session;
  parameters = parameter_values;
  program_variables = statement.program_variables.values;
  are_warnings_errors = statement.are_warnings_errors;
  // From the row arena, so that rewinding it after a row never releases its first block.
  slots = arena->create_array<Value>(plan.slot_count + 1);
  states_ = statement_arena->create_array<void*>(plan.state_count);
  orders_ = statement_arena->create_array<const JoinOrder*>(plan.state_count);
  for (std::uint32_t index = 0; index < plan.tables.size() && !has_locking_reads_; ++index) {
    has_locking_reads_ = get_read_options(index).lock != txn::LockMode::kNone;
  }
}

// The states hold cursors, which must not outlive the statement, and refer to this object.
Execution::~Execution() {
  statement_arena->rewind(start_mark_);
}

txn::Transaction& Execution::get_transaction(const Table& table) {
  if (table.is_temporary()) return statement_.host.get_temporary_transaction();
  if (transaction_ == nullptr) transaction_ = &statement_.host.get_transaction();
  return *transaction_;
}

txn::ReadOptions Execution::get_read_options(std::uint32_t reference) const {
  const Table& table = get_table(reference);
  const ProgramAccess& programs = get_program_access();
  return {.lock = get_lock_mode(plan_.tables[reference], table, statement_, programs),
          .wait = plan_.tables[reference].wait,
          .always_locks_gaps = always_locks_gaps_ || emulates_table_lock(table, programs),
          .uses_statement_snapshot = uses_statement_snapshot(table, statement_)};
}

void Execution::read_for_reuse(absl::FunctionRef<void()> read) {
  const auto* modify = std::get_if<ModifyPlan>(&plan_.body);
  const bool old_value = std::exchange(always_locks_gaps_, modify != nullptr && modify->is_delete);
  const absl::Cleanup restore_value = [&] { always_locks_gaps_ = old_value; };
  read();
}

void Execution::adjust_memory(std::ptrdiff_t byte_count) {
  memory_bytes_ += static_cast<std::uint64_t>(byte_count);
  if (byte_count > 0 && memory_bytes_ > get_memory_limit()) {
    throw_error(
        ErrorNumber::kOutOfMemory,
        "Out of memory: the statement needs more than {} bytes to sort, group or buffer rows",
        get_memory_limit());
  }
}

Value Execution::evaluate_subquery(const Subquery& subquery) {
  return get_state<SubqueryRunner>(subquery.state, subquery, *this).evaluate();
}

Value Execution::call_function(std::size_t function, const ExpressionList& arguments) {
  const FunctionReference& reference = plan_.functions[function];
  auto& caller = get_state<std::unique_ptr<FunctionCaller>>(reference.state);
  if (!caller) caller = statement_.programs->open_function(reference, *this);
  return caller->call_function(arguments);
}

bool Execution::uses_table(const Table& table, bool is_cascade) const {
  const auto is_same = [&](const Table* other) {
    return other->get_row_space() == table.get_row_space();
  };
  return (std::ranges::any_of(tables_, is_same) && !(is_cascade && accepts_cascades)) ||
         (statement_.invoker != nullptr && statement_.invoker->uses_table(table, is_cascade));
}

bool Execution::is_part_of_write() const {
  return std::holds_alternative<InsertPlan>(plan_.body) ||
         std::holds_alternative<ModifyPlan>(plan_.body) ||
         (statement_.invoker != nullptr && statement_.invoker->is_part_of_write());
}

void Execution::materialize_subquery(const Subquery& subquery) {
  get_state<SubqueryRunner>(subquery.state, subquery, *this).materialize();
}

std::optional<std::span<const Value>> Execution::find_subquery_values(const Subquery& subquery) {
  return get_state<SubqueryRunner>(subquery.state, subquery, *this).find_values();
}

Value Execution::evaluate_match(const FulltextSearch& search) {
  return Value::from_double(
      get_state<FulltextResult>(search.state, search, *this).compute_relevance());
}

const JoinOrder& Execution::get_estimated_order(const Join& join) {
  if (orders_[join.state] == nullptr) {
    orders_[join.state] = statement_arena->create<JoinOrder>(optimize_join(join, *this));
  }
  return *orders_[join.state];
}

txn::SpaceStatistics Execution::get_table_statistics(const Source& source) {
  const Table& table = get_table(source.table);
  if (table.is_temporary()) return kAssumedTemporaryStatistics;
  const txn::SpaceStatistics statistics =
      get_transaction(table).get_space_statistics(table.get_row_space());
  const auto record_count = [this](std::uint64_t count) {
    return static_cast<std::uint64_t>(get_host().record_estimate(static_cast<double>(count)));
  };
  return {record_count(statistics.key_count), record_count(statistics.byte_count)};
}

double Execution::estimate_key_count(const Source& source, const IndexOption& index,
                                     txn::KeyRange range) {
  const Table& table = get_table(source.table);
  if (table.is_temporary()) return kAssumedRangeCount;
  return get_host().record_estimate(
      get_range_size(statement_, get_transaction(table), get_index_space(table, index), range));
}

double Execution::estimate_rows_per_key(const Source& source, const IndexOption& index,
                                        std::size_t part_count) {
  if (index.unique_part_count != 0 && part_count >= index.unique_part_count) return 1;
  const Table& table = get_table(source.table);
  if (table.is_temporary()) return kAssumedRangeCount;
  return get_host().record_estimate(sample_or_assume(kAssumedRangeCount, [&] {
    return get_rows_per_key(resolver_.get_cache(), table, index, part_count,
                            get_table_statistics(source).key_count);
  }));
}

double Execution::estimate_selectivity(const Source& source, const KeyPart& part,
                                       std::span<const txn::KeyRange> ranges) {
  const Table& table = get_table(source.table);
  if (table.is_temporary()) return kAssumedSelectivity;
  return get_host().record_estimate(sample_or_assume(kAssumedSelectivity, [&] {
    return get_selectivity(resolver_.get_cache(), table, part, ranges,
                           get_table_statistics(source).key_count);
  }));
}

}  // namespace tenantdb::sql
