// The instruction loop, variables and statements.

#include "sql/programs/interpreter.h"

#include <algorithm>

#include "sql/preemption.h"
#include "sql/programs/row_collectors.h"
#include "sql/scoped_value.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

using ast::Operation;
using StepKind = StepRunner::StepKind;

// A program may be suspended after this many instructions without a step, which take about 20 ms.
constexpr std::uint32_t kMaxInstructionCount = 1 << 20;

// In MariaDB, the other instructions add their error to the conditions of the last such one.
bool is_separate_statement(Operation operation) {
  return operation != Operation::kFetch && operation != Operation::kCloseCursor &&
         operation != Operation::kJump && operation != Operation::kDeclareCursor &&
         operation != Operation::kEndHandler;
}

bool is_of_user_variable(const ast::VariableAssignment& assignment) {
  return assignment.type == ast::VariableAssignment::Type::kUserVariable;
}

bool may_assign_system_variable(const ast::Statement& statement) {
  if (const auto* wrapper = statement.try_as<ast::SetStatement>()) {
    return may_assign_system_variable(*wrapper->statement);
  }
  const auto* set = statement.try_as<ast::Set>();
  return set != nullptr ? !std::ranges::all_of(set->assignments, is_of_user_variable)
                        : statement.kind == ast::StatementKind::kExecute;
}

StepKind get_step_kind(const ast::Instruction& instruction, const ast::Statement& statement) {
  if (instruction.may_send_rows) {
    return StepKind::kOther;
  }
  switch (statement.kind) {
    case ast::StatementKind::kSelect:
      return StepKind::kQuery;
    case ast::StatementKind::kSet:
      return may_assign_system_variable(statement) ? StepKind::kOther : StepKind::kQuery;
    case ast::StatementKind::kInsert:
    case ast::StatementKind::kUpdate:
    case ast::StatementKind::kDelete:
      return StepKind::kChange;
    default:
      return StepKind::kOther;
  }
}

Value convert_value(const CompiledProgram& program, std::uint32_t variable_index, Value value,
                    const ExpressionType& type, const ConversionContext& context) {
  return convert_for_assignment(value, type, program.get_variable_types()[variable_index],
                                {program.get_syntax().variables[variable_index].name, 0}, context);
}

// As in MariaDB, a variable is NULL after an assignment that has failed.
void clear_failed_variable(Activation& activation, std::uint32_t index) {
  if (activation.program->get_syntax().variables[index].role !=
      ast::VariableDeclaration::Role::kNewColumn) {
    activation.variables[index].assign({});
  }
}

}  // namespace

void Interpreter::push_program(ProgramRequest request) {
  CatalogCache& catalog = context_.get_catalog();
  auto activation =
      std::make_unique<Activation>(std::make_shared<const CompiledProgram>(
                                       std::move(request.source), nullptr, context_, catalog),
                                   stack_.get_definer(), catalog);
  std::ranges::move(request.marker_values, activation->variables.begin());
  push_activation(std::move(activation));
}

void Interpreter::push_activation(std::unique_ptr<Activation> activation) {
  constexpr std::size_t kMaxActivationCount = 1024;
  if (stack_.activations.size() == kMaxActivationCount) {
    throw_error(ErrorNumber::kNestingTooDeep, "Procedures are nested more than {} levels deep",
                kMaxActivationCount);
  }
  activation->diagnostics_version = stack_.diagnostics_version;
  activation->initial_affected_rows = context_.get_progress().counts.call_affected_rows;
  activation->check_anchors(context_);
  stack_.activations.push_back(std::move(activation));
}

// Call it whenever the innermost activation, or the session's settings, may have changed.
void Interpreter::enter_activation() {
  Activation& activation = get_activation();
  context_.get_frame().program = &activation.environment;
  static_cast<ConversionContext&>(evaluation_) = context_.make_conversion_context();
  evaluation_.arena = &value_arena_;
  evaluation_.program_variables = activation.variables.data();
  allows_direct_ =
      activation.program->matches_settings(context_.get_variables(), evaluation_.sql_mode);
}

