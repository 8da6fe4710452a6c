#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/session/session_context.h"
#include "sql/session/statement_outcome.h"

namespace tenantdb::sql {

// Starts, commits or undoes one statement at a time, carries out RecoveryMachine's action for it,
// and makes its reply.
class StatementRunner {
 public:
  // Does the statement's work. Returns null if that has no result, and may throw SqlError.
  using Body = absl::FunctionRef<const ExecutionResult*()>;

  explicit StatementRunner(SessionContext& context);
  ~StatementRunner();

  // `text` is absent for a protocol command. Does not throw.
  const Reply& run_statement(ResultSink* sink, std::optional<std::string_view> text, Body body);

  // For the body: the reply so far, and what stands in for `sink`.
  Reply& get_reply() { return reply_; }
  ResultSink& get_sink();

  // For CallRunner.
  void set_sink(ResultSink* sink);
  // Replaces the reply. The result is valid as long as that.
  const Condition& reply_with_error(SqlError error);
  // These describe the last statement. The results are empty unless it had committed earlier.
  const Condition& get_error() const { return error_; }
  std::optional<ErrorCode> get_failure_cause() const { return failure_cause_; }
  std::string_view get_restored_step_results() const {
    return restored_outcome_ ? restored_outcome_->step_results : std::string_view();
  }

 private:
  class TrackingSink;

  RecoveryMachine& get_recovery() { return context_.get_progress().recovery; }
  // Returns false for RecoveryAction::kRun.
  bool try_answer_from_recovery(std::string_view text);
  StatementClass classify_statement(std::string_view text);
  void report_loss();
  void answer_with_outcome(std::string_view text, std::string_view outcome);
  void repeat_interruption();
  void finish_statement(const ExecutionResult* result);
  void send_deferred_rows();
  void record_result(const ExecutionResult& result);
  void handle_failure(SqlError error, std::optional<ErrorCode> cause);
  SqlError convert_timeout(SqlError error) const;
  void record_error(SqlError error);

  SessionContext& context_;
  const std::unique_ptr<TrackingSink> sink_;
  Reply reply_;
  Condition error_{};
  std::optional<ErrorCode> failure_cause_;
  std::unique_ptr<RestoredOutcome> restored_outcome_;  // `reply_` may point into it.
};

}  // namespace tenantdb::sql
