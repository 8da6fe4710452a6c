#include "sql/session.h"

#include <algorithm>
#include <new>

#include "sql/inspect/catch_errors.h"
#include "sql/parser/parser.h"
#include "sql/preemption.h"
#include "sql/session/account_defaults.h"
#include "sql/session/commands.h"
#include "sql/session/crash_guard.h"
#include "sql/session/dispatcher.h"
#include "sql/session/exported_state.pb.h"
#include "sql/session/session_context.h"
#include "sql/session/session_tracking.h"
#include "sql/session/statement_outcome.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxMessageLength = 511;
// Each time this much of a result has been sent, the account's time limit restarts.
constexpr std::size_t kProgressBytes = std::size_t{1} << 20;

bool is_rollback(const ast::Statement& statement) {
  const auto* end = statement.try_as<ast::EndTransaction>();
  return end != nullptr && !end->is_commit;
}

bool is_transaction_end(const ast::Statement* statement) {
  return statement != nullptr && statement->kind == ast::StatementKind::kEndTransaction;
}

// Whether what follows the statement's commit needs none of the session's locks and tables.
bool is_transaction_control(const ast::Statement* statement) {
  using enum ast::StatementKind;
  return statement != nullptr && std::ranges::count(std::array{kBegin, kEndTransaction, kSet,
                                                               kLockTables, kUnlockTables, kFlush},
                                                    statement->kind) != 0;
}

bool is_interruption(ErrorNumber number) {
  return number == ErrorNumber::kQueryInterrupted || number == ErrorNumber::kLockWaitTimeout ||
         number == ErrorNumber::kStatementTimeout;
}

std::uint16_t get_warning_count(SessionContext& context) {
  return static_cast<std::uint16_t>(
      std::min<std::uint64_t>(context.get_diagnostics().count(), UINT16_MAX));
}

// Reports the progress of a large result.
class TrackingSink final : public ResultSink {
 public:
  explicit TrackingSink(SessionContext& context) : context_(context) {}

  void start_statement(ResultSink* target) {
    target_ = target;
    unreported_bytes_ = 0;
  }

  void send_columns(std::span<const ResultColumn> columns, const ResultFormat& format) override {
    ResultFormat current_format = format;
    current_format.warning_count = get_warning_count(context_);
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
      context_.restart_account_time_limit();
      pass_preemption_point();
    }
  }
  bool encode_rows(absl::FunctionRef<void(ResultSink&)> send_rows, std::string& output) override {
    return target_->encode_rows(send_rows, output);
  }

 private:
  void admit_large_row(std::size_t row_bytes) const {
    if (row_bytes > context_.get_max_row_bytes()) {
      throw_error(ErrorNumber::kOutOfMemory,
                  "Out of memory: a result row of {} bytes exceeds the limit of {} bytes",
                  row_bytes, context_.get_max_row_bytes());
    }
    admit_input(row_bytes);
  }

  SessionContext& context_;
  std::size_t unreported_bytes_ = 0;
  ResultSink* target_ = nullptr;
};

class LocalSession final : public Session {
 public:
  LocalSession(Dependencies dependencies, SessionIdentity identity)
      : context_(std::move(dependencies), std::move(identity)),
        dispatcher_(context_),
        sink_(context_) {
    context_.get_transactions().set_outcome_encoder(
        [this] { return encode_outcome(context_, sink_, reply_.remaining_text.size()); });
  }

  void set_authentication(Authentication authentication) override {
    context_.set_authentication(std::move(authentication));
  }

  const Authentication& get_authentication() const override {
    return context_.get_authentication();
  }

  const Reply& execute(std::string_view text, bool allows_multiple, ResultSink& sink) override {
    return run_statement(&sink, text, [&] {
      return &dispatcher_.run_text(text, {}, allows_multiple ? &reply_.remaining_text : nullptr,
                                   sink_);
    });
  }

  void set_local_file(std::string_view contents) override { context_.set_local_file(contents); }