Interpreter::Status Interpreter::run() {
  const ScopedValue leave_program(context_.get_frame().program, nullptr);
  value_arena_.set_limit(context_.get_memory_limits().get_memory_limit());
  evaluation_.statement_arena = &state_arena_;
  evaluation_.session = &context_.get_session_access();
  instruction_count_ = 0;
  while (true) {
    enter_activation();
    try {
      if (const Status status = run_instructions(); status != Status::kRunning) {
        return status;
      }
    } catch (const SqlError& error) {
      error_ = {Severity::kError, error.number(), error.message(), error.get_signal_items()};
      if (error.number() == ErrorNumber::kQueryInterrupted ||
          error.number() == ErrorNumber::kStatementTimeout ||
          error.number() == ErrorNumber::kOutOfMemory || !steps_.is_handler_allowed(error)) {
        error_.reset();
        throw;
      }
    }
    handle_conditions(get_activation().position);
  }
}

// Returns kRunning if an instruction has failed with `error_`.
Interpreter::Status Interpreter::run_instructions() {
  const Diagnostics& conditions = context_.get_diagnostics();
  Status status = Status::kRunning;
  while (status == Status::kRunning) {
    value_arena_.reset();
    evaluation_.poll_tick();
    if (get_activation().position == get_activation().program->get_syntax().instructions.size()) {
      if (stack_.activations.size() == 1) {
        return Status::kEnded;
      }
      return_to_caller();
      continue;
    }
    Activation& activation = get_activation();
    const std::uint32_t position = activation.position;
    const ast::Instruction& instruction = activation.get_instruction();
    const Code& code = activation.program->get_code(position);
    if (code.statement != nullptr && !is_direct(code)
            ? steps_.should_suspend(get_step_kind(instruction, *code.statement))
            : ++instruction_count_ == kMaxInstructionCount &&
                  steps_.should_suspend(StepKind::kNone)) {
      return Status::kSuspended;
    }
    status = execute_instruction(activation, instruction, code);
    if (error_) [[unlikely]] {
      break;
    }
    if (conditions.count() != 0) [[unlikely]] {
      // After RETURN, or once a procedure has started, no handler of this instruction can run.
      const bool has_left = status != Status::kRunning || &activation != &get_activation();
      handle_conditions(has_left ? UINT32_MAX : position);
    }
  }
  return status;
}

Interpreter::Status Interpreter::execute_instruction(Activation& activation,
                                                     const ast::Instruction& instruction,
                                                     const Code& code) {
  std::uint32_t next_position = activation.position + 1;
  keeps_conditions_ = keeps_conditions_ && !is_separate_statement(instruction.operation);
  switch (instruction.operation) {
    case Operation::kStatement:
      if (may_assign_system_variable(*code.statement)) [[unlikely]] {
        stack_.save_variables(context_);
      }
      run_step(code, [&] { return &execute_statement(code, steps_.get_sink()); });
      if (std::unique_ptr<ProgramRequest> request = dispatcher_.take_program_request()) {
        steps_.record_catalog_read();
        push_program(std::move(*request));
        enter_activation();
        return Status::kRunning;
      }
      break;
    case Operation::kSelectInto:
      select_into(instruction, code);
      break;
    case Operation::kAssign:
      assign_variables(activation, instruction, code);
      break;
    case Operation::kJump:
      next_position = instruction.destination;
      break;
    case Operation::kJumpUnless:
      evaluate_expressions(code, [&](std::size_t, Value value, const ExpressionType& type) {
        if (value.is_null() || !to_boolean(value, type, evaluation_)) {
          next_position = instruction.destination;
        }
      });
      break;
    case Operation::kSwitch:
      next_position = select_branch(instruction, code);
      break;
    case Operation::kCall:
      call_procedure(instruction, code);
      return Status::kRunning;
    case Operation::kReturn:
      assign_return_value(activation.program->get_definition(), code);
      return Status::kReturned;
    case Operation::kEndHandler:
      end_handler(activation);
      return Status::kRunning;
    case Operation::kDeclareCursor:
      activation.cursors[instruction.cursor] = {};
      break;
    case Operation::kOpenCursor:
      open_cursor(instruction, code);
      break;
    case Operation::kFetch:
      fetch_row(instruction);
      break;
    case Operation::kCloseCursor:
      get_open_cursor(instruction) = {};
      break;
    case Operation::kSignal:
    case Operation::kResignal:
      signal_condition(instruction, code);
      break;
    case Operation::kGetDiagnostics:
      read_diagnostics(instruction, code);
      break;
  }
  if (!error_) {
    activation.position = next_position;
  }
  return Status::kRunning;
}

