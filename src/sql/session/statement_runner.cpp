#include "sql/session/statement_runner.h"

#include <algorithm>
#include <new>

#include "sql/parser/parser.h"
#include "sql/preemption.h"
#include "sql/session/crash_guard.h"
#include "sql/session/session_tracking.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxMessageLength = 511;
// Each time this much of a result has been sent, the account's time limit restarts.
constexpr std::size_t kProgressBytes = std::size_t{1} << 20;

bool is_transaction_end(StatementClass statement) {
  return statement == StatementClass::kCommit || statement == StatementClass::kRollback;
}

bool is_interruption(ErrorNumber number) {
  return number == ErrorNumber::kQueryInterrupted || number == ErrorNumber::kLockWaitTimeout ||
         number == ErrorNumber::kStatementTimeout;
}

std::uint16_t get_warning_count(SessionContext& context) {
  return static_cast<std::uint16_t>(
      std::min<std::uint64_t>(context.get_diagnostics().count(), UINT16_MAX));
}

}  // namespace

// Reports the progress of a large result.
class StatementRunner::TrackingSink final : public ResultSink {
 public:
  TrackingSink(SessionContext& context, const Reply& reply) : context_(context), reply_(reply) {}

  void start_statement(ResultSink* target) {
    target_ = target;
    unreported_bytes_ = 0;
  }

  void send_columns(std::span<const ResultColumn> columns, const ResultFormat& format) override {
    ResultFormat current_format = format;
    current_format.warning_count = get_warning_count(context_);
    current_format.has_more_statements = !reply_.remaining_text.empty();
    target_->send_columns(columns, current_format);
  }
  void send_row(std::span<const Value> row) override {
    std::size_t row_bytes = 0;
    for (const Value value : row) {
      row_bytes += sizeof(Value) + value.get_external_bytes().size();
    }
    if (row_bytes >= kLargeInputBytes) [[unlikely]] {
      admit_large_row(row_bytes);
    }
    target_->send_row(row);
    unreported_bytes_ += row_bytes;
    if (unreported_bytes_ >= kProgressBytes) [[unlikely]] {
      unreported_bytes_ = 0;
      if (!target_->discards_rows()) {
        context_.get_timer().restart_account_time_limit();
      }
      pass_preemption_point();
    }
  }
  bool encode_rows(absl::FunctionRef<void(ResultSink&)> send_rows, std::string& output) override {
    return target_->encode_rows(send_rows, output);
  }
  bool accepts_out_parameters() const override { return target_->accepts_out_parameters(); }

 private:
  void admit_large_row(std::size_t row_bytes) const {
    if (row_bytes > context_.get_memory_limits().get_max_row_bytes()) {
      throw_error(ErrorNumber::kOutOfMemory,
                  "Out of memory: a result row of {} bytes exceeds the limit of {} bytes",
                  row_bytes, context_.get_memory_limits().get_max_row_bytes());
    }
    admit_input(row_bytes);
  }

  SessionContext& context_;
  const Reply& reply_;
  std::size_t unreported_bytes_ = 0;
  ResultSink* target_ = nullptr;
};

StatementRunner::StatementRunner(SessionContext& context)
    : context_(context), sink_(std::make_unique<TrackingSink>(context, reply_)) {
  context_.get_transactions().set_outcome_encoder(
      [this] { return encode_outcome(context_, *sink_, reply_.remaining_text.size()); });
}

StatementRunner::~StatementRunner() = default;

ResultSink& StatementRunner::get_sink() {
  return *sink_;
}

void StatementRunner::set_sink(ResultSink* sink) {
  sink_->start_statement(sink);
}

bool StatementRunner::try_answer_from_recovery(std::string_view text) {
  RecoveryMachine& recovery = get_recovery();
  StatementClass statement = StatementClass::kOther;
  if (recovery.has_loss() && recovery.get_state().commit != RecoveredCommit::kStatement)
      [[unlikely]] {
    statement = classify_statement(text);
  }
  switch (recovery.select_action(statement)) {
    case RecoveryAction::kRun:
      return false;
    case RecoveryAction::kSendStoredReply:
      answer_with_outcome(text, recovery.get_state().stored_reply);
      break;
    case RecoveryAction::kReportLoss:
      report_loss();
      break;
    case RecoveryAction::kClose:
      reply_.outcome = Outcome::kClosed;
      break;
  }
  return true;
}

