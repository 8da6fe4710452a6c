#include "sql/statements/statement_runner.h"

#include <algorithm>
#include <new>

#include "sql/parser/parser.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxMessageLength = 511;

bool is_rollback(const ast::Statement& statement) {
  const auto* end = statement.try_as<ast::EndTransaction>();
  return end != nullptr && !end->is_commit;
}

// Whether what follows the statement's commit needs none of the session's locks and tables.
bool is_transaction_control(const ast::Statement& statement) {
  using enum ast::StatementKind;
  return std::ranges::count(
             std::array{kBegin, kEndTransaction, kSet, kLockTables, kUnlockTables, kFlush},
             statement.kind) != 0;
}

}  // namespace

// Returns true, or throws, if what a change of owner has left behind decides the reply to `text`.
bool StatementRunner::try_answer_from_recovery(std::string_view text) {
  RecoveryState& recovery = get_recovery();
  if (recovery.recovered_outcome && !recovery.recovered_outcome->empty()) [[unlikely]] {
    answer_with_outcome(text, *recovery.recovered_outcome);
    return true;
  }
  if (!recovery.has_lost_transaction && !recovery.has_lost_session_state) [[likely]] {
    return false;
  }
  get_or_throw(context_.get_transactions().check_ownership());
  const ast::Statement* const statement = try_parse_first_statement(text);
  if (recovery.recovered_outcome) {
    // The statement has committed the transaction, so error 1213 would be false.
    if (statement == nullptr || !is_transaction_control(*statement)) {
      reply_.outcome = Outcome::kClosed;
    }
    return reply_.outcome == Outcome::kClosed;
  }
  // A rollback asks for the loss of the transaction, but not for that of locks or tables.
  if (statement != nullptr && is_rollback(*statement)) {
    recovery.has_lost_transaction = false;
    return false;
  }
  report_loss();
  return true;
}

const ast::Statement* StatementRunner::try_parse_first_statement(std::string_view text) {
  try {
    std::string_view remaining_text;
    return &parse_statement(text, context_.get_dialect(), context_.get_arena(), &remaining_text);
  } catch (const SqlError&) {
    return nullptr;
  }
}

// Applications retry after error 1213. If a lost temporary table has hidden a base table, the
// retry would change that one, so the session ends.
void StatementRunner::report_loss() {
  const bool exposes_table = std::ranges::any_of(get_recovery().lost_tables, [&](auto& table) {
    return context_.get_catalog().find_table(table.database, table.name) != nullptr;
  });
  context_.get_transactions().roll_back();
  const bool has_lost_session_state = std::exchange(get_recovery(), {}).has_lost_session_state;
  record_error({ErrorNumber::kDeadlock,
                fmt::format("{} lost when the account changed servers; try restarting transaction",
                            has_lost_session_state
                                ? "The session's transaction, locks and temporary tables were"
                                : "The transaction was")});
  if (exposes_table) {
    reply_.outcome = Outcome::kClosed;
  }
}

void StatementRunner::answer_with_outcome(std::string_view text, std::string_view outcome) {
  context_.get_transactions().discard_transaction();
  std::optional<RestoredOutcome> restored = restore_outcome(context_, outcome);
  if (!restored || restored->remaining_text_bytes >= text.size()) {
    reply_.outcome = Outcome::kClosed;
    return;
  }
  restored_outcome_ = std::make_unique<RestoredOutcome>(std::move(*restored));
  record_result(restored_outcome_->result);
  reply_.encoded_rows = restored_outcome_->encoded_rows;
  reply_.remaining_text = text.substr(text.size() - restored_outcome_->remaining_text_bytes);
}

