#include "sql/executor/executor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/executor/explain.h"
#include "sql/executor/name_bindings.h"
#include "sql/executor/open_tables.h"
#include "sql/executor/plan_cache.h"
#include "sql/executor/select_runner.h"
#include "sql/executor/table_maintenance.h"
#include "sql/executor/unevaluated_blocks.h"
#include "sql/executor/write_runner.h"
#include "sql/parser/parser.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {

// A result set that waits for the end of its statement.
struct Executor::DeferredRows {
  explicit DeferredRows(MemoryLimit limit) : arena(limit) {}

  void append(std::span<const Value> row) {
    Value* copy = arena.create_array<Value>(row.size()).data();
    std::ranges::transform(row, copy, [&](Value value) { return value.copy_to(arena); });
    rows.push_back(copy);
  }

  PlanPtr plan;
  ResultFormat format;
  Arena arena;
  std::vector<const Value*> rows;
};

// What one call needs before it has a plan.
struct Executor::Preparation {
  Preparation(const StatementContext& statement, std::span<const Value> markers,
              std::span<const LiteralToken> literals = {}, std::string_view qualifier = {})
      : context(statement), resolver(statement, qualifier) {
    Arena& arena = workspace->statement_arena;
    parameters = arena.create_array<Value>(markers.size() + literals.size());
    const auto convert = [&](std::string_view text, bool is_marker) {
      return Value::from_string(convert_client_text(text, context, arena, is_marker));
    };
    for (const Value& marker : markers) {
      if (!marker.is_invalid_temporal()) continue;
      context.diagnostics.add(Severity::kWarning, ErrorNumber::kTruncatedWrongValue,
                              fmt::format("Incorrect date or time value for parameter {}",
                                          &marker - markers.data() + 1));
    }
    Value* next = std::ranges::transform(markers, parameters.data(), [&](Value value) {
                    const bool is_text = value.kind() == ValueKind::kString &&
                                         value.get_hint() == ParameterHint::kNone;
                    if (!is_text) return value;
                    Value text = convert(value.as_string(), true);
                    text.set_collation_id(value.get_collation_id());
                    return text;
                  }).out;
    std::ranges::transform(literals, next, [&](const LiteralToken& literal) {
      return literal.type == ast::LiteralType::kString
                 ? convert(literal.value, false)
                 : parse_numeric_literal(literal.value, arena);
    });
  }

  BindInput make_bind_input(std::string_view text) { return {context, resolver, text, parameters}; }

  // Calls `make_plan`, which must also resolve the tables, until they are locked as it found them.
  PlanPtr open(absl::FunctionRef<PlanPtr()> make_plan) {
    TableLocker locker(context, resolver, program_access);
    while (true) {
      PlanPtr plan = make_plan();
      if (plan && locker.lock_tables(*plan, tables)) {
        record_name_bindings(*plan, tables, context, resolver);
        return plan;
      }
      context.session.check_interrupt();
      resolver.refresh();
    }
  }

  // Returns null if the tables have changed since `bind` has seen them.
  PlanPtr bind_plan(absl::FunctionRef<void(Plan&)> bind) {
    auto plan = std::make_shared<Plan>();
    std::optional<SqlError> failure;
    try {
      bind(*plan);
    } catch (const StorageError&) {
      throw;
    } catch (const SqlError& error) {
      failure = error;  // A fiber must not wait within a handler.
    }
    if (failure) [[unlikely]] {
      if (wait_for_new_definitions(*failure, *plan, context, resolver)) return nullptr;
      throw SqlError(*failure);
    }
    return resolve_tables(*plan, context, resolver, tables) ? plan : nullptr;
  }

  // As open(), through the plan cache. `get_syntax` is called on a miss.
  PlanPtr open_cached(const NormalizedStatement& statement,
                      absl::FunctionRef<const ast::Statement*(Arena&)> get_syntax) {
    return open([&]() -> PlanPtr {
      for (PlanPtr& cached :
           PlanCache::get_for_thread().find_plans(statement, parameters, context)) {
        if (resolve_tables(*cached, context, resolver, tables)) return std::move(cached);
      }
      PlanPtr bound = bind_plan([&](Plan& new_plan) {
        Arena syntax_arena;
        BindInput input = make_bind_input(statement.text);
        input.literals = statement.literals;
        bind_statement(*get_syntax(syntax_arena), input, new_plan);
      });
      // Binding may have continued on another thread.
      if (bound && bound->is_cacheable && !bound->depends_on_variable_values) {
        PlanCache::get_for_thread().add_plan(statement, context, bound);
      }
      return bound;
    });
  }

  Execution start(const Plan& plan) {
    return {plan, tables, parameters, context, resolver, *workspace, std::move(program_access)};
  }

  const StatementContext& context;
  const Workspace::Lease workspace = Workspace::acquire();
  TableResolver resolver;
  std::span<Value> parameters;
  TableList tables;
  ProgramAccess program_access;
};