StatementClass StatementRunner::classify_statement(std::string_view text) {
  using enum ast::StatementKind;
  try {
    std::string_view remaining_text;
    const ast::Statement& statement =
        parse_statement(text, context_.get_dialect(), context_.get_arena(), &remaining_text);
    if (const auto* end = statement.try_as<ast::EndTransaction>()) {
      return end->is_commit ? StatementClass::kCommit : StatementClass::kRollback;
    }
    constexpr std::array kControlKinds{kBegin, kSet, kLockTables, kUnlockTables, kFlush};
    return std::ranges::count(kControlKinds, statement.kind) != 0
               ? StatementClass::kTransactionControl
               : StatementClass::kOther;
  } catch (const SqlError&) {
    return StatementClass::kOther;
  }
}

// Applications retry after error 1213. If a lost temporary table has hidden a base table, the
// retry would change that one, so the session ends.
void StatementRunner::report_loss() {
  const bool exposes_table =
      std::ranges::any_of(get_recovery().get_state().lost_tables, [&](auto& table) {
        return context_.get_catalog().find_table(table.database, table.name) != nullptr;
      });
  context_.get_transactions().roll_back();
  const bool has_lost_session_state = get_recovery().get_state().has_lost_session_state;
  get_recovery().record_loss_report();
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
  restored_outcome_.reset();
  failure_cause_.reset();
  set_sink(sink);
  bool has_run = false;
  try {
    context_.start_statement();
    // A COMMIT or ROLLBACK ignores KILL QUERY: after error 1317, some clients would repeat the
    // statement, and others the transaction. Only a kill that a resumption finds stays in effect.
    if (context_.get_timer().is_cancelled() &&
        (get_recovery().is_resumed() || !text || !context_.get_host().is_statement_killed() ||
         !is_transaction_end(classify_statement(*text)))) [[unlikely]] {
      context_.get_timer().check_interrupt();
    }
    if (text && context_.get_session_login().get_limits().max_statement_time == Duration::zero())
        [[unlikely]] {
      throw_error(ErrorNumber::kStatementTimeout, "The account's limit on statement time is 0");
    }
    admit_input(text.value_or("").size());
    if (!text || !try_answer_from_recovery(*text)) {
      const CrashGuard guard(text.value_or(""));
      has_run = true;
      repeat_interruption();
      finish_statement(body());
    }
  } catch (const StorageError& error) {
    handle_failure(error, error.cause().code);
  } catch (const SqlError& error) {
    // Clients take any reply to COMMIT or ROLLBACK for the end of the transaction.
    const bool aborts_transaction = !has_run && text && is_interruption(error.number()) &&
                                    is_transaction_end(classify_statement(*text));
    handle_failure(error, aborts_transaction ? std::optional(ErrorCode::kAborted) : std::nullopt);
  } catch (const std::bad_alloc&) {
    handle_failure({ErrorNumber::kOutOfMemory, "Out of memory"}, std::nullopt);
  }
  if (!has_run && reply_.outcome == Outcome::kFailed && get_recovery().has_commit() &&
      get_recovery().forbids_error(classify_statement(text.value_or("")))) [[unlikely]] {
    reply_ = {.outcome = Outcome::kClosed};  // The error would deny the statement's commit.
  }
  reply_.warning_count = get_warning_count(context_);
  if (text && reply_.outcome != Outcome::kNotOwner && reply_.outcome != Outcome::kUnknown) {
    get_recovery().record_reply(context_.get_transactions().is_in_transaction());
  }
  context_.end_statement();
  return reply_;
}

