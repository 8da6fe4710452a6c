#pragma once

#include <span>
#include <string_view>

#include "sql/parser/normalizer.h"
#include "sql/session/program_source.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {

// Routes statements to the code that runs them. It neither starts nor ends a statement. Methods
// throw SqlError, and their results are valid until the next call.
class Dispatcher {
 public:
  explicit Dispatcher(SessionContext& context) : context_(context) {}

  // Runs the first statement of `text`. `remaining_text` is as for parse_statement().
  const ExecutionResult& run_text(std::string_view text, std::span<const Value> parameters,
                                  std::string_view* remaining_text, ResultSink& sink);
  const ExecutionResult& run_prepared(const PreparedStatement& statement,
                                      std::span<const Value> parameters, ResultSink& sink);
  const ExecutionResult& run_statement(const ast::Statement& statement,
                                       std::span<const Value> parameters, ResultSink& sink);
  // A statement such as CALL only leaves a request. The caller runs it after the statement's end.
  void request_program(ProgramRequest program) {
    program_request_ = std::make_unique<ProgramRequest>(std::move(program));
  }
  std::unique_ptr<ProgramRequest> take_program_request() { return std::move(program_request_); }
  // Sends the result's columns to `sink`, unless that is null.
  PreparedStatement prepare_statement(std::string_view text, ResultSink* sink);

 private:
  // Resolves the statement's names, and sends its columns to `sink` unless that is null.
  void describe_statement(const ast::Statement& statement, ResultSink* sink);
  void describe_with_variables(const ast::SetStatement& statement, ResultSink* sink);
  const ExecutionResult& run_with_variables(const ast::SetStatement& statement,
                                            std::span<const Value> parameters, ResultSink& sink);
  const ExecutionResult& run_named(const ast::Execute& statement, ResultSink& sink);
  void run_command(const ast::Statement& statement, std::span<const Value> parameters,
                   ResultSink& sink);
  void request_anonymous_program(const ast::Statement& statement,
                                 std::span<const Value> parameters);
  void run_schema_change(const ast::Statement& statement);
  void prepare_named(const ast::Prepare& statement);
  PreparedStatement prepare_source(const ast::Expression& source);
  const PreparedStatement& get_named(std::string_view name, std::string_view operation) const;

  SessionContext& context_;
  NormalizedStatement normalized_;
  ExecutionResult result_;
  std::unique_ptr<ProgramRequest> program_request_;
};

}  // namespace tenantdb::sql
