#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session.h"
#include "sql/session/memory_limits.h"
#include "sql/session/session_access.h"
#include "sql/session/session_login.h"
#include "sql/session/settings_store.h"
#include "sql/session/statement_frame.h"
#include "sql/session/statement_host.h"
#include "sql/session/statement_inputs.h"
#include "sql/session/statement_timer.h"
#include "sql/session/transaction_control.h"

namespace tenantdb::sql {

// Holds the parts of a session, starts and ends its statements in all of them, and gives the
// running statement its environment. Methods throw SqlError.
class SessionContext final {
 public:
  // What the running statement does after its own commit; see statement_outcome.h.
  struct CommitDescription {
    const ExecutionResult* result = nullptr;  // Null for an OK without counts.
    bool drops_default_database = false;
    std::vector<std::string> dropped_login_names;  // To be released in the directory.
    bool is_repeatable = false;  // Running it again does no harm, so it needs no outcome.
    std::string step_results;    // Of a step of a CALL.
    // Of a schema change: the session's temporary tables after the commit.
    const std::vector<TablePtr>* temporary_tables = nullptr;
  };

  SessionContext(Session::Dependencies dependencies, SessionIdentity identity);

  // State.

  Runtime& get_runtime() const { return runtime_; }
  const SqlOptions& get_options() const { return options_; }
  SessionHost& get_host() const { return host_; }
  const SessionIdentity& get_identity() const { return identity_; }
  void set_authentication(Authentication authentication);
  SessionLogin& get_session_login() { return login_; }
  const SessionLogin& get_session_login() const { return login_; }
  SettingsStore& get_settings_store() { return settings_; }
  const SessionSettings& get_settings() const { return settings_.get_settings(); }
  SessionSettings& change_settings() { return settings_.change_settings(); }
  void set_database(std::string_view name);
  // Both concern the running statement. The values are those of its SET STATEMENT clause.
  bool has_assigned_database() const { return has_assigned_database_; }
  std::map<const VariableDefinition*, std::string>& get_prefix_values() { return prefix_values_; }
  std::uint64_t get_settings_version() const { return settings_.get_version(); }
  const SystemVariables& get_variables() const { return get_settings().variables; }
  SessionProgress& get_progress() { return progress_; }
  const SessionProgress& get_progress() const { return progress_; }
  TransactionControl& get_transactions() { return transactions_; }
  const TransactionControl& get_transactions() const { return transactions_; }
  StatementTimer& get_timer() { return timer_; }
  const StatementTimer& get_timer() const { return timer_; }
  MemoryLimits& get_memory_limits() { return memory_; }
  StatementHost& get_statement_host() { return statement_host_; }
  StatementFrame& get_frame() { return *frame_; }
  // For the statements of a function or a trigger; see NestedScope.
  void set_frame(StatementFrame& frame) {
    frame_ = &frame;
    transactions_.set_nested(frame.parent != nullptr);
  }
  void set_program_host(ProgramHost& programs) { programs_ = &programs; }
  SessionAccess& get_session_access() { return session_access_; }
  SessionStatus get_status() const;
  Executor& get_executor() { return frame_->executor; }
  StatementRecord& get_inputs() { return inputs_; }
  const StatementRecord& get_inputs() const { return inputs_; }
  // Returns to the state after the constructor.
  void clear_state();
  // COM_RESET_CONNECTION.
  void reset();
  // Forgets the locks and temporary tables of a lost session transaction. The next statement
  // reports that.
  void note_session_state_loss();

  // The life of a statement.

  void start_statement();
  // Makes the next statement use `inputs`; see Session::repeat_with_inputs().
  void repeat_with_inputs(std::string_view inputs, RepetitionOptions options);
  // Applies the limits, and any KILL, to the instructions that precede the next step of a CALL.
  void continue_call();
  // Tells apart the steps of a CALL, which share a statement number. 0 for any other statement.
  void set_step_number(std::uint64_t number) { step_number_ = number; }
  std::uint64_t get_step_number() const { return step_number_; }
  StatementId get_statement_id() const {
    return host_.get_statement_id().get_step_id(step_number_);
  }
  // Computes the deadline and the lock timeout. Call it again after their variables have changed.
  void apply_limits();
  // Parses and resolves names as the session did when it prepared `statement`.
  void adopt_environment(const PreparedStatement& statement);
  // Restores what the statement has changed in the session, so that it can run again elsewhere.
  void abandon_statement();
  // Makes the statement's conditions those that SHOW WARNINGS lists, if it replaces the last ones.
  void publish_conditions();
  // Sets ROW_COUNT(), FOUND_ROWS() and LAST_INSERT_ID().
  void record_counts(const ExecutionResult& result);
  // Publishes the statement's conditions and releases its memory.
  void end_statement();