// A replayed statement that was cancelled or had timed out fails at once. It had kept no write.
void StatementRunner::repeat_interruption() {
  const StatementRecord& inputs = context_.get_inputs();
  if (context_.is_replaying() && inputs.get_interruption()) [[unlikely]] {
    txn::Transaction& transaction = context_.get_transactions().get_main_transaction();
    if (inputs.get_transaction_inputs().snapshot) {
      get_or_throw(transaction.prepare_snapshot());
    }
    throw SqlError(*inputs.get_interruption());
  }
}

void StatementRunner::finish_statement(const ExecutionResult* result) {
  context_.get_memory_limits().lift_limits();
  context_.get_commit_description().result = result;
  context_.get_transactions().finish_statement();
  if (result != nullptr) {
    if (result->has_deferred_rows) {
      send_deferred_rows();
    }
    record_result(*result);
  }
}

void StatementRunner::send_deferred_rows() {
  if (!context_.get_transactions().is_writing_statement()) {
    context_.get_memory_limits().apply_limits();
  }
  try {
    context_.get_executor().send_deferred_rows(*sink_);
  } catch (const SqlError& error) {
    // Error 1317 comes from the sink, which does not deliver it.
    if (!context_.get_transactions().is_writing_statement() ||
        error.number() == ErrorNumber::kQueryInterrupted) {
      throw;
    }
    reply_.outcome = Outcome::kClosed;  // The error would deny the statement's writes.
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
  if (!result.has_result_set && context_.get_step_number() == 0) {
    reply_.is_constant_set = result.is_constant_set;
    reply_.changes = take_session_changes(context_);
  }
}

void StatementRunner::handle_failure(SqlError error, std::optional<ErrorCode> cause) {
  context_.get_memory_limits().lift_limits();
  TransactionControl& transactions = context_.get_transactions();
  reply_ = {};
  if (cause != ErrorCode::kNotOwner && cause != ErrorCode::kOutcomeUnknown) {
    const Result<void> aborted =
        transactions.abort_statement(cause == ErrorCode::kDeadlock || cause == ErrorCode::kAborted);
    if (!aborted) {
      cause = aborted.error().code;
      error = StorageError(aborted.error());
    }
  }
  if (cause == ErrorCode::kNotOwner || cause == ErrorCode::kOutcomeUnknown) {
    context_.abandon_statement();
    reply_.outcome = cause == ErrorCode::kNotOwner && !transactions.has_committed_statement()
                         ? Outcome::kNotOwner
                         : Outcome::kUnknown;
  } else {
    failure_cause_ = cause;
    context_.get_settings_store().restore_temporary_tables();
    record_error(std::move(error));
  }
}

SqlError StatementRunner::convert_timeout(SqlError error) const {
  if (context_.get_timer().has_timed_out() && (error.number() == ErrorNumber::kQueryInterrupted ||
                                               error.number() == ErrorNumber::kLockWaitTimeout)) {
    error = {ErrorNumber::kStatementTimeout,
             "Query execution was interrupted (max_statement_time exceeded)"};
  }
  return error;
}

void StatementRunner::record_error(SqlError error) {
  error = convert_timeout(std::move(error));
  context_.get_inputs().get_undo_record().has_failed = true;
  if (is_interruption(error.number()) && error.get_signal_items().empty()) {
    context_.get_inputs().set_interruption(error);
    // A replay does not run the statement, and must not continue without its locks.
    if (context_.get_inputs().get_transaction_inputs().has_taken_row_locks) {
      context_.get_inputs().record_effect("row locks");
    }
  }
  reply_with_error(std::move(error));
  if (context_.get_step_number() == 0) {  // The interpreter records the error of a step itself.
    context_.get_diagnostics().add(error_);
  }
}

const Condition& StatementRunner::reply_with_error(SqlError error) {
  error = convert_timeout(std::move(error));
  error_ = {Severity::kError, error.number(),
            std::string(get_prefix(error.message(), kMaxMessageLength, Charset::kUtf8mb4)),
            error.get_signal_items()};
  context_.get_progress().counts.affected_rows = {-1};
  reply_ = {.outcome = Outcome::kFailed,
            .error_code = static_cast<std::uint16_t>(error.number()),
            .sql_state = error_.get_sql_state(),
            .message = error_.message};
  return error_;
}

}  // namespace tenantdb::sql
