#include "sql/session.h"

#include <algorithm>
#include <new>

#include "sql/preemption.h"
#include "sql/session/commands.h"
#include "sql/session/dispatcher.h"
#include "sql/session/session_context.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxMessageLength = 511;
// Each time this much of a result has been sent, the account's time limit restarts.
constexpr std::size_t kProgressBytes = std::size_t{1} << 20;

// Notices whether a statement has sent a row, after which it cannot run again, and reports the
// progress of a large result.
class TrackingSink final : public ResultSink {
 public:
  explicit TrackingSink(SessionContext& context) : context_(context) {}

  void start_statement(ResultSink* target) {
    target_ = target;
    has_sent_row_ = false;
    unreported_bytes_ = 0;
  }
  bool has_sent_row() const { return has_sent_row_; }

  void send_columns(std::span<const ResultColumn> columns, const ResultFormat& format) override {
    target_->send_columns(columns, format);
  }
  void send_row(std::span<const Value> row) override {
    std::size_t row_bytes = 0;
    for (const Value value : row) {
      row_bytes += sizeof(Value) + value.get_external_bytes().size();
    }
    if (row_bytes >= kLargeInputBytes) [[unlikely]] {
      admit_large_row(row_bytes);
    }
    has_sent_row_ = true;
    target_->send_row(row);
    unreported_bytes_ += row_bytes;
    if (unreported_bytes_ >= kProgressBytes) [[unlikely]] {
      unreported_bytes_ = 0;
      context_.restart_account_time_limit();
      pass_preemption_point();
    }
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
  bool has_sent_row_ = false;
};

class LocalSession final : public Session {
 public:
  LocalSession(Dependencies dependencies, SessionIdentity identity)
      : context_(std::move(dependencies), std::move(identity)),
        dispatcher_(context_),
        sink_(context_) {}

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
      statement = dispatcher_.prepare_statement(text, &sink_);
      return nullptr;
    });
  }

  const Reply& use_database(std::string_view name) override {
    return run_statement(nullptr, std::nullopt, [&]() -> const ExecutionResult* {
      sql::use_database(context_,
                        convert_code_page_to_utf8(name, context_.get_variables().client_charset,
                                                  context_.get_arena()));
      return nullptr;
    });
  }

  void reset() override { context_.reset(); }
  void cancel() override { context_.cancel(); }

  SessionStatus get_status() const override {
    const TransactionControl& transactions = context_.get_transactions();
    const SystemVariables& variables = context_.get_variables();
    return {transactions.is_in_transaction(),
            transactions.is_in_transaction() && transactions.is_read_only(),
            variables.is_autocommit, variables.sql_mode.has(SqlMode::kNoBackslashEscapes),
            variables.sql_mode.has(SqlMode::kAnsiQuotes)};
  }

  std::string_view get_database() const override { return context_.get_settings().database; }
  Charset get_client_charset() const override { return context_.get_variables().client_charset; }

  Duration get_wait_timeout() const override {
    const std::uint64_t seconds = context_.get_variables().wait_timeout_seconds;
    return std::chrono::seconds(seconds != 0 ? seconds
                                             : context_.get_options().wait_timeout_seconds);
  }

  std::uint64_t get_settings_version() const override { return context_.get_settings_version(); }

  void export_settings(std::string& output) const override {
    encode_settings(context_.get_settings(), output);
  }

  void export_progress(std::string& output) const override {
    encode_progress(context_.get_progress(), output);
    context_.get_transactions().export_state(output);
  }

  Result<void> import_state(std::string_view settings, std::string_view progress) override {
    ByteReader settings_input(settings);
    ByteReader progress_input(progress);
    try {
      if (!settings.empty()) {
        decode_settings(settings_input, context_.change_settings());
      }
      if (!progress.empty()) {
        decode_progress(progress_input, context_.get_progress());
        TDB_TRY(resume_transactions(progress_input));
      }
    } catch (const SqlError& error) {
      return make_error(ErrorCode::kInvalidArgument, "session state is invalid: {}",
                        error.message());
    }
    if (!settings_input.ok() || !progress_input.ok()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "session state is truncated or has an unknown format version");
    }
    return {};
  }

 private:
  Result<void> resume_transactions(ByteReader& input) {
    TDB_ASSIGN(const bool has_session_transaction, context_.get_transactions().import_state(input));
    if (!has_session_transaction) {
      SessionSettings& settings = context_.change_settings();
      settings.temporary_tables.clear();
      settings.table_locks.clear();
    }
    return {};
  }

  // The client must learn of a lost transaction before it relies on it, unless it rolls back.
  void report_lost_transaction(std::string_view text) {
    if (context_.get_transactions().has_unreported_loss()) [[unlikely]] {
      get_or_throw(context_.get_transactions().check_ownership());
      context_.get_transactions().acknowledge_loss();
      if (!are_names_equal(text, "ROLLBACK") && !are_names_equal(text, "ROLLBACK AND NO CHAIN")) {
        throw_error(ErrorNumber::kDeadlock,
                    "The transaction and the session's locks were lost when the account changed "
                    "servers; try restarting transaction");
      }
    }
  }

  // `text` is absent for a protocol command. `body` returns null if it has no result.
  template <typename Body>
  const Reply& run_statement(ResultSink* sink, std::optional<std::string_view> text, Body body) {
    reply_ = {};
    sink_.start_statement(sink);
    try {
      context_.start_statement();
      if (text) {
        report_lost_transaction(*text);
      }
      admit_input(text.value_or("").size());
      const ExecutionResult* result = body();
      context_.lift_memory_limits();
      context_.get_transactions().finish_statement();
      if (result != nullptr) {
        if (result->has_deferred_rows) {
          context_.get_executor().send_deferred_rows(sink_);
        }
        record_result(*result);
      }
    } catch (const StorageError& error) {
      handle_failure(error, error.cause().code);
    } catch (const SqlError& error) {
      handle_failure(error, std::nullopt);
    } catch (const std::bad_alloc&) {
      handle_failure({ErrorNumber::kOutOfMemory, "Out of memory"}, std::nullopt);
    }
    reply_.warning_count = static_cast<std::uint16_t>(
        std::min<std::uint64_t>(context_.get_diagnostics().count(), UINT16_MAX));
    context_.end_statement();
    return reply_;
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
  }

  void handle_failure(SqlError error, std::optional<ErrorCode> cause) {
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
    if (cause == ErrorCode::kNotOwner) {
      context_.abandon_statement();
      reply_.outcome = sink_.has_sent_row() ? Outcome::kUnknown : Outcome::kNotOwner;
    } else if (cause == ErrorCode::kOutcomeUnknown) {
      transactions.reset();
      reply_.outcome = Outcome::kUnknown;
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
};

}  // namespace

std::unique_ptr<Session> Session::create(Dependencies dependencies, SessionIdentity identity) {
  return std::make_unique<LocalSession>(std::move(dependencies), std::move(identity));
}

}  // namespace tenantdb::sql