  // Services for the running statement.

  CommitDescription& get_commit_description() { return commit_description_; }
  const CommitDescription& get_commit_description() const { return commit_description_; }
  bool has_assigned_last_insert_id() const {
    return progress_.counts.last_insert_id != initial_counts_.last_insert_id;
  }
  std::uint64_t count_function_affected_rows() const {
    return progress_.counts.call_affected_rows - initial_counts_.call_affected_rows;
  }
  // Makes SLEEP() return at once, in statements that are replayed.
  void set_replaying(bool is_replaying) { is_replaying_ = is_replaying; }
  bool is_replaying() const { return is_replaying_; }
  Arena& get_arena() { return frame_->arena; }
  Diagnostics& get_diagnostics() { return frame_->diagnostics; }
  // Makes this statement's conditions replace the last ones, even if it raises none.
  void note_table_use() { frame_->has_used_table = true; }
  void add_note(ErrorNumber number, std::string message);
  // Throws the error, or with `is_tolerated`, as for IF EXISTS, makes it a note.
  void report_failure(bool is_tolerated, ErrorNumber number, std::string message);
  // In microseconds since 1970.
  std::int64_t get_start_time() const { return start_time_; }
  const Collation& get_connection_collation() const {
    if (frame_->connection_collation_override != nullptr) {
      return *frame_->connection_collation_override;
    }
    return frame_->program ? *frame_->program->definition->connection_collation
                           : *get_variables().connection_collation;
  }
  Charset get_client_charset() const {
    return frame_->program ? frame_->program->definition->client_charset
                           : get_variables().client_charset;
  }
  SqlMode get_sql_mode() const {
    const SqlMode mode = frame_->program ? frame_->program->sql_mode : get_variables().sql_mode;
    return {(frame_->sql_mode_override.value_or(mode).flags & SqlMode::kSyntaxFlags) |
            (mode.flags & ~SqlMode::kSyntaxFlags)};
  }
  Dialect get_dialect() const;
  StatementContext make_statement_context() { return make_statement_context(frame_->diagnostics); }
  // For binding the expressions of a program that is not running.
  StatementContext make_statement_context(ProgramEnvironment& program);
  ConversionContext make_conversion_context();
  TypedValue evaluate(const ast::Expression& expression, std::span<const Value> parameters = {});
  // `collation` replaces @@collation_connection.
  TypedValue evaluate_with_collation(const ast::Expression& expression, const Collation& collation);

  // Empty if none is selected.
  std::string_view get_default_database() const {
    return frame_->database_override.value_or(
        frame_->program ? frame_->program->database : std::string_view(get_settings().database));
  }
  // Returns `name`, or the default database for an empty one; error 1046 if there is none.
  std::string_view resolve_database(std::string_view name) const;
  QualifiedName resolve_table(const ast::TableName& name) const;
  // Results of the cache are valid until the statement ends.
  CatalogCache& get_catalog() { return login_.get_catalog(); }
  txn::Transaction& get_catalog_transaction() { return transactions_.get_catalog_transaction(); }
  TablePtr find_temporary_table(std::string_view database, std::string_view name) const;
  // Call it before a change of rows or temporary tables; see StatementFrame::effect_restriction.
  void require_effects_allowed() const;
  // Commits the open transaction, and returns one that commits when the statement ends.
  txn::Transaction& begin_schema_change();

 private:
  void apply_handshake_options();
  StatementContext make_statement_context(Diagnostics& diagnostics);
  void apply_pending_kill();
  void load_catalog();
  void record_session_effects();

  Runtime& runtime_;
  const SqlOptions& options_;
  SessionHost& host_;
  const SessionIdentity identity_;
  ProgramHost* programs_ = nullptr;
  SessionLogin login_{identity_, frame_};
  SettingsStore settings_{login_, memory_};
  SessionProgress progress_;
  TransactionControl transactions_;
  StatementTimer timer_{runtime_, transactions_, get_variables()};
  MemoryLimits memory_{options_, login_, timer_};
  SessionStatementHost statement_host_{*this};
  LocalSessionAccess session_access_{*this};

  // The running statement.
  StatementFrame outermost_frame_;
  StatementFrame* frame_ = &outermost_frame_;
  StatementRecord inputs_{runtime_};
  CommitDescription commit_description_;
  bool is_replaying_ = false;
  std::uint64_t step_number_ = 0;
  std::int64_t start_time_ = 0;
  bool has_assigned_database_ = false;
  std::map<const VariableDefinition*, std::string> prefix_values_;
  RowCounts initial_counts_;
};

}  // namespace tenantdb::sql
