#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/statements/statement_outcome.h"
#include "sql/statements/tracking_sink.h"

namespace tenantdb::sql {

// Starts and ends the statements of a session, and turns their results and errors into replies.
class StatementRunner {
 public:
  // It runs the statement, and returns null if that has no result.
  using Body = absl::FunctionRef<const ExecutionResult*()>;

  explicit StatementRunner(SessionContext& context) : context_(context), sink_(context) {}

  // `text` is absent for a protocol command. Never throws.
  const Reply& run_statement(ResultSink* sink, std::optional<std::string_view> text, Body body);
  // A body sends its rows to this sink.
  ResultSink& get_sink() { return sink_; }
  void set_sink(ResultSink* sink) { sink_.start_statement(sink); }
  Reply& get_reply() { return reply_; }
  // See statement_outcome.h.
  std::string encode_outcome() {
    return sql::encode_outcome(context_, sink_, reply_.remaining_text.size());
  }

  // Sets the reply, and returns the condition for the caller to record.
  const Condition& reply_with_error(SqlError error);
  // Both describe the last failure.
  const Condition& get_error() const { return error_; }
  std::optional<ErrorCode> get_failure_cause() const { return failure_cause_; }

 private:
  RecoveryState& get_recovery() { return context_.get_progress().recovery; }
  bool try_answer_from_recovery(std::string_view text);
  const ast::Statement* try_parse_first_statement(std::string_view text);
  void report_loss();
  void answer_with_outcome(std::string_view text, std::string_view outcome);
  void finish_statement(const ExecutionResult* result);
  void record_result(const ExecutionResult& result);
  void handle_failure(SqlError error, std::optional<ErrorCode> cause);
  void record_error(SqlError error);

  SessionContext& context_;
  TrackingSink sink_;
  Reply reply_;
  Condition error_{};
  std::optional<ErrorCode> failure_cause_;
  std::unique_ptr<RestoredOutcome> restored_outcome_;  // `reply_` may point into it.
};

}  // namespace tenantdb::sql