  const Reply& execute_prepared(const PreparedStatement& statement,
                                std::span<const Value> parameters, ResultSink& sink) override {
    return run_statement(&sink, statement.text,
                         [&] { return &dispatcher_.run_prepared(statement, parameters, sink_); });
  }

  const Reply& prepare(std::string_view text, PreparedStatement& statement,
                       ResultSink& sink) override {
    return run_statement(&sink, std::nullopt, [&]() -> const ExecutionResult* {
      context_.get_transactions().avoid_implicit_begin();
      const CrashGuard guard(text);
      statement = dispatcher_.prepare_statement(text, &sink_);
      return nullptr;
    });
  }

  const Reply& use_database(std::string_view name) override {
    return run_statement(nullptr, std::nullopt, [&]() -> const ExecutionResult* {
      context_.confirm_ownership();
      sql::use_database(context_,
                        convert_code_page_to_utf8(name, context_.get_variables().client_charset,
                                                  context_.get_arena()));
      reply_.changes = take_session_changes(context_);
      return nullptr;
    });
  }

  Result<void> load_account_defaults(bool is_interactive) override {
    return catch_errors([&] {
      const auto catalog = CatalogCache::get_current(context_.get_transactions().get_manager());
      const bool has_collation = find_collation(context_.get_identity().collation_id) != nullptr;
      inherit_defaults(get_cached_defaults(*catalog), {has_collation, is_interactive},
                       context_.change_settings().variables);
    });
  }

  void reset() override { context_.reset(); }
  void cancel() override { context_.cancel(); }
  void cancel_all_statements() override { context_.cancel_all_statements(); }
  bool is_waiting() const override { return context_.is_waiting(); }

  Duration get_interrupted_duration() const override {
    const auto& statement = context_.get_progress().recovery.interrupted_statement;
    return statement ? statement->elapsed : Duration::zero();
  }

  SessionStatus get_status() const override {
    const TransactionControl& transactions = context_.get_transactions();
    const SystemVariables& variables = context_.get_variables();
    return {transactions.is_in_transaction(),
            transactions.is_in_transaction() && transactions.is_read_only(),
            variables.is_autocommit,
            variables.sql_mode.has(SqlMode::kNoBackslashEscapes),
            variables.sql_mode.has(SqlMode::kAnsiQuotes),
            transactions.has_session_transaction()};
  }

  std::string_view get_database() const override { return context_.get_settings().database; }
  Charset get_client_charset() const override { return context_.get_variables().client_charset; }

  Duration get_wait_timeout() const override {
    const std::uint64_t seconds = context_.get_variables().wait_timeout_seconds;
    return std::chrono::seconds(seconds != 0 ? seconds
                                             : context_.get_options().wait_timeout_seconds);
  }

  Duration get_write_timeout() const override {
    // Imported values are not clamped.
    return std::chrono::seconds(
        std::min<std::uint64_t>(context_.get_variables().write_timeout_seconds, UINT32_MAX));
  }

  std::uint64_t get_settings_version() const override { return context_.get_settings_version(); }

  void export_settings(std::string& output) const override {
    exported::Settings message;
    encode_settings(context_.get_settings(), message);
    encode_authentication(context_.get_authentication(), message);
    message.AppendToString(&output);
  }

  void export_progress(std::string& output) const override {
    exported::Progress message;
    encode_progress(context_.get_progress(), message);
    context_.get_transactions().export_state(message);
    message.AppendToString(&output);
  }

  Result<void> import_state(std::string_view settings, std::string_view progress,
                            bool may_be_outdated) override {
    statement_after_replay_ = std::move(get_recovery().interrupted_statement);
    try {
      context_.clear_state();
      const auto message = parse_exported<exported::Settings>(settings);
      decode_settings(message, context_.change_settings());
      context_.set_authentication(decode_authentication(message));
      return import_progress(parse_exported<exported::Progress>(progress), may_be_outdated);
    } catch (const SqlError& error) {
      return make_error(ErrorCode::kInvalidArgument, "session state is invalid: {}",
                        error.message());
    }
  }

