// The part of Interpreter that runs handlers, SIGNAL, RESIGNAL and GET DIAGNOSTICS.

#include "sql/programs/conditions.h"
#include "sql/programs/interpreter.h"

namespace tenantdb::sql {

void Interpreter::handle_conditions(std::uint32_t position) {
  const std::optional<Condition> error = std::exchange(error_, std::nullopt);
  Diagnostics& conditions = context_.get_progress().diagnostics;
  Diagnostics raised = std::exchange(context_.get_diagnostics(), {});
  if (!std::exchange(keeps_conditions_, true) || !error || raised.count() != 0) {
    conditions = std::move(raised);
  }
  ++stack_.diagnostics_version;
  if (!error) {
    // As in MariaDB, the last warning that has a handler decides.
    const std::vector<Condition>& warnings = conditions.conditions();
    for (auto warning = warnings.rbegin(); warning != warnings.rend(); ++warning) {
      if (warning->severity != Severity::kError && try_start_handler(position, *warning)) {
        break;
      }
    }
    return;
  }
  conditions.add(*error);
  while (!try_start_handler(position, *error)) {
    if (stack_.activations.size() == 1) {
      throw UnhandledError(error->number, error->message, error->signal_items);
    }
    // Of a procedure's errors, only the one that ends it reaches its caller.
    const Diagnostics callee_conditions = std::exchange(conditions, {});
    for (const Condition& condition : callee_conditions.conditions()) {
      if (condition.severity != Severity::kError) {
        conditions.add(condition);
      }
    }
    conditions.add(*error);
    stack_.pop_activation(context_);
    position = get_activation().position;
  }
}

bool Interpreter::try_start_handler(std::uint32_t position, const Condition& condition) {
  Activation& activation = get_activation();
  const ast::Program& program = activation.program->get_syntax();
  const std::optional<std::uint32_t> index = find_handler(program, position, condition);
  if (!index) {
    return false;
  }
  const ast::Handler& handler = program.handlers[*index];
  activation.handlers.push_back(
      {*index, handler.is_exit ? handler.scope_end : program.instructions[position].continuation,
       condition, stack_.diagnostics_version});
  activation.position = handler.start;
  return true;
}

void Interpreter::end_handler(Activation& activation) {
  const ActiveHandler& active = activation.handlers.back();
  const ast::List<ast::Handler> handlers = activation.program->get_syntax().handlers;
  const ast::Handler& handler = handlers[active.handler];
  if (active.diagnostics_version == stack_.diagnostics_version) {
    context_.get_progress().diagnostics.clear();
  }
  activation.position = active.continuation;
  activation.handlers.pop_back();
  // Leaving a block also ends the handlers within it whose code has raised the condition.
  std::erase_if(activation.handlers, [&](const ActiveHandler& other) {
    const std::uint32_t start = handlers[other.handler].start;
    return handler.is_exit && start >= handler.scope_begin && start < handler.scope_end;
  });
}

void Interpreter::signal_condition(const ast::Instruction& instruction, const Code& code) {
  Condition condition{Severity::kError, ErrorNumber::kSignalException};
  const std::vector<ActiveHandler>& handlers = get_activation().handlers;
  const bool is_resignal = instruction.operation == ast::Operation::kResignal;
  if (is_resignal) {
    if (handlers.empty()) {
      throw_error(ErrorNumber::kResignalOutsideHandler, "RESIGNAL when handler not active");
    }
    condition = handlers.back().condition;
  }
  if (!instruction.sql_state.empty()) {
    set_sql_state(condition, instruction.sql_state);
  }
  if (code.statement != nullptr) {
    evaluate_expressions(code, [&](std::size_t index, Value value, const ExpressionType& type) {
      set_condition_item(condition, instruction.items[index], value, type, evaluation_);
    });
  }
  Diagnostics& raised = context_.get_diagnostics();
  // As in MariaDB, the other warnings of the statement that started the handler remain.
  if (is_resignal && handlers.back().diagnostics_version == stack_.diagnostics_version) {
    const Condition& handled = handlers.back().condition;
    for (const Condition& earlier : context_.get_progress().diagnostics.conditions()) {
      if (earlier.number != handled.number || earlier.message != handled.message) {
        raised.add(earlier);
      }
    }
  }
  if (is_resignal && !instruction.sql_state.empty()) {
    raised.add(handlers.back().condition);
  }
  if (condition.severity == Severity::kError) {
    error_ = std::move(condition);
  } else {
    raised.add(std::move(condition));
    context_.get_progress().counts.affected_rows = {};
  }
}

void Interpreter::read_diagnostics(const ast::Instruction& instruction, const Code& code) {
  SessionProgress& progress = context_.get_progress();
  const std::vector<Condition> conditions = progress.diagnostics.conditions();
  const Condition* condition = nullptr;
  if (code.statement != nullptr) {
    evaluate_expressions(code, [&](std::size_t, Value value, const ExpressionType& type) {
      const __int128 number = value.is_null() ? 0 : to_integer(value, type, evaluation_);
      if (number >= 1 && number <= conditions.size()) {
        condition = &conditions[static_cast<std::size_t>(number - 1)];
      }
    });
    if (condition == nullptr) {
      // As in MariaDB, the statement succeeds and appends the error.
      return progress.diagnostics.add(Severity::kError, ErrorNumber::kInvalidConditionNumber,
                                      "Invalid condition number");
    }
  }
  for (std::size_t index = 0; index < instruction.items.size(); ++index) {
    const DiagnosticsItem item = instruction.items[index];
    const std::int64_t count = item == DiagnosticsItem::kRowCount
                                   ? progress.counts.affected_rows.get_count()
                                   : std::ssize(conditions);
    const TypedValue value = condition != nullptr ? get_condition_item(*condition, item)
                                                  : TypedValue{Value::from_integer(count),
                                                               make_integer_type(TypeId::kBigInt)};
    store_target(instruction.targets[index], value.value, value.type);
  }
  progress.counts.affected_rows = {};
}

}  // namespace tenantdb::sql
