#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/programs/call_state.h"
#include "sql/programs/interpreter.h"
#include "sql/programs/step_log.h"
#include "sql/session/statement_runner.h"

namespace tenantdb::sql {

// Runs one CALL, compound statement or event as a series of requests. Between two of them the call
// is suspended, and its whole state is part of the session's exported state.
//
// Each SQL statement of the call is a step, which StatementRunner runs and recovers like a client's
// statement. The instructions between steps depend on that state alone. A request is one of these:
//
//   The first request       compiles the call, and runs no step.
//   A single step           may commit, end a transaction, send rows or act outside the session.
//   A batch of other steps  reads, or writes within an open transaction. A failed step ends it.
//
// So a request commits at most once, and only in a step that follows from the gateway's state. That
// is all that RequestMachine and RecoveryMachine assume about a statement. No method throws, except
// for prepare_call().
class CallRunner final : private StepRunner {
 public:
  CallRunner(SessionContext& context, StatementRunner& statements)
      : context_(context), statements_(statements) {}

  // Compiles `program` within the statement that has requested it. Throws SqlError.
  void prepare_call(ProgramRequest program);
  // Follows that statement if it has succeeded.
  const Reply& start_call(ResultSink& sink);
  const Reply& continue_call(ResultSink& sink);
  // Ends the call, if there is one. Returns whether it may have committed anything.
  bool abandon_call();
  // Call it before the session's state is replaced, and before a request of another kind.
  void forget_call();

  // Whether the running or last request has continued a call. Its inputs are then in the step log.
  bool has_continued_call() const { return has_continued_call_; }
  StepLog& get_step_log() { return log_; }
  const StepLog& get_step_log() const { return log_; }

 private:
  struct RequestState {
    ResultSink* sink = nullptr;
    // It has read nothing, so another owner would arrive at the same step.
    bool follows_from_state = true;
    bool accepts_steps = true;
    bool is_single_step = false;  // Of the next or running step.
    bool forbids_handlers = false;
    bool must_close = false;
  };
  // Ends the request before the current instruction.
  struct Suspension {
    Outcome outcome = Outcome::kSuspended;
  };

  void restore_call();
  const Reply& run_request();
  void suspend_call(Outcome outcome);
  void finish_call();
  void fail_call(const SqlError& error, bool is_in_diagnostics);
  void end_call();
  void record_final_state();
  const ExecutionResult* run_step_body(StepBody body, bool& is_deferred);
  void finish_step(const Reply& reply);

  // StepRunner.
  bool should_suspend(StepKind kind) override;
  void run_step(std::string_view text, StepBody body) override;
  bool is_handler_allowed(const SqlError& error) const override;
  void check_procedure(const CompiledProgram& procedure) override;
  void record_catalog_read() override { request_.follows_from_state = false; }
  void end_result_set() override;
  ResultSink& get_sink() override { return statements_.get_sink(); }

  SessionContext& context_;
  StatementRunner& statements_;
  // Both are unset after the end, and until an imported call has been decoded.
  std::unique_ptr<CallState> call_;
  std::unique_ptr<Interpreter> interpreter_;
  RequestState request_;
  StepLog log_{context_};
  bool has_continued_call_ = false;
  bool may_have_committed_ = false;    // Of the call that has ended last.
  std::optional<Outcome> owner_loss_;  // It follows the suspension of an interrupted batch.
};

}  // namespace tenantdb::sql
