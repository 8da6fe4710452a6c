#include "sql/session/session_context.h"

#include "sql/scoped_value.h"
#include "sql/session/exported_state.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {

SessionContext::SessionContext(Session::Dependencies dependencies, SessionIdentity identity)
    : runtime_(dependencies.runtime),
      options_(dependencies.options),
      host_(dependencies.host),
      identity_(std::move(identity)),
      transactions_(std::move(dependencies.transactions), identity_.session_id, get_variables()) {
  apply_handshake_options();
}

void SessionContext::apply_handshake_options() {
  if (identity_.ignores_space) {
    settings_.get_initial_variables().sql_mode.flags |= SqlMode::kIgnoreSpace;
  }
  if (const Collation* collation = find_collation(identity_.collation_id)) {
    settings_.get_initial_variables().client_charset = collation->charset;
    settings_.get_initial_variables().connection_collation = collation;
    settings_.get_initial_variables().result_collation = collation;
  }
}

void SessionContext::clear_state() {
  transactions_.reset();
  settings_.clear_settings();
  apply_handshake_options();
  progress_ = {};
}

void SessionContext::reset() {
  std::string database = get_settings().database;
  clear_state();
  change_settings().database = std::move(database);
  if (identity_.ignores_space) {
    // A reset clears the flag. The assignment keeps it clear after a move.
    assign_variable(change_settings().variables, get_variable_definition("sql_mode"),
                    format_sql_mode({}));
  }
}

void SessionContext::set_database(std::string_view name) {
  has_assigned_database_ = true;
  if (get_settings().database != name) {
    change_settings().database = name;
  }
}

void SessionContext::note_session_state_loss() {
  std::vector<RecoveryState::TableName> lost_tables;
  SessionSettings& settings = change_settings();
  for (const TablePtr& table : std::exchange(settings.temporary_tables, {})) {
    lost_tables.push_back({table->database_name, table->definition->name});
  }
  settings.table_locks.clear();
  progress_.recovery.record_session_state_loss(lost_tables);
}

void SessionContext::set_authentication(Authentication authentication) {
  login_.set_authentication(std::move(authentication));
  change_settings();  // It is exported with them.
}

void SessionContext::start_statement() {
  timer_.start_statement();
  apply_pending_kill();
  frame_->diagnostics.clear();
  frame_->has_used_table = false;
  frame_->stack_base = static_cast<const char*>(__builtin_frame_address(0));
  initial_counts_ = progress_.counts;
  commit_description_ = {};
  transactions_.start_statement(inputs_.get_transaction_inputs());
  if (const auto interrupted = progress_.recovery.take_interrupted_statement()) [[unlikely]] {
    timer_.restart_statement(*interrupted);
    inputs_.restart_statement(interrupted->inputs);
  } else {
    inputs_.start_statement();
  }
  if (!login_.has_current_catalog()) [[unlikely]] {
    load_catalog();
  }
  frame_->arena.set_limit(memory_.get_memory_limit());
  apply_limits();
  memory_.apply_limits();
}

void SessionContext::apply_pending_kill() {
  // A commit can no longer be cancelled.
  if (host_.is_statement_killed() && !progress_.recovery.has_commit()) [[unlikely]] {
    timer_.cancel();
  }
}

void SessionContext::repeat_with_inputs(std::string_view inputs, RepetitionOptions options) {
  inputs_.import_inputs(inputs);
  txn::StatementInputs& transaction_inputs = inputs_.get_transaction_inputs();
  transaction_inputs.has_interrupted_locks =
      !options.is_replay && progress_.recovery.get_state().has_interrupted_locks;
  transaction_inputs.is_undone = options.is_undone;
}

void SessionContext::continue_call() {
  apply_pending_kill();
  if (!login_.has_current_catalog()) {
    load_catalog();
  }
  frame_->stack_base = static_cast<const char*>(__builtin_frame_address(0));
  frame_->arena.set_limit(memory_.get_memory_limit());
  apply_limits();
  memory_.apply_limits();
  if (!progress_.recovery.has_commit()) {
    timer_.check_interrupt();
  }
}

void SessionContext::load_catalog() {
  login_.load_catalog(transactions_.get_manager());
  const AccountLimits& limits = login_.get_limits();
  transactions_.set_commit_limits(
      {limits.max_storage_bytes.value_or(options_.max_storage_bytes),
       limits.max_commits_per_second.value_or(txn::CommitLimits::kUnlimited)});
}

