#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/programs/call_state.h"
#include "sql/programs/interpreter.h"
#include "sql/statements/statement_runner.h"

namespace tenantdb::sql {

// Runs one CALL, compound statement or event. Each step is a statement of the session, so a
// move or a failover treats it as it treats any other, and the call then continues with the next.
//
// A call spans one or more requests. A request ends with Outcome::kSuspended wherever the gateway
// must have the call's state before the next step; journal/stored-programs.md has the reasons.
class CallRunner final : private StepRunner {
 public:
  CallRunner(SessionContext& context, StatementRunner& statements)
      : context_(context), statements_(statements) {}

  // Compiles `program` within the statement that has returned it, and throws SqlError. The gateway
  // has the settings of `settings_version`.
  void prepare_call(ProgramRequest program, ResultSink& sink, std::uint64_t settings_version);
  // Both take the text of the client's command. The first follows that statement, and the second
  // starts a later request.
  const Reply& start_call(std::string_view text);
  const Reply& continue_call(std::string_view text, ResultSink& sink);
  // Ends the call if it is running. Returns whether it may have committed anything.
  bool abandon_call();

  // Returns what a commit of the current step stores in place of the step's own `outcome`.
  std::string encode_checkpoint(const std::string& outcome);

  // These two describe the earlier steps of the last request; see Session.
  bool is_replayable() const { return request_.is_replayable && !request_.has_ended_transaction; }
  bool needs_unbroken_locks() const { return request_.needs_unbroken_locks; }

 private:
  struct RequestState {
    ResultSink* sink = nullptr;
    std::uint64_t settings_version = 0;  // The gateway has these settings.
    std::size_t step_count = 0;
    std::size_t stored_bytes = 0;
    std::size_t checkpoint_bytes = 0;
    bool starts_with_begin = false;
    bool has_sent_result = false;
    bool has_ended_transaction = false;
    bool is_replayable = true;
    bool needs_unbroken_locks = false;
    bool forbids_handlers = false;
    bool has_interrupted_step = false;
  };

  void decode_call();
  const Reply& run_request(std::string_view text);
  void suspend_call(Outcome outcome);
  void finish_call(std::string_view text);
  void fail_call(const SqlError& error, bool is_in_diagnostics);
  void handle_change_of_owner(ErrorCode cause);
  void end_call();
  void end_result_set(std::uint64_t warning_count);
  std::size_t get_exported_bytes() const;

  // StepRunner.
  bool should_suspend(StepKind kind) override;
  void run_step(std::string_view text, StepBody body) override;
  bool is_handler_allowed(const SqlError& error) const override;
  void check_procedure(const CompiledProgram& procedure) override;
  void note_stored_bytes(std::size_t byte_count) override { request_.stored_bytes += byte_count; }
  ResultSink& get_sink() override { return statements_.get_sink(); }

  SessionContext& context_;
  StatementRunner& statements_;
  // Both are unset after the end, and until an imported call has been decoded.
  std::optional<CallState> call_;
  std::optional<Interpreter> interpreter_;
  RequestState request_;
  bool has_committed_ = false;   // It is set at the end.
  bool has_left_owner_ = false;  // The call can continue only in a new session.
};

}  // namespace tenantdb::sql