namespace {

// Empty if the plan has no result set.
std::span<const ResultColumn> get_result_columns(const Plan& plan) {
  if (plan.is_explain) return get_explain_columns();
  if (const auto* select = std::get_if<SelectPlan>(&plan.body)) {
    if (!select->into_variables.empty()) return {};
    return select->block->columns;
  }
  if (const auto* insert = std::get_if<InsertPlan>(&plan.body)) return insert->returning.columns;
  return std::get<ModifyPlan>(plan.body).returning.columns;
}

std::vector<ResultColumn> copy_result_columns(const Plan& plan) {
  const std::span<const ResultColumn> columns = get_result_columns(plan);
  return {columns.begin(), columns.end()};
}

bool calls_function_with_effects(const Plan& plan, const StatementContext& context) {
  return std::ranges::any_of(plan.functions, [&](const FunctionReference& function) {
    return function.signature.has_side_effects || context.locks_plain_reads;
  });
}

bool is_assigned(const Plan& plan) {
  const auto* select = std::get_if<SelectPlan>(&plan.body);
  return select != nullptr && select->is_assigned;
}

// EXPLAIN reveals the tables and indexes behind a view.
void check_view_privileges(Execution& execution) {
  for (const TableReference& reference : execution.plan().tables) {
    const auto check_access = [&](std::uint8_t access) {
      execution.get_host().check_table_access(
          execution.resolver().resolve_database(reference.database), reference.name,
          reference.alias, access, reference.scope);
    };
    if (reference.definition->kind == TableKind::kView) check_access(kAccessExplain);
    if (reference.scope.is_in_view) check_access(kAccessExplain | kAccessSelect);
  }
}

void run_body(Execution& execution, RowConsumer consume, ExecutionResult& result) {
  const Plan& plan = execution.plan();
  if (plan.is_explain) {
    check_view_privileges(execution);
    explain_plan(execution, consume);
  } else if (const auto* insert = std::get_if<InsertPlan>(&plan.body)) {
    run_insert(*insert, execution, consume, result);
  } else if (const auto* modify = std::get_if<ModifyPlan>(&plan.body)) {
    run_modify(*modify, execution, consume, result);
  } else if (const auto& select = std::get<SelectPlan>(plan.body); select.into_variables.empty()) {
    result.found_rows = run_select(select, execution, consume, execution.statement().select_limit);
  } else {
    select_into_variables(select, execution, result);
  }
  if (std::holds_alternative<SelectPlan>(plan.body)) {
    acquire_snapshot_for_unevaluated_blocks(execution);
  }
}

}  // namespace

Executor::Executor() = default;
Executor::~Executor() = default;

const ExecutionResult& Executor::execute(const NormalizedStatement& statement,
                                         std::span<const Value> parameters,
                                         const StatementContext& context, ResultSink& sink) {
  Preparation preparation(context, parameters, statement.literals, statement.database);
  const PlanPtr plan = preparation.open_cached(statement, [&](Arena& arena) {
    return &parse_statement(statement.text, context.dialect, arena);
  });
  return run_plan(plan, preparation, sink);
}

const ExecutionResult& Executor::execute(const ast::Statement& statement,
                                         const NormalizedStatement& key,
                                         const StatementContext& context, ResultSink& sink) {
  Preparation preparation(context, {});
  return run_plan(preparation.open_cached(key, [&](Arena&) { return &statement; }), preparation,
                  sink);
}

const ExecutionResult& Executor::execute(const ast::Statement& statement,
                                         std::span<const Value> parameters,
                                         const StatementContext& context, ResultSink& sink) {
  Preparation preparation(context, parameters);
  const PlanPtr plan = preparation.open([&] {
    return preparation.bind_plan([&](Plan& new_plan) {
      bind_statement(statement, preparation.make_bind_input(statement.text), new_plan);
    });
  });
  return run_plan(plan, preparation, sink);
}

const ExecutionResult& Executor::run_plan(const PlanPtr& plan, Preparation& preparation,
                                          ResultSink& sink) {
  const StatementContext& context = preparation.context;
  const std::span<const ResultColumn> columns = get_result_columns(*plan);
  Execution execution = preparation.start(*plan);
  const bool takes_locks =
      execution.has_locking_reads() || calls_function_with_effects(*plan, context);
  result_.info.clear();
  result_ = {.has_result_set = !columns.empty(),
             .has_deferred_rows = !columns.empty() && (takes_locks || plan->changes_named_locks) &&
                                  !is_assigned(*plan),
             .info = std::move(result_.info)};
  const ResultFormat format{context.result_collation, context.time_zone,
                            preparation.resolver.get_default_database()};
  deferred_rows_.reset();
  if (result_.has_deferred_rows) {
    auto deferred = std::make_unique<DeferredRows>(context.memory_limit);
    deferred->plan = plan;
    deferred->format = format;
    const auto defer_row = [&](std::span<const Value> row) {
      deferred->append(row);
      return true;
    };
    run_body(execution, defer_row, result_);
    deferred_rows_ = std::move(deferred);
    return result_;
  }

  // An error before the first row is reported without a result set.
  bool has_sent_columns = !result_.has_result_set;
  const auto send_row = [&](std::span<const Value> row) {
    if (!std::exchange(has_sent_columns, true)) sink.send_columns(columns, format);
    sink.send_row(row);
    return true;
  };
  run_body(execution, send_row, result_);
  if (!has_sent_columns) sink.send_columns(columns, format);
  return result_;
}