void SessionContext::apply_limits() {
  const Duration fixed_time = get_variables().fixed_time;
  start_time_ = fixed_time != Duration::zero() ? fixed_time / 1us : inputs_.get_start_time();
  timer_.apply_limits(login_.get_limits().max_statement_time.value_or(options_.max_statement_time));
}

void SessionContext::adopt_environment(const PreparedStatement& statement) {
  frame_->database_override = statement.database;
  frame_->sql_mode_override = SqlMode{statement.sql_mode};
  frame_->client_collation_override = find_collation(statement.client_collation_id);
  frame_->connection_collation_override = find_collation(statement.connection_collation_id);
}

void SessionContext::abandon_statement() {
  InterruptedStatement statement = timer_.describe_interruption();
  inputs_.export_inputs(statement.inputs);
  progress_.recovery.record_owner_loss(std::move(statement),
                                       transactions_.has_committed_transaction());
  transactions_.abandon_statement();
  progress_.counts = initial_counts_;
  settings_.undo_assignments();
  frame_->diagnostics.clear();
  frame_->has_used_table = false;
}

void SessionContext::record_session_effects() {
  settings_.visit_assigned_variables([this](const std::string& name, const UserVariable& variable) {
    exported::UserVariable message;
    encode_user_variable(name, variable, message);
    inputs_.record_effect(message.SerializeAsString());
  });
  for (const auto& [definition, text] : settings_.list_nested_assignments()) {
    inputs_.record_effect(fmt::format("{}={}", definition->name, text));
  }
  if (has_assigned_last_insert_id()) {
    inputs_.record_effect(std::to_string(progress_.counts.last_insert_id));
  }
}

void SessionContext::publish_conditions() {
  if (frame_->diagnostics.count() != 0 ||
      (frame_->has_used_table && progress_.diagnostics.count() != 0)) {
    progress_.diagnostics = frame_->diagnostics;
  }
}

void SessionContext::record_counts(const ExecutionResult& result) {
  RowCounts& counts = progress_.counts;
  counts.affected_rows = {result.has_result_set ? -1
                                                : static_cast<std::int64_t>(result.affected_rows)};
  counts.call_affected_rows += result.affected_rows;
  counts.found_rows = result.found_rows.value_or(counts.found_rows);
  if (result.generated_id != 0) {
    counts.last_insert_id = result.generated_id;
  }
}

void SessionContext::end_statement() {
  if (!inputs_.get_transaction_inputs().is_repeated) {
    transactions_.cancel_lock_reservations();
  }
  timer_.end_statement();
  if (transactions_.is_in_transaction() && !transactions_.is_statement_abandoned()) {
    record_session_effects();
  }
  publish_conditions();
  // An abandoned statement may have been granted a lock that the move has carried. Its session
  // transaction stays, so that the repeated statement keeps that lock.
  if (transactions_.has_session_transaction() && !transactions_.is_statement_abandoned() &&
      get_settings().temporary_tables.empty() && get_settings().table_locks.empty()) {
    transactions_.release_session_transaction();
  }
  settings_.end_statement();
  frame_->reset();
  has_assigned_database_ = false;
  prefix_values_.clear();
}

void SessionContext::add_note(ErrorNumber number, std::string message) {
  if (get_variables().records_notes) {
    frame_->diagnostics.add(Severity::kNote, number, std::move(message));
  }
}

void SessionContext::report_failure(bool is_tolerated, ErrorNumber number, std::string message) {
  if (!is_tolerated) {
    throw SqlError(number, std::move(message));
  }
  add_note(number, std::move(message));
}

Dialect SessionContext::get_dialect() const {
  const Collation* collation = frame_->client_collation_override;
  return make_dialect(get_sql_mode(),
                      collation != nullptr ? collation->charset : get_client_charset());
}

SessionStatus SessionContext::get_status() const {
  const SystemVariables& variables = get_variables();
  return {transactions_.is_in_transaction(),
          transactions_.is_in_transaction() && transactions_.is_read_only(),
          variables.is_autocommit,
          variables.sql_mode.has(SqlMode::kNoBackslashEscapes),
          variables.sql_mode.has(SqlMode::kAnsiQuotes),
          transactions_.has_session_transaction(),
          transactions_.has_writes()};
}

