#include "sql/session.h"

#include <algorithm>

#include "sql/inspect/catch_errors.h"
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
        runner_(context_) {}

  void set_authentication(Authentication authentication) override {
    context_.set_authentication(std::move(authentication));
  }

  const Authentication& get_authentication() const override {
    return context_.get_session_login().get_authentication();
  }

  const Reply& execute(std::string_view text, bool allows_multiple, ResultSink& sink) override {
    return runner_.run_statement(&sink, text, [&] {
      return &dispatcher_.run_text(text, {},
                                   allows_multiple ? &runner_.get_reply().remaining_text : nullptr,
                                   runner_.get_sink());
    });
  }

  void set_local_file(std::string_view contents) override {
    context_.get_frame().local_file = contents;
  }

  const Reply& execute_prepared(const PreparedStatement& statement,
                                std::span<const Value> parameters, ResultSink& sink) override {
    return runner_.run_statement(&sink, statement.text, [&] {
      return &dispatcher_.run_prepared(statement, parameters, runner_.get_sink());
    });
  }

  const Reply& prepare(std::string_view text, PreparedStatement& statement,
                       ResultSink& sink) override {
    return runner_.run_statement(&sink, std::nullopt, [&]() -> const ExecutionResult* {
      context_.get_transactions().avoid_implicit_begin();
      const CrashGuard guard(text);
      statement = dispatcher_.prepare_statement(text, &runner_.get_sink());
      return nullptr;
    });
  }

  const Reply& use_database(std::string_view name) override {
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

  void reset() override { context_.reset(); }
  void cancel() override { context_.get_timer().cancel(); }
  void cancel_all_statements() override { context_.get_timer().cancel_all_statements(); }
  bool is_waiting() const override { return context_.get_timer().is_waiting(); }

  Duration get_interrupted_duration() const override {
    const auto& statement = context_.get_progress().recovery.get_state().interrupted_statement;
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
            transactions.has_session_transaction(),
            transactions.has_writes()};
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
    get_recovery().record_commit(std::move(outcome));
  }

  bool has_recovered_outcome() const override {
    return context_.get_progress().recovery.has_commit();
  }

  TransactionId get_transaction_id() const override {
    return context_.get_transactions().get_transaction_id();
  }

  void export_inputs(std::string& output) const override {
    context_.get_inputs().export_inputs(output);
  }

  bool is_statement_replayable() const override {
    return !context_.get_transactions().has_external_effect() &&
           !context_.get_progress().recovery.get_state().has_lost_transaction;
  }

  bool repeat_with_inputs(std::string_view inputs, bool is_replay) override {
    try {
      context_.get_inputs().import_inputs(inputs);
    } catch (const SqlError&) {
      return false;
    }
    context_.get_inputs().get_transaction_inputs().has_interrupted_locks =
        !is_replay && get_recovery().get_state().has_interrupted_locks;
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
    return context_.get_progress().recovery.needs_replay(
        context_.get_transactions().has_session_transaction());
  }

  void begin_replay() override {
    get_recovery().begin_replay(std::exchange(replaced_recovery_state_, {}));
  }
  void set_replay_undone(bool is_undone) override { is_replay_undone_ = is_undone; }

  bool needs_continuous_locks() const override {
    return context_.get_inputs().get_transaction_inputs().needs_continuous_locks;
  }

  Result<void> end_replay(const txn::ReplayedTransaction& replay) override {
    TDB_ASSIGN(const bool has_lost_locks, context_.get_transactions().validate_replay(replay));
    get_recovery().end_replay(has_lost_locks);
    return {};
  }

 private:
  RecoveryMachine& get_recovery() { return context_.get_progress().recovery; }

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
  bool is_replay_undone_ = false;
  RecoveryState replaced_recovery_state_;  // From before the last import_state().
};

}  // namespace

std::unique_ptr<Session> Session::create(Dependencies dependencies, SessionIdentity identity) {
  return std::make_unique<LocalSession>(std::move(dependencies), std::move(identity));
}

}  // namespace tenantdb::sql
