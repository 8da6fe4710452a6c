#include "sql/binder/binder.h"

#include "sql/binder/binders.h"
#include "sql/executor/output_timing.h"
#include "sql/planner/input_locks.h"

namespace tenantdb::sql {
namespace {

// Binds a whole statement by passing its clauses to the other binders.
class StatementBinder {
 public:
  StatementBinder(const BindInput& input, Plan& plan)
      : plan_(plan), state_(input, plan), binders_(state_) {}

  void bind_statement(const ast::Statement& statement) {
    if (const auto* explain = statement.try_as<ast::ExplainStatement>()) {
      plan_.is_explain = true;
      bind_statement(*explain->statement);
    } else if (const auto* select = statement.try_as<ast::SelectStatement>()) {
      if (select->is_expression_list) state_.default_lock = ReadLock::kExpressionInput;
      SelectPlan body = bind_select_statement(*select->query);
      for (const ast::VariableTarget& target : select->into_variables) {
        body.into_variables.emplace_back(target.user_variable);
      }
      body.is_assigned = select->is_assigned;
      body.is_expression_list = select->is_expression_list;
      if (!body.into_variables.empty() &&
          body.into_variables.size() != body.block->columns.size()) {
        throw_error(ErrorNumber::kUnionColumnCountMismatch,
                    "The used SELECT statements have a different number of columns");
      }
      if (!body.into_variables.empty() || body.is_assigned)
        SelectBinder::use_exact_outputs(*body.block);
      add_ordered_targets(select->is_assigned ? select->program_targets : select->into_variables,
                          body);
      plan_.body = std::move(body);
    } else {
      state_.default_lock = ReadLock::kWriteInput;
      if (const auto* insert = statement.try_as<ast::InsertStatement>()) {
        plan_.body = binders_.inserts.bind_insert(*insert);
      } else if (const auto* update = statement.try_as<ast::UpdateStatement>()) {
        plan_.body = binders_.writes.bind_update(*update);
      } else {
        plan_.body = binders_.writes.bind_delete(statement.as<ast::DeleteStatement>());
      }
      resolve_input_locks(plan_);
    }
  }

  static void add_ordered_targets(ast::List<ast::VariableTarget> targets, SelectPlan& select) {
    if (!targets.empty()) remove_redundant_distinct(*select.block);
    const ExpressionList& outputs = select.block->outputs;
    const auto is_slot = [](const ExpressionPtr& output) { return get_slot(*output).has_value(); };
    if (targets.size() != outputs.size() || std::ranges::all_of(outputs, is_slot)) return;
    for (const ast::VariableTarget& target : targets) {
      select.ordered_targets.push_back({target.index, std::string(target.user_variable)});
    }
  }

  SelectPlan bind_select_statement(const ast::Query& query) {
    QueryPtr bound = binders_.queries.bind_query(query, nullptr, "PRIMARY");
    if (bound->kind != Query::Kind::kBlock)
      bound = binders_.queries.wrap_query(std::move(bound), nullptr, nullptr);
    return {.block = std::static_pointer_cast<QueryBlock>(bound)};
  }

  ExpressionPtr bind_standalone_expression(const ast::Expression& expression) {
    Scope scope{.clause = Clause::kAssignment};
    state_.pins_literals = true;
    state_.default_lock = ReadLock::kExpressionInput;
    return binders_.expressions.bind(expression, scope);
  }

  WriteTarget bind_standalone_target(const TableDefinitionPtr& definition) {
    plan_.tables.push_back(
        {.name = definition->name, .alias = definition->name, .definition = definition});
    return binders_.writes.bind_write_target(
        0, state_.allocate_slots(definition->columns.size(), nullptr));
  }

  void finish_plan() { state_.finish_plan(); }

 private:
  Plan& plan_;
  BindState state_;
  Binders binders_;
};

}  // namespace

void bind_statement(const ast::Statement& statement, const BindInput& input, Plan& plan) {
  StatementBinder binder(input, plan);
  binder.bind_statement(statement);
  binder.finish_plan();
}

void bind_query(const ast::Query& query, const BindInput& input, Plan& plan) {
  plan.body = StatementBinder(input, plan).bind_select_statement(query);
}

ExpressionPtr bind_expression(const ast::Expression& expression, const BindInput& input,
                              Plan& plan) {
  return StatementBinder(input, plan).bind_standalone_expression(expression);
}

WriteTarget bind_write_target(const TableDefinitionPtr& definition, const BindInput& input,
                              Plan& plan) {
  return StatementBinder(input, plan).bind_standalone_target(definition);
}

}  // namespace tenantdb::sql
