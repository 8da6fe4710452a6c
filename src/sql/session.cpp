#include "sql/session.h"

#include "sql/programs/call_runner.h"
#include "sql/programs/nested_programs.h"
#include "sql/programs/row_collectors.h"
#include "sql/scoped_value.h"
#include "sql/session/exported_state.pb.h"
#include "sql/session/session_context.h"
#include "sql/show/information_schema.h"
#include "sql/statements/commands.h"
#include "sql/statements/dispatcher.h"

namespace tenantdb::sql {
namespace {

constexpr SessionServices kServices{get_information_table, scan_information_table};

class LocalSession final : public Session {
 public:
  LocalSession(Dependencies dependencies, SessionIdentity identity)
      : context_(std::move(dependencies), std::move(identity), kServices), dispatcher_(context_) {
    context_.set_program_host(nested_programs_);
    context_.get_transactions().set_outcome_encoder(
        [this](bool ends_statement) { return encode_commit_outcome(ends_statement); });
  }

  const Reply& execute(std::string_view text, bool allows_multiple, ResultSink& sink) override {
    return run_request(text, sink, [&] {
      return &dispatcher_.run_text(
          text, {}, allows_multiple ? &statements_.get_reply().remaining_text : nullptr,
          statements_.get_sink());
    });
  }

  void set_local_file(std::string_view contents) override { context_.set_local_file(contents); }

  const Reply& execute_prepared(const PreparedStatement& statement,
                                std::span<const Value> parameters, ResultSink& sink) override {
    return run_request(statement.text, sink, [&] {
      return &dispatcher_.run_prepared(statement, parameters, statements_.get_sink());
    });
  }

  const Reply& execute_event(const EventTask& task) override {
    const ScopedValue use_task(event_, &task);
    DiscardingSink sink;
    return run_request(task.event->body, sink, [&] {
      dispatcher_.request_program({{task.event, task.database}});
      return nullptr;
    });
  }

  const Reply& prepare(std::string_view text, PreparedStatement& statement,
                       ResultSink& sink) override {
    return statements_.run_statement(&sink, std::nullopt, [&]() -> const ExecutionResult* {
      context_.get_transactions().avoid_implicit_begin();
      statement = dispatcher_.prepare_statement(text, &statements_.get_sink());
      return nullptr;
    });
  }

  const Reply& use_database(std::string_view name) override {
    return statements_.run_statement(nullptr, std::nullopt, [&]() -> const ExecutionResult* {
      sql::use_database(context_,
                        convert_code_page_to_utf8(name, context_.get_variables().client_charset,
                                                  context_.get_arena()));
      return nullptr;
    });
  }

  void reset() override { context_.reset(); }
  void cancel() override { context_.cancel(); }

  void cancel_interrupted_statement() override {
    if (auto& statement = get_recovery().interrupted_statement) {
      statement->is_cancelled = true;
    } else if (context_.has_call()) {
      context_.cancel();
    }
  }

  Duration get_interrupted_duration() const override {
    const auto& statement = context_.get_progress().recovery.interrupted_statement;
    return context_.is_in_call() ? context_.get_call_duration()
           : statement           ? statement->elapsed
                                 : Duration::zero();
  }

  SessionStatus get_status() const override { return context_.get_status(); }
  std::string_view get_database() const override { return context_.get_settings().database; }
  Charset get_client_charset() const override { return context_.get_variables().client_charset; }

  Duration get_wait_timeout() const override {
    const std::uint64_t seconds = context_.get_variables().wait_timeout_seconds;
    return std::chrono::seconds(seconds != 0 ? seconds
                                             : context_.get_options().wait_timeout_seconds);
  }

  std::uint64_t get_settings_version() const override { return context_.get_settings_version(); }

  void export_settings(std::string& output) const override {
    exported::Settings message;
    encode_settings(context_.get_settings(), message);
    message.AppendToString(&output);
  }

  void export_progress(std::string& output) const override {
    exported::Progress message;
    encode_progress(context_.get_progress(), message);
    context_.get_transactions().export_state(message);
    for (const std::string& encoding : context_.get_progress().call_encodings) {
      message.add_call_encodings(encoding);
    }
    message.AppendToString(&output);
  }

  Result<void> import_state(std::string_view settings, std::string_view progress) override {
    TDB_ASSIGN(const exported::Progress message, decode_state(settings, progress));
    TDB_ASSIGN(const auto losses, context_.get_transactions().import_state(message));
    get_recovery().has_lost_transaction |= losses.has_lost_main;
    lost_session_transaction_id_ = {};
    if (losses.has_lost_session) {
      lost_session_transaction_id_ = TransactionId{message.session_transaction_id()};
      context_.discard_session_state();
    }
    return {};
  }

  Result<void> restore_state(std::string_view settings, std::string_view progress,
                             bool has_committed) override {
    TDB_ASSIGN(const exported::Progress message, decode_state(settings, progress));
    TDB_ASSIGN(const auto losses, context_.get_transactions().import_state(message));
    get_recovery().has_lost_transaction = false;
    if (!losses.has_lost_session) {
      return {};
    }
    // An image has no savepoints, so ROLLBACK could not undo the open transaction's part of it.
    if (!context_.get_settings().session_image ||
        (message.has_temporary_savepoint() && message.has_main_history() && !has_committed)) {
      return Error{ErrorCode::kAborted,
                   "its gateway has no image of its temporary tables or locks"};
    }
    try {
      restore_session_transaction(context_);
    } catch (const SqlError& error) {
      TDB_TRY(context_.get_transactions().check_ownership());
      return Error{ErrorCode::kAborted, error.message()};
    }
    context_.get_transactions().add_named_locks(message.named_lock_count());
    return {};
  }

