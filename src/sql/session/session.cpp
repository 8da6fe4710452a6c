#include "sql/session.h"

#include <algorithm>

#include "sql/inspect/catch_errors.h"
#include "sql/programs/call_runner.h"
#include "sql/programs/nested_programs.h"
#include "sql/session/account_defaults.h"
#include "sql/session/commands.h"
#include "sql/session/crash_guard.h"
#include "sql/session/dispatcher.h"
#include "sql/session/exported_state.pb.h"
#include "sql/session/session_context.h"
#include "sql/session/session_tracking.h"
#include "sql/session/statement_runner.h"

namespace tenantdb::sql {
namespace {

class LocalSession final : public Session {
 public:
  LocalSession(Dependencies dependencies, SessionIdentity identity)
      : context_(std::move(dependencies), std::move(identity)),
        dispatcher_(context_),
        runner_(context_) {
    context_.set_program_host(nested_programs_);
  }

  void set_authentication(Authentication authentication) override {
    context_.set_authentication(std::move(authentication));
  }

  const Authentication& get_authentication() const override {
    return context_.get_session_login().get_authentication();
  }

  const Reply& execute(std::string_view text, bool allows_multiple, ResultSink& sink) override {
    return run_statement(sink, text, [&] {
      return &dispatcher_.run_text(text, {},
                                   allows_multiple ? &runner_.get_reply().remaining_text : nullptr,
                                   runner_.get_sink());
    });
  }

  const Reply& continue_call(ResultSink& sink) override { return calls_.continue_call(sink); }

  const Reply& start_event(ProgramDefinitionPtr event, std::string_view database,
                           ResultSink& sink) override {
    return run_statement(sink, event->name, [&]() -> const ExecutionResult* {
      const Login& definer = context_.get_session_login().get_login(event->definer);
      if ((definer.get_privileges(database) & kEventPrivilege) == 0) {
        throw_error(ErrorNumber::kDatabaseAccessDenied,
                    "Access denied for user '{}'@'{}' to database '{}'", definer.name, definer.host,
                    database);
      }
      assign_variable(context_.change_settings().variables, get_variable_definition("time_zone"),
                      event->schedule.time_zone);
      dispatcher_.request_program({{event, std::string(database)}});
      return nullptr;
    });
  }

  void set_commit_hook(CommitHook hook) override {
    context_.get_transactions().set_commit_hook(std::move(hook));
  }

  std::optional<std::string> apply_committing_statement(std::string_view exported_settings,
                                                        std::string& progress,
                                                        std::string& outcome) const override {
    const TransactionControl& transactions = context_.get_transactions();
    const SessionSettings& settings = context_.get_settings();
    // Without an outcome, the statement runs again.
    if (!transactions.has_session_transaction() || !settings.table_locks.empty() ||
        !transactions.can_export_committed_session(/*is_repeated=*/outcome.empty())) {
      return std::nullopt;
    }
    const std::vector<TablePtr>* pending_tables =
        context_.get_commit_description().temporary_tables;
    const std::vector<TablePtr>& temporary_tables =
        pending_tables != nullptr ? *pending_tables : settings.temporary_tables;
    auto progress_message = parse_exported<exported::Progress>(progress);
    transactions.export_committed_session(progress_message, !temporary_tables.empty());
    progress = progress_message.SerializeAsString();
    auto outcome_message = parse_exported<exported::StatementOutcome>(outcome);
    outcome_message.clear_has_session_state();
    outcome = outcome_message.SerializeAsString();
    if (!transactions.changes_session_tables()) {
      return std::nullopt;
    }
    auto settings_message = parse_exported<exported::Settings>(exported_settings);
    encode_temporary_tables(temporary_tables, settings_message);
    return settings_message.SerializeAsString();
  }
  bool abandon_call() override { return calls_.abandon_call(); }

  void set_local_file(std::string_view contents) override {
    context_.get_frame().local_file = contents;
  }