  void release_transactions(bool is_resumable) override {
    if (is_resumable) {
      context_.get_transactions().park_transactions();
    } else {
      context_.get_transactions().reset();
    }
  }

  Sequence get_last_commit_sequence() const override {
    return context_.get_transactions().get_last_commit_sequence();
  }

  void set_recovered_outcome(std::string outcome) override {
    get_recovery().recovered_outcome = std::move(outcome);
    get_recovery().interrupted_statement.reset();  // A commit can no longer be cancelled.
    get_recovery().has_lost_transaction = false;
  }

  bool has_recovered_outcome() const override {
    return context_.get_progress().recovery.recovered_outcome.has_value();
  }

  TransactionId get_transaction_id() const override {
    return context_.get_transactions().get_transaction_id();
  }

  void export_inputs(std::string& output) const override {
    context_.get_inputs().export_inputs(output);
  }

  bool is_statement_replayable() const override {
    return !context_.get_transactions().has_external_effect() &&
           !context_.get_progress().recovery.has_lost_transaction;
  }

  bool repeat_with_inputs(std::string_view inputs, bool is_replay) override {
    try {
      context_.get_inputs().import_inputs(inputs);
    } catch (const SqlError&) {
      return false;
    }
    context_.get_inputs().get_transaction_inputs().has_interrupted_locks =
        !is_replay && get_recovery().has_interrupted_locks;
    context_.get_inputs().get_transaction_inputs().is_undone = is_replay && is_replay_undone_;
    context_.set_replaying(is_replay);
    return true;
  }

  void discard_inputs() override {
    context_.get_inputs().discard_import();
    context_.set_replaying(false);
  }

  bool has_same_effects() const override { return context_.get_inputs().has_same_effects(); }

  bool needs_replay() const override {
    const RecoveryState& recovery = context_.get_progress().recovery;
    return recovery.has_lost_transaction && !recovery.has_lost_session_state &&
           !context_.get_transactions().has_session_transaction();
  }

  void begin_replay() override { get_recovery().has_lost_transaction = false; }
  void set_replay_undone(bool is_undone) override { is_replay_undone_ = is_undone; }

  bool needs_unbroken_locks() const override {
    return context_.get_inputs().get_transaction_inputs().needs_unbroken_locks;
  }

  bool proves_locks_unused(TransactionId lost_id, Sequence known_sequence) const override {
    return context_.get_transactions().proves_locks_unused(lost_id, known_sequence);
  }

  void end_replay(bool has_lost_locks) override {
    get_recovery().has_interrupted_locks = has_lost_locks || had_interrupted_locks_;
    get_recovery().interrupted_statement = std::exchange(statement_after_replay_, std::nullopt);
  }

 private:
  RecoveryState& get_recovery() { return context_.get_progress().recovery; }

  Result<void> import_progress(const exported::Progress& message, bool may_be_outdated) {
    context_.get_progress() = decode_progress(message);
    TDB_ASSIGN(const auto losses,
               context_.get_transactions().import_state(message, may_be_outdated));
    RecoveryState& recovery = get_recovery();
    if (!recovery.interrupted_statement && !may_be_outdated) {
      context_.get_transactions().cancel_lock_reservations();
    }
    had_interrupted_locks_ |= recovery.has_interrupted_locks;
    recovery.has_lost_transaction |= losses.has_lost_main;
    if (losses.has_lost_session) {
      context_.note_session_state_loss();
    }
    return {};
  }