  void set_recovered_outcome(std::string outcome) override {
    get_recovery().recovered_outcome = std::move(outcome);
    get_recovery().interrupted_statement.reset();  // A commit can no longer be cancelled.
    get_recovery().has_lost_transaction = false;
  }

  bool has_recovered_outcome() const override {
    return context_.get_progress().recovery.recovered_outcome.has_value();
  }

  bool has_call() const override { return context_.has_call(); }
  bool abandon_call() override { return get_call().abandon_call(); }

  TransactionId get_transaction_id() const override {
    return context_.get_transactions().get_transaction_id();
  }

  void export_inputs(std::string& output) const override {
    context_.get_inputs().export_inputs(output);
  }

  bool is_statement_replayable() const override {
    return !context_.get_transactions().has_external_effect() &&
           (!call_ || call_->is_replayable()) &&
           !context_.get_progress().recovery.has_lost_transaction;
  }

  bool repeat_with_inputs(std::string_view inputs, bool is_replay) override {
    if (!is_replay && get_recovery().has_interrupted_locks) {
      return false;
    }
    try {
      context_.get_inputs().import_inputs(inputs);
    } catch (const SqlError&) {
      return false;
    }
    context_.set_replaying(is_replay);
    return true;
  }

  void discard_inputs() override {
    context_.get_inputs().discard_import();
    context_.set_replaying(false);
  }

  void discard_session_state() override {
    if (context_.get_transactions().has_session_transaction()) {
      context_.discard_session_state();
    }
  }

  bool has_session_locks() const override {
    return context_.get_transactions().get_named_lock_count() > 0 ||
           !context_.get_settings().table_locks.empty();
  }

  Losses get_losses() const override {
    const RecoveryState& recovery = context_.get_progress().recovery;
    const bool has_earlier_loss =
        recovery.has_lost_session_state && lost_session_transaction_id_ == TransactionId{};
    return {recovery.has_lost_transaction && !has_earlier_loss, lost_session_transaction_id_};
  }

  bool needs_unbroken_locks() const override {
    return context_.get_inputs().get_transaction_inputs().needs_unbroken_locks ||
           (call_ && call_->needs_unbroken_locks());
  }

  void end_replay(bool has_lost_locks) override {
    get_recovery().has_interrupted_locks = has_lost_locks || had_interrupted_locks_;
  }

 private:
  RecoveryState& get_recovery() { return context_.get_progress().recovery; }

  // Replaces all state but the transactions, which it drops.
  Result<exported::Progress> decode_state(std::string_view settings, std::string_view progress) {
    try {
      call_.reset();
      context_.end_call();
      context_.clear_state();
      decode_settings(parse_exported<exported::Settings>(settings), context_.change_settings());
      auto message = parse_exported<exported::Progress>(progress);
      context_.get_progress() = decode_progress(message);
      had_interrupted_locks_ |= get_recovery().has_interrupted_locks;
      return message;
    } catch (const SqlError& error) {
      return make_error(ErrorCode::kInvalidArgument, "session state is invalid: {}",
                        error.message());
    }
  }

  // Runs a statement that may be a CALL, or continues the CALL that the last request has suspended.
  const Reply& run_request(std::string_view text, ResultSink& sink, StatementRunner::Body body) {
    if (context_.has_call()) [[unlikely]] {
      return get_call().continue_call(text, sink);
    }
    call_.reset();
    const std::uint64_t settings_version = context_.get_settings_version();
    const Reply& reply = statements_.run_statement(&sink, text, [&]() -> const ExecutionResult* {
      const ExecutionResult* result = body();
      if (const std::unique_ptr<ProgramRequest> program = dispatcher_.take_program_request())
          [[unlikely]] {
        get_call().prepare_call(std::move(*program), sink, settings_version);
        return nullptr;
      }
      return result;
    });
    return call_ && reply.outcome == Outcome::kSucceeded ? call_->start_call(text) : reply;
  }

  CallRunner& get_call() {
    if (!call_) {
      call_ = std::make_unique<CallRunner>(context_, statements_);
    }
    return *call_;
  }

  std::string encode_commit_outcome(bool ends_statement) {
    std::string outcome = ends_statement ? statements_.encode_outcome() : std::string();
    if (context_.is_in_call()) [[unlikely]] {
      outcome = call_->encode_checkpoint(outcome);
    }
    if (event_ != nullptr) [[unlikely]] {
      event_->store_outcome(context_.get_transaction(), std::exchange(outcome, {}));
    }
    return outcome;
  }

  SessionContext context_;
  Dispatcher dispatcher_;
  StatementRunner statements_{context_};
  NestedPrograms nested_programs_{context_};
  std::unique_ptr<CallRunner> call_;  // Null unless the last request was part of a CALL.
  const EventTask* event_ = nullptr;
  bool had_interrupted_locks_ = false;  // In any imported state; a replay starts from an older one.
  TransactionId lost_session_transaction_id_{};  // See Losses.
};

}  // namespace

std::unique_ptr<Session> Session::create(Dependencies dependencies, SessionIdentity identity) {
  return std::make_unique<LocalSession>(std::move(dependencies), std::move(identity));
}

}  // namespace tenantdb::sql