void Interpreter::assign_variables(Activation& activation, const ast::Instruction& instruction,
                                   const Code& code) {
  const auto assign_targets = [&](std::size_t, Value value, const ExpressionType& type) {
    for (const ast::VariableTarget& target : instruction.targets) {
      store_variable(activation, *target.index, value, type);
    }
  };
  if (code.statement == nullptr) {
    return assign_targets(0, {}, {});
  }
  const std::uint32_t index = *instruction.targets.front().index;
  try {
    evaluate_expressions(code, assign_targets,
                         [&](std::size_t, Value value, const ExpressionType& type) {
                           return convert_for_variable(activation, index, value, type);
                         });
  } catch (const StorageError&) {
    throw;  // The instruction may run again on another owner.
  } catch (const SqlError& error) {
    if (error.number() != ErrorNumber::kNoSuchTable) {
      clear_failed_variable(activation, index);
    }
    throw;
  }
}

void Interpreter::assign_return_value(const ProgramDefinition& function, const Code& code) {
  evaluate_expressions(
      code,
      [&](std::size_t, Value value, const ExpressionType& type) {
        return_value_.assign(convert_for_assignment(value, type, function.return_type,
                                                    {function.name}, make_assignment_context()));
      },
      [](std::size_t, Value value, const ExpressionType& type) {
        return TypedValue{value, type};
      });
  context_.get_progress().diagnostics.clear();  // Only its own warnings reach the caller.
}

// An assignment has `convert`. In strict mode, a warning in its expression is an error.
void Interpreter::evaluate_expressions(const Code& code, ValueVisitor visit,
                                       std::optional<ValueConverter> convert) {
  const bool is_strict = convert && evaluation_.sql_mode.is_strict();
  evaluation_.are_warnings_errors = is_strict;
  if (is_direct(code)) [[likely]] {
    state_arena_.reset();
    evaluation_.expression_states = nullptr;
    const DirectExpressions* direct = &code.direct;
    if (direct->depend_on_variable_values) [[unlikely]] {
      rebound_expressions_ = bind_direct_expressions(get_activation().get_instruction(),
                                                     context_.make_statement_context());
      direct = &rebound_expressions_;
    }
    for (std::size_t index = 0; const ExpressionPtr& expression : direct->expressions) {
      visit(index++, expression->evaluate(evaluation_), expression->type());
    }
    return;
  }
  run_step(code, [&] {
    RowCollector collector(stack_.results, get_activation().get_instruction().expressions.size());
    execute_statement(code, collector, is_strict);
    context_.get_frame().has_used_table = false;  // An expression keeps the earlier conditions.

    if (convert) {
      convert_results(*convert);
    }
    return nullptr;
  });
  for (std::size_t index = 0; const UserVariable& result : stack_.results) {
    visit(index++, result.value.get(), result.type);
  }
  stack_.results.clear();
}

// It runs within the step, so that its error undoes what the step's functions have written. After
// an error, the last result is NULL.
void Interpreter::convert_results(ValueConverter convert) {
  std::vector<UserVariable> inputs = std::exchange(stack_.results, {});
  for (std::size_t index = 0; const UserVariable& input : inputs) {
    UserVariable& result = stack_.results.emplace_back();
    const TypedValue converted = convert(index++, input.value.get(), input.type);
    result = {OwnedValue(converted.value), converted.type};
  }
}

