#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

#include "sql/programs/call_stack.h"
#include "sql/session/dispatcher.h"

namespace tenantdb::sql {

// A step is a statement of a program. In a CALL it is a statement of the session's transaction
// (CallRunner); in a function or a trigger it is part of the invoking one (nested_programs.cpp).
class StepRunner {
 public:
  enum class StepKind : std::uint8_t {
    kNone,    // The program has been computing for a while without a step.
    kQuery,   // It changes nothing, unless a stored function does.
    kChange,  // INSERT, UPDATE or DELETE.
    kOther,   // Also each statement that sends rows.
  };
  // It returns null if the statement leaves ROW_COUNT() and FOUND_ROWS() alone.
  using StepBody = absl::FunctionRef<const ExecutionResult*()>;

  // Whether the interpreter must return before such a step.
  virtual bool should_suspend(StepKind kind) = 0;
  // Starts and ends the statement. It skips `body` if that has committed on a former owner. It
  // leaves the conditions in the statement frame.
  virtual void run_step(std::string_view text, StepBody body) = 0;
  virtual bool is_handler_allowed(const SqlError& error) const = 0;
  // Throws unless the procedure may run in this context.
  virtual void check_procedure(const CompiledProgram& procedure) = 0;
  // Tells that the next instructions depend on a procedure's current definition.
  virtual void record_catalog_read() = 0;
  // Call it before a result set that is not that of a step.
  virtual void end_result_set() = 0;
  virtual ResultSink& get_sink() = 0;

 protected:
  ~StepRunner() = default;
};

// Runs the programs of a CallStack in the session's innermost statement frame. A call of a
// procedure pushes an Activation and takes no native stack.
class Interpreter {
 public:
  enum class Status : std::uint8_t { kRunning, kEnded, kReturned, kSuspended };

  // An error for which there was no handler. It is the last condition of the session's diagnostics.
  struct UnhandledError : SqlError {
    using SqlError::SqlError;
  };

  Interpreter(SessionContext& context, CallStack& stack, StepRunner& steps)
      : context_(context), stack_(stack), steps_(steps), dispatcher_(context) {}

  void push_program(ProgramRequest request);
  // The first activation stays on the stack. Throws UnhandledError, or an error that no handler may
  // take.
  Status run();
  // After kReturned, and until the next run.
  Value get_return_value() const { return return_value_.get(); }

 private:
  using Code = CompiledProgram::Code;
  // It receives the index of an expression, its value and its type.
  using ValueVisitor = absl::FunctionRef<void(std::size_t, Value, const ExpressionType&)>;
  // It converts a value to the type of what takes it; the arguments are those of a ValueVisitor.
  using ValueConverter = absl::FunctionRef<TypedValue(std::size_t, Value, const ExpressionType&)>;

  // interpreter.cpp
  Activation& get_activation() { return *stack_.activations.back(); }
  void enter_activation();
  void push_activation(std::unique_ptr<Activation> activation);
  Status run_instructions();
  bool is_direct(const Code& code) const {
    return allows_direct_ && !code.direct.expressions.empty();
  }
  Status execute_instruction(Activation& activation, const ast::Instruction& instruction,
                             const Code& code);
  void assign_variables(Activation& activation, const ast::Instruction& instruction,
                        const Code& code);
  void assign_return_value(const ProgramDefinition& function, const Code& code);
  void evaluate_expressions(const Code& code, ValueVisitor visit,
                            std::optional<ValueConverter> convert = std::nullopt);
  void convert_results(ValueConverter convert);
  ConversionContext make_assignment_context() const;
  TypedValue convert_for_variable(const Activation& activation, std::uint32_t index, Value value,
                                  const ExpressionType& type) const;
  void store_variable(Activation& activation, std::uint32_t index, Value value,
                      const ExpressionType& type);
  void store_target(const ast::VariableTarget& target, Value value, const ExpressionType& type);
  void run_step(const Code& code, StepRunner::StepBody body);
  const ExecutionResult& execute_statement(const Code& code, ResultSink& sink,
                                           bool are_warnings_errors = false);
  void select_into(const ast::Instruction& instruction, const Code& code);
  std::uint32_t select_branch(const ast::Instruction& instruction, const Code& code);

  // interpreter_calls.cpp
  void call_procedure(const ast::Instruction& instruction, const Code& code);
  std::unique_ptr<Activation> make_callee(const ast::Instruction& instruction);
  void check_call(const ast::Instruction& instruction, const CompiledProgram& procedure);
  void return_to_caller();
  void assign_out_parameters(const Activation& callee);

  // interpreter_cursors.cpp
  CursorState& get_open_cursor(const ast::Instruction& instruction);
  void open_cursor(const ast::Instruction& instruction, const Code& code);
  void fetch_row(const ast::Instruction& instruction);

  // interpreter_conditions.cpp
  // Publishes the conditions that the instruction at `position` has raised, and starts the handler
  // for them. An error unwinds the stack until it finds one.
  void handle_conditions(std::uint32_t position);
  bool try_start_handler(std::uint32_t position, const Condition& condition);
  void end_handler(Activation& activation);
  void signal_condition(const ast::Instruction& instruction, const Code& code);
  void read_diagnostics(const ast::Instruction& instruction, const Code& code);

  SessionContext& context_;
  CallStack& stack_;
  StepRunner& steps_;
  Dispatcher dispatcher_;
  Arena value_arena_;  // It is rewound after each instruction.
  Arena state_arena_;  // Likewise.
  EvaluationContext evaluation_;
  bool allows_direct_ = false;
  DirectExpressions rebound_expressions_;  // The values of an instruction may refer to them.
  std::uint32_t instruction_count_ = 0;    // Since the last step.
  std::optional<Condition> error_;         // The current instruction has failed with it.
  // Whether the next error is added to the last conditions, as no statement has run since them.
  bool keeps_conditions_ = false;
  ExecutionResult result_;
  OwnedValue return_value_;
};

}  // namespace tenantdb::sql