const Reply& StatementRunner::run_statement(ResultSink* sink, std::optional<std::string_view> text,
                                            Body body) {
  reply_ = {};
  sink_.start_statement(sink);
  bool has_run = false;
  try {
    context_.start_statement();
    if (text && context_.get_limits().max_statement_time == Duration::zero()) [[unlikely]] {
      throw_error(ErrorNumber::kStatementTimeout, "The account's limit on statement time is 0");
    }
    admit_input(text.value_or("").size());
    if (!text || !try_answer_from_recovery(*text)) {
      has_run = true;
      finish_statement(body());
    }
  } catch (const StorageError& error) {
    handle_failure(error, error.cause().code);
  } catch (const SqlError& error) {
    handle_failure(error, std::nullopt);
  } catch (const std::bad_alloc&) {
    handle_failure({ErrorNumber::kOutOfMemory, "Out of memory"}, std::nullopt);
  }
  if (!has_run && reply_.outcome == Outcome::kFailed && get_recovery().recovered_outcome)
      [[unlikely]] {
    reply_ = {.outcome = Outcome::kClosed};  // The error would deny the statement's commit.
  }
  reply_.warning_count = static_cast<std::uint16_t>(
      std::min<std::uint64_t>(context_.get_diagnostics().count(), UINT16_MAX));
  if (text && reply_.outcome != Outcome::kNotOwner && reply_.outcome != Outcome::kUnknown) {
    RecoveryState& recovery = get_recovery();
    recovery.recovered_outcome.reset();
    recovery.has_interrupted_locks &= context_.get_transactions().is_in_transaction();
  }
  context_.end_statement();
  return reply_;
}

void StatementRunner::finish_statement(const ExecutionResult* result) {
  context_.lift_memory_limits();
  context_.get_commit_description().result = result;
  context_.get_transactions().finish_statement();
  if (result != nullptr) {
    if (result->has_deferred_rows) {
      context_.get_executor().send_deferred_rows(sink_);
    }
    record_result(*result);
  }
}

void StatementRunner::record_result(const ExecutionResult& result) {
  if (result.requested_file) [[unlikely]] {
    reply_ = {.outcome = Outcome::kNeedsFile, .message = *result.requested_file};
    return;
  }
  context_.record_counts(result);
  reply_.affected_rows = result.affected_rows;
  reply_.insert_id = result.insert_id;
  reply_.message = result.info;
}

void StatementRunner::handle_failure(SqlError error, std::optional<ErrorCode> cause) {
  context_.lift_memory_limits();
  TransactionControl& transactions = context_.get_transactions();
  reply_ = {};
  if (cause != ErrorCode::kNotOwner && cause != ErrorCode::kOutcomeUnknown) {
    // Without a transaction, the error may come from a catalog cache that a move made stale.
    Result<void> aborted =
        transactions.has_used_main() || cause ? Result<void>() : transactions.check_ownership();
    if (aborted) {
      aborted = transactions.abort_statement(cause == ErrorCode::kDeadlock ||
                                             cause == ErrorCode::kAborted);
    }
    if (!aborted) {
      cause = aborted.error().code;
      error = StorageError(aborted.error());
    }
  }
  if (cause == ErrorCode::kNotOwner || cause == ErrorCode::kOutcomeUnknown) {
    context_.abandon_statement();
    reply_.outcome = cause == ErrorCode::kNotOwner ? Outcome::kNotOwner : Outcome::kUnknown;
  } else {
    failure_cause_ = cause;
    context_.restore_temporary_tables();
    record_error(std::move(error));
  }
}

// The interpreter records the error of a CALL's statement itself.
void StatementRunner::record_error(SqlError error) {
  const Condition& condition = reply_with_error(std::move(error));
  if (!context_.is_in_call()) {
    context_.get_diagnostics().add(condition);
  }
}

const Condition& StatementRunner::reply_with_error(SqlError error) {
  if (context_.has_timed_out() && (error.number() == ErrorNumber::kQueryInterrupted ||
                                   error.number() == ErrorNumber::kLockWaitTimeout)) {
    error = {ErrorNumber::kStatementTimeout,
             "Query execution was interrupted (max_statement_time exceeded)"};
  }
  error_ = {Severity::kError, error.number(),
            std::string(get_prefix(error.message(), kMaxMessageLength, Charset::kUtf8mb4)),
            error.get_signal_items()};
  context_.get_progress().counts.affected_rows = -1;
  reply_ = {.outcome = Outcome::kFailed,
            .error_code = static_cast<std::uint16_t>(error.number()),
            .sql_state = error_.get_sql_state(),
            .message = error_.message};
  return error_;
}

}  // namespace tenantdb::sql