  // Returns true, or throws, if what a change of owner has left behind decides the reply to `text`.
  bool try_answer_from_recovery(std::string_view text) {
    RecoveryState& recovery = get_recovery();
    if (recovery.recovered_outcome && !recovery.recovered_outcome->empty()) [[unlikely]] {
      answer_with_outcome(text, *recovery.recovered_outcome);
      return true;
    }
    if (!recovery.has_lost_transaction && !recovery.has_lost_session_state) [[likely]] {
      return false;
    }
    get_or_throw(context_.get_transactions().check_ownership());
    if (recovery.recovered_outcome) {
      // The statement has committed the transaction, so error 1213 would be false.
      if (!is_transaction_control(try_parse_first_statement(text))) {
        reply_.outcome = Outcome::kClosed;
      }
      return reply_.outcome == Outcome::kClosed;
    }
    const ast::Statement* const statement = try_parse_first_statement(text);
    // A rollback asks for the loss of the transaction, but not for that of locks or tables.
    if (statement != nullptr && is_rollback(*statement)) {
      recovery.has_lost_transaction = false;
      return false;
    }
    report_loss();
    return true;
  }

  const ast::Statement* try_parse_first_statement(std::string_view text) {
    try {
      std::string_view remaining_text;
      return &parse_statement(text, context_.get_dialect(), context_.get_arena(), &remaining_text);
    } catch (const SqlError&) {
      return nullptr;
    }
  }

  // Applications retry after error 1213. If a lost temporary table has hidden a base table, the
  // retry would change that one, so the session ends.
  void report_loss() {
    const bool exposes_table = std::ranges::any_of(get_recovery().lost_tables, [&](auto& table) {
      return context_.get_catalog().find_table(table.database, table.name) != nullptr;
    });
    context_.get_transactions().roll_back();
    const bool has_lost_session_state = std::exchange(get_recovery(), {}).has_lost_session_state;
    record_error(
        {ErrorNumber::kDeadlock,
         fmt::format("{} lost when the account changed servers; try restarting transaction",
                     has_lost_session_state
                         ? "The session's transaction, locks and temporary tables were"
                         : "The transaction was")});
    if (exposes_table) {
      reply_.outcome = Outcome::kClosed;
    }
  }

  void answer_with_outcome(std::string_view text, std::string_view outcome) {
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

  // `text` is absent for a protocol command. `body` returns null if it has no result.
  template <typename Body>
  const Reply& run_statement(ResultSink* sink, std::optional<std::string_view> text, Body body) {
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
                                      is_transaction_end(try_parse_first_statement(*text));
      handle_failure(error, aborts_transaction ? std::optional(ErrorCode::kAborted) : std::nullopt);
    } catch (const std::bad_alloc&) {
      handle_failure({ErrorNumber::kOutOfMemory, "Out of memory"}, std::nullopt);
    }
    if (!has_run && reply_.outcome == Outcome::kFailed && has_recovered_outcome() &&
        (!get_recovery().recovered_outcome->empty() ||
         is_transaction_control(try_parse_first_statement(text.value_or(""))))) [[unlikely]] {
      reply_ = {.outcome = Outcome::kClosed};  // The error would deny the statement's commit.
    }
    reply_.warning_count = get_warning_count(context_);
    if (text && reply_.outcome != Outcome::kNotOwner && reply_.outcome != Outcome::kUnknown) {
      RecoveryState& recovery = get_recovery();
      recovery.recovered_outcome.reset();
      recovery.has_interrupted_locks &= context_.get_transactions().is_in_transaction();
    }
    context_.end_statement();
    return reply_;
  }

  // A replayed statement that was cancelled or had timed out fails at once. It had kept no write.
  void repeat_interruption() {
    const StatementInputs& inputs = context_.get_inputs();
    if (context_.is_replaying() && inputs.get_interruption()) [[unlikely]] {
      txn::Transaction& transaction = context_.get_transaction();
      if (inputs.get_transaction_inputs().snapshot) {
        get_or_throw(transaction.prepare_snapshot());
      }
      throw SqlError(*inputs.get_interruption());
    }
  }

  void finish_statement(const ExecutionResult* result) {
    context_.lift_memory_limits();
    context_.get_commit_description().result = result;
    context_.get_transactions().finish_statement();
    if (result != nullptr) {
      if (result->has_deferred_rows) {
        send_deferred_rows();
      }
      record_result(*result);
    }
  }