ConversionContext Interpreter::make_assignment_context() const {
  ConversionContext context = evaluation_;
  context.are_warnings_errors = context.sql_mode.is_strict();
  return context;
}

TypedValue Interpreter::convert_for_variable(const Activation& activation, std::uint32_t index,
                                             Value value, const ExpressionType& type) const {
  return {convert_value(*activation.program, index, value, type, make_assignment_context()),
          activation.program->get_variable_types()[index]};
}

void Interpreter::store_variable(Activation& activation, std::uint32_t index, Value value,
                                 const ExpressionType& type) {
  try {
    value = convert_value(*activation.program, index, value, type, make_assignment_context());
  } catch (const SqlError&) {
    clear_failed_variable(activation, index);
    throw;
  }
  admit_input(value.get_external_bytes().size());
  activation.variables[index].assign(value);
  if (!activation.is_assigned.empty()) {
    activation.is_assigned[index] = true;
  }
}

void Interpreter::store_target(const ast::VariableTarget& target, Value value,
                               const ExpressionType& type) {
  if (target.index) {
    store_variable(get_activation(), *target.index, value, type);
  } else {
    context_.get_statement_host().set_user_variable(target.user_variable, value, type);
  }
}

void Interpreter::run_step(const Code& code, StepRunner::StepBody body) {
  instruction_count_ = 0;
  steps_.run_step(code.statement->text, body);
  enter_activation();
}

const ExecutionResult& Interpreter::execute_statement(const Code& code, ResultSink& sink,
                                                      bool are_warnings_errors) {
  dispatcher_.take_program_request();  // That of a step which did not end.
  if (code.statement->kind > ast::StatementKind::kDelete) {
    return dispatcher_.run_statement(*code.statement, {}, sink);
  }
  StatementContext statement = context_.make_statement_context();
  statement.are_warnings_errors = are_warnings_errors;
  Executor& executor = context_.get_executor();
  return code.cache_key.key.empty()
             ? executor.execute(*code.statement, std::span<const Value>(), statement, sink)
             : executor.execute(*code.statement, code.cache_key, statement, sink);
}

std::uint32_t Interpreter::select_branch(const ast::Instruction& instruction, const Code& code) {
  std::uint32_t destination = 0;
  evaluate_expressions(code, [&](std::size_t, Value index, const ExpressionType&) {
    if (index.is_null()) {
      throw_error(ErrorNumber::kCaseNotFound, "Case not found for CASE statement");
    }
    destination = instruction.branches[index.as_unsigned()];
  });
  return destination;
}

void Interpreter::select_into(const ast::Instruction& instruction, const Code& code) {
  const auto assign_results = [&] {
    for (std::size_t index = 0; index < std::min(stack_.results.size(), instruction.targets.size());
         ++index) {
      store_target(instruction.targets[index], stack_.results[index].value.get(),
                   stack_.results[index].type);
    }
    stack_.results.clear();
  };
  try {
    run_step(code, [&] {
      RowCollector collector(stack_.results, instruction.targets.size());
      result_ = {.found_rows = execute_statement(code, collector).found_rows};
      if (stack_.results.empty()) {
        context_.get_diagnostics().add(Severity::kWarning, ErrorNumber::kNoRowsFetched,
                                       std::string(kNoRowsMessage));
      } else {
        result_.affected_rows = 1;
      }
      convert_results([&](std::size_t index, Value value, const ExpressionType& type) {
        const std::optional<std::uint32_t> variable = instruction.targets[index].index;
        return variable ? convert_for_variable(get_activation(), *variable, value, type)
                        : TypedValue{value, type};
      });
      return &result_;
    });
  } catch (const StorageError&) {
    throw;
  } catch (const SqlError&) {
    assign_results();  // As in MariaDB, a handler finds the first row in the variables.
    throw;
  }
  assign_results();
}

}  // namespace tenantdb::sql