StatementContext SessionContext::make_statement_context(ProgramEnvironment& program) {
  StatementFrame frame;
  frame.program = &program;
  const ScopedValue use_frame(frame_, &frame);
  return make_statement_context(outermost_frame_.diagnostics);
}

StatementContext SessionContext::make_statement_context(Diagnostics& diagnostics) {
  const SystemVariables& variables = get_variables();
  const IsolationLevel isolation = transactions_.get_isolation();
  return {
      .transactions = transactions_.get_manager(),
      .host = statement_host_,
      .session = session_access_,
      .diagnostics = diagnostics,
      .time_zone = &variables.time_zone,
      .database = get_default_database(),
      .typing = {&get_connection_collation(), get_sql_mode(),
                 static_cast<int>(variables.division_scale_increment),
                 variables.time_zone.has_transitions()},
      .dialect = get_dialect(),
      .client_charset = get_dialect().charset,
      .parameter_charset = get_client_charset(),
      .parameter_collation = frame_->program ? frame_->program->definition->connection_collation
                                             : variables.connection_collation,
      .result_collation = variables.result_collation,
      .start_time = start_time_,
      .isolation = isolation >= IsolationLevel::kRepeatableRead ? txn::Isolation::kRepeatableRead
                                                                : txn::Isolation::kReadCommitted,
      .locks_plain_reads =
          frame_->is_part_of_write ||
          (isolation == IsolationLevel::kSerializable && transactions_.is_multi_statement()),
      .is_serializable = isolation == IsolationLevel::kSerializable,
      // MariaDB has no snapshot of them. The queries of a dump keep the one that it has requested.
      .bypasses_snapshot = isolation >= IsolationLevel::kRepeatableRead &&
                           transactions_.is_multi_statement() &&
                           (!transactions_.has_explicit_snapshot() || frame_->program != nullptr ||
                            isolation == IsolationLevel::kSerializable),
      .reports_found_rows = identity_.reports_found_rows,
      .checks_foreign_keys = variables.checks_foreign_keys,
      .enforces_checks = variables.enforces_checks,
      .runs_triggers = variables.runs_triggers,
      .auto_increment_increment = variables.auto_increment_increment,
      .auto_increment_offset = variables.auto_increment_offset,
      .select_limit = frame_->program ? UINT64_MAX : variables.select_limit,
      .memory_limit = memory_.get_memory_limit(),
      .programs = programs_,
      .program_variables = frame_->program ? frame_->program->variables : ProgramVariables(),
      .invoker = frame_->invoker,
  };
}

ConversionContext SessionContext::make_conversion_context() {
  return {&frame_->arena, &frame_->diagnostics, &get_variables().time_zone, get_sql_mode(),
          false,          start_time_};
}

TypedValue SessionContext::evaluate(const ast::Expression& expression,
                                    std::span<const Value> parameters) {
  TypedValue result = frame_->executor.evaluate(expression, parameters, make_statement_context());
  result.value = result.value.copy_to(frame_->arena);
  return result;
}

TypedValue SessionContext::evaluate_with_collation(const ast::Expression& expression,
                                                   const Collation& collation) {
  const ScopedValue scoped_collation(frame_->connection_collation_override, &collation);
  return evaluate(expression);
}

std::string_view SessionContext::resolve_database(std::string_view name) const {
  name = name.empty() ? get_default_database() : name;
  if (name.empty()) {
    throw_error(ErrorNumber::kNoDatabaseSelected, "No database selected");
  }
  return name;
}

QualifiedName SessionContext::resolve_table(const ast::TableName& name) const {
  return {std::string(resolve_database(name.database)), std::string(name.name)};
}

TablePtr SessionContext::find_temporary_table(std::string_view database,
                                              std::string_view name) const {
  for (const TablePtr& table : get_settings().temporary_tables) {
    if (table->definition->name == name && table->database_name == database) {
      return table;
    }
  }
  return nullptr;
}

void SessionContext::require_effects_allowed() const {
  if (frame_->parent != nullptr && !frame_->effect_restriction.empty()) [[unlikely]] {
    throw_not_supported(
        fmt::format("a stored function that changes data in {}", frame_->effect_restriction));
  }
}

txn::Transaction& SessionContext::begin_schema_change() {
  frame_->has_used_table = true;
  transactions_.isolate_statement();
  transactions_.require_writable();
  return transactions_.get_main_transaction();
}

}  // namespace tenantdb::sql