  const Reply& execute_prepared(const PreparedStatement& statement,
                                std::span<const Value> parameters, ResultSink& sink) override {
    return run_statement(sink, statement.text, [&] {
      return &dispatcher_.run_prepared(statement, parameters, runner_.get_sink());
    });
  }

  const Reply& prepare(std::string_view text, PreparedStatement& statement,
                       ResultSink& sink) override {
    calls_.forget_call();
    return runner_.run_statement(&sink, std::nullopt, [&]() -> const ExecutionResult* {
      context_.get_transactions().avoid_implicit_begin();
      const CrashGuard guard(text);
      statement = dispatcher_.prepare_statement(text, &runner_.get_sink());
      return nullptr;
    });
  }

  const Reply& use_database(std::string_view name) override {
    calls_.forget_call();
    return runner_.run_statement(nullptr, std::nullopt, [&]() -> const ExecutionResult* {
      sql::use_database(context_,
                        convert_code_page_to_utf8(name, context_.get_variables().client_charset,
                                                  context_.get_arena()));
      runner_.get_reply().changes = take_session_changes(context_);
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

  void reset() override {
    calls_.forget_call();
    context_.reset();
  }

  void cancel() override { context_.get_timer().cancel(); }
  void cancel_all_statements() override { context_.get_timer().cancel_all_statements(); }
  bool is_waiting() const override { return context_.get_timer().is_waiting(); }

  Duration get_interrupted_duration() const override {
    if (const std::optional<SuspendedCall>& call = context_.get_progress().call) {
      return call->duration.total;
    }
    const auto& statement = context_.get_progress().recovery.get_state().interrupted_statement;
    return statement ? statement->elapsed : Duration::zero();
  }

  SessionStatus get_status() const override {
    SessionStatus status = context_.get_status();
    status.next_isolation = get_next_isolation();
    return status;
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

  std::uint64_t get_settings_version() const override {
    const std::optional<SuspendedCall>& call = context_.get_progress().call;
    return call && call->settings_version ? *call->settings_version
                                          : context_.get_settings_version();
  }

  void export_settings(std::string& output) const override {
    exported::Settings message;
    encode_settings(context_.get_settings(), message);
    encode_authentication(context_.get_session_login().get_authentication(), message);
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
    replaced_recovery_state_ = get_recovery().get_state();
    try {
      calls_.forget_call();
      context_.clear_state();
      auto settings_message = parse_exported<exported::Settings>(settings);
      const auto progress_message = parse_exported<exported::Progress>(progress);
      context_.set_authentication(decode_authentication(settings_message));
      if (progress_message.call().has_newer_settings()) {
        auto newer = parse_exported<exported::Settings>(progress_message.call().newer_settings());
        newer.mutable_call_blobs()->Swap(settings_message.mutable_call_blobs());
        settings_message = std::move(newer);
      }
      decode_settings(settings_message, context_.change_settings());
      return import_progress(progress_message, may_be_outdated);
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
    get_recovery().record_commit(std::move(outcome));
  }

  bool has_recovered_outcome() const override {
    return context_.get_progress().recovery.has_commit();
  }

  TransactionId get_transaction_id() const override {
    return context_.get_transactions().get_transaction_id();
  }

  void export_inputs(std::string& output) const override {
    calls_.has_continued_call() ? calls_.get_step_log().export_inputs(output)
                                : context_.get_inputs().export_inputs(output);
  }

  bool is_statement_replayable() const override {
    return !(calls_.has_continued_call() ? calls_.get_step_log().has_external_effect()
                                         : context_.get_transactions().has_external_effect()) &&
           !context_.get_progress().recovery.get_state().has_lost_transaction;
  }

  bool repeat_with_inputs(std::string_view inputs, bool is_replay) override {
    const RepetitionOptions options{is_replay, is_replay && is_replay_undone_};
    try {
      if (!calls_.get_step_log().try_import_inputs(inputs, options)) {
        context_.repeat_with_inputs(inputs, options);
      }
    } catch (const SqlError&) {
      return false;
    }
    context_.set_replaying(is_replay);
    return true;
  }

  void discard_inputs() override {
    context_.get_inputs().discard_import();
    calls_.get_step_log().discard_import();
    context_.set_replaying(false);
  }

  bool has_same_effects() const override {
    return calls_.has_continued_call() ? calls_.get_step_log().has_same_effects()
                                       : context_.get_inputs().has_same_effects();
  }

  bool needs_replay() const override {
    return context_.get_progress().recovery.needs_replay(
        context_.get_transactions().has_session_transaction());
  }

  void begin_replay() override {
    get_recovery().begin_replay(std::exchange(replaced_recovery_state_, {}));
  }
  void set_replay_undone(bool is_undone) override { is_replay_undone_ = is_undone; }

  bool needs_continuous_locks() const override {
    return calls_.has_continued_call()
               ? calls_.get_step_log().needs_continuous_locks()
               : context_.get_inputs().get_transaction_inputs().needs_continuous_locks;
  }

  Result<void> end_replay(const txn::ReplayedTransaction& replay) override {
    TDB_ASSIGN(const bool has_lost_locks, context_.get_transactions().validate_replay(replay));
    get_recovery().end_replay(has_lost_locks);
    return {};
  }

 private:
  std::optional<std::uint8_t> get_next_isolation() const {
    const TransactionControl& transactions = context_.get_transactions();
    const SessionProgress& progress = context_.get_progress();
    if (transactions.is_in_transaction() || transactions.has_session_transaction() ||
        transactions.is_read_only() || progress.recovery.has_loss() ||
        progress.recovery.has_commit() || progress.call || !progress.unreported_variables.empty()) {
      return std::nullopt;
    }
    return static_cast<std::uint8_t>(transactions.get_isolation());
  }

  RecoveryMachine& get_recovery() { return context_.get_progress().recovery; }

  // Runs a client's statement, and starts the program that it may request.
  const Reply& run_statement(ResultSink& sink, std::string_view text, StatementRunner::Body body) {
    calls_.forget_call();
    bool has_call = false;
    const Reply& reply = runner_.run_statement(&sink, text, [&]() -> const ExecutionResult* {
      const ExecutionResult* const result = body();
      if (const std::unique_ptr<ProgramRequest> program = dispatcher_.take_program_request())
          [[unlikely]] {
        calls_.prepare_call(std::move(*program));
        has_call = true;
        return nullptr;
      }
      return result;
    });
    return has_call && reply.outcome == Outcome::kSucceeded ? calls_.start_call(sink) : reply;
  }

  Result<void> import_progress(const exported::Progress& message, bool may_be_outdated) {
    context_.get_progress() = decode_progress(message);
    TDB_ASSIGN(const auto losses,
               context_.get_transactions().import_state(message, may_be_outdated));
    RecoveryMachine& recovery = get_recovery();
    if (!recovery.get_state().interrupted_statement && !may_be_outdated) {
      context_.get_transactions().cancel_lock_reservations();
    }
    if (losses.has_lost_main) {
      recovery.record_transaction_loss();
    }
    if (losses.has_lost_session) {
      context_.note_session_state_loss();
    }
    return {};
  }

  SessionContext context_;
  Dispatcher dispatcher_;
  StatementRunner runner_;
  NestedPrograms nested_programs_{context_};
  CallRunner calls_{context_, runner_};
  bool is_replay_undone_ = false;
  RecoveryState replaced_recovery_state_;  // From before the last import_state().
};

}  // namespace

void apply_begin(std::uint8_t isolation, std::string& progress) {
  exported::Progress message;
  message.ParseFromString(progress);
  message.set_is_in_transaction(true);
  message.set_isolation(isolation);
  message.set_is_read_only(false);
  message.set_lacks_explicit_snapshot(true);
  message.clear_affected_rows();
  message.SerializeToString(&progress);
}

std::unique_ptr<Session> Session::create(Dependencies dependencies, SessionIdentity identity) {
  return std::make_unique<LocalSession>(std::move(dependencies), std::move(identity));
}

}  // namespace tenantdb::sql