void Executor::send_deferred_rows(ResultSink& sink) {
  const absl::Cleanup release_rows = [this] { deferred_rows_.reset(); };
  copy_deferred_rows(sink);
}

void Executor::copy_deferred_rows(ResultSink& sink) const {
  const std::span<const ResultColumn> columns = get_result_columns(*deferred_rows_->plan);
  sink.send_columns(columns, deferred_rows_->format);
  for (const Value* row : deferred_rows_->rows) sink.send_row({row, columns.size()});
}

std::vector<ResultColumn> Executor::describe(const ast::Statement& statement,
                                             const StatementContext& context) {
  Preparation preparation(context, {});
  Plan plan;
  bind_statement(statement, preparation.make_bind_input(statement.text), plan);
  return copy_result_columns(plan);
}

std::vector<ResultColumn> Executor::describe(const ast::Query& query,
                                             const StatementContext& context,
                                             std::span<const Value> parameters,
                                             std::string_view statement_text,
                                             ResolvedNames* resolved_names) {
  Preparation preparation(context, parameters);
  Plan plan;
  BindInput input = preparation.make_bind_input(statement_text);
  input.resolved_names = resolved_names;
  bind_query(query, input, plan);
  return copy_result_columns(plan);
}

void Executor::resolve_expression(const ast::Expression& expression,
                                  const StatementContext& context) {
  Preparation preparation(context, {});
  Plan plan;
  bind_expression(expression, preparation.make_bind_input(expression.text), plan);
}

std::vector<ResultColumn> Executor::open_insert_source(const ast::Query& query,
                                                       const StatementContext& context,
                                                       std::span<const Value> parameters,
                                                       std::string_view statement_text) {
  Preparation preparation(context, parameters);
  return copy_result_columns(*preparation.open([&] {
    return preparation.bind_plan([&](Plan& plan) {
      bind_query(query, preparation.make_bind_input(statement_text), plan);
      for (TableReference& reference : plan.tables) {
        reference.lock = std::max(reference.lock, ReadLock::kWriteInput);
      }
    });
  }));
}

TypedValue Executor::evaluate(const ast::Expression& expression, std::span<const Value> parameters,
                              const StatementContext& context) {
  Preparation preparation(context, parameters);
  ExpressionPtr bound;
  const PlanPtr plan = preparation.open([&] {
    return preparation.bind_plan([&](Plan& new_plan) {
      bound = bind_expression(expression, preparation.make_bind_input(expression.text), new_plan);
    });
  });
  Execution execution = preparation.start(*plan);
  value_.assign(bound->evaluate(execution));
  return {value_.get(), get_assigned_type(*bound)};
}

std::vector<ExpressionType> Executor::validate_expressions(const TableDefinition& definition,
                                                           const StatementContext& context) {
  Preparation preparation(context, {});
  Plan plan;
  const WriteTarget target = bind_write_target(std::make_shared<TableDefinition>(definition),
                                               preparation.make_bind_input({}), plan);
  std::vector<ExpressionType> types(target.column_expressions.size());
  std::ranges::transform(target.column_expressions, types.begin(), [](const ExpressionPtr& bound) {
    return bound != nullptr ? bound->type() : ExpressionType();
  });
  return types;
}

std::uint64_t Executor::copy_rows(const Table& source, const Table& target,
                                  std::span<const std::optional<std::uint32_t>> source_columns,
                                  std::span<const OwnedValue> null_replacements,
                                  bool ignores_duplicates, TableScan& scan,
                                  const StatementContext& context) {
  Preparation preparation(context, {});
  preparation.tables = {&target};
  Plan plan{.is_ignore = ignores_duplicates};
  const WriteTarget bound =
      bind_write_target(target.definition, preparation.make_bind_input({}), plan);
  Execution execution = preparation.start(plan);
  return copy_table_rows(source, bound, source_columns, null_replacements, scan, execution);
}

void Executor::build_index(const Table& table, std::uint32_t index, TableScan& scan,
                           const StatementContext& context) {
  Preparation preparation(context, {});
  preparation.tables = {&table};
  const Plan plan;
  Execution execution = preparation.start(plan);
  fill_index(index, scan, execution);
}

void Executor::validate_foreign_key(const Table& child, const ForeignKeyDefinition& foreign_key,
                                    const Table& parent, const StatementContext& context) {
  Preparation preparation(context, {});
  preparation.tables = {&child};
  const Plan plan;
  Execution execution = preparation.start(plan);
  check_child_rows(foreign_key, parent, execution);
}

}  // namespace tenantdb::sql