  void send_deferred_rows() {
    if (!context_.get_transactions().is_writing_statement()) {
      context_.apply_memory_limits();
    }
    try {
      context_.get_executor().send_deferred_rows(sink_);
    } catch (const SqlError& error) {
      // Error 1317 comes from the sink, which does not deliver it.
      if (!context_.get_transactions().is_writing_statement() ||
          error.number() == ErrorNumber::kQueryInterrupted) {
        throw;
      }
      reply_.outcome = Outcome::kClosed;  // The error would deny the statement's writes.
    }
  }

  void record_result(const ExecutionResult& result) {
    if (result.requested_file) [[unlikely]] {
      reply_ = {.outcome = Outcome::kNeedsFile, .message = *result.requested_file};
      return;
    }
    RowCounts& counts = context_.get_progress().counts;
    counts.affected_rows =
        result.has_result_set ? -1 : static_cast<std::int64_t>(result.affected_rows);
    counts.found_rows = result.found_rows.value_or(counts.found_rows);
    if (result.generated_id != 0) {
      counts.last_insert_id = result.generated_id;
    }
    reply_.affected_rows = result.affected_rows;
    reply_.insert_id = result.insert_id;
    reply_.message = result.info;
    if (!result.has_result_set) {
      reply_.changes = take_session_changes(context_);
    }
  }

  void handle_failure(SqlError error, std::optional<ErrorCode> cause) {
    context_.lift_memory_limits();
    TransactionControl& transactions = context_.get_transactions();
    reply_ = {};
    if (cause != ErrorCode::kNotOwner && cause != ErrorCode::kOutcomeUnknown) {
      Result<void> aborted = transactions.check_ownership();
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
      if (transactions.has_committed_transaction()) {
        get_recovery().recovered_outcome.emplace();
      }
      reply_.outcome = cause == ErrorCode::kNotOwner && !transactions.has_committed_statement()
                           ? Outcome::kNotOwner
                           : Outcome::kUnknown;
    } else {
      record_error(std::move(error));
    }
  }

  void record_error(SqlError error) {
    if (context_.has_timed_out() && (error.number() == ErrorNumber::kQueryInterrupted ||
                                     error.number() == ErrorNumber::kLockWaitTimeout)) {
      error = {ErrorNumber::kStatementTimeout,
               "Query execution was interrupted (max_statement_time exceeded)"};
    }
    context_.get_inputs().get_undo_record().has_failed = true;
    if (is_interruption(error.number())) {
      context_.get_inputs().set_interruption(error);
      // A replay does not run the statement, and must not continue without its locks.
      if (context_.get_inputs().get_transaction_inputs().has_taken_row_locks) {
        context_.get_inputs().record_effect("row locks");
      }
    }
    error_message_ = get_prefix(error.message(), kMaxMessageLength, Charset::kUtf8mb4);
    context_.get_diagnostics().add(Severity::kError, error.number(), error_message_);
    context_.get_progress().counts.affected_rows = -1;
    reply_ = {.outcome = Outcome::kFailed,
              .error_code = static_cast<std::uint16_t>(error.number()),
              .sql_state = get_sql_state(error.number()),
              .message = error_message_};
  }

  SessionContext context_;
  Dispatcher dispatcher_;
  TrackingSink sink_;
  Reply reply_;
  std::string error_message_;
  bool is_replay_undone_ = false;
  bool had_interrupted_locks_ = false;  // In any imported state; a replay starts from an older one.
  std::optional<InterruptedStatement> statement_after_replay_;  // Of the last replaced state.
  std::unique_ptr<RestoredOutcome> restored_outcome_;           // `reply_` may point into it.
};

}  // namespace

std::unique_ptr<Session> Session::create(Dependencies dependencies, SessionIdentity identity) {
  return std::make_unique<LocalSession>(std::move(dependencies), std::move(identity));
}

}  // namespace tenantdb::sql
