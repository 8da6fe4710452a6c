// The life of a statement, variables and named locks.

#include "sql/session/session_context.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/catalog/definition_size.h"
#include "sql/preemption.h"
#include "sql/scoped_value.h"
#include "sql/session/exported_state.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxUserVariableCount = 10'000;
constexpr std::size_t kMaxUserVariableNameBytes = 256;
constexpr std::size_t kMaxSettingsBytes = std::size_t{32} << 20;
// Prevents overflow in multiples of a limit.
constexpr std::size_t kMaxEffectiveMemoryLimit = std::size_t{1} << 56;
constexpr std::size_t kSmallValueBytes = 512;
constexpr std::size_t kMaxLockNameBytes = 192;
constexpr Duration kInterruptCheckInterval = 20ms;
// A statement that has lost this much time to restarts defers further cutovers, for a multiple of
// that time.
constexpr Duration kMinDeferringAge = 20ms;
constexpr Duration kMinCutoverDeferral = 5s;
constexpr int kCutoverDeferralFactor = 4;
constexpr double kMaxWaitSeconds = 365.0 * 86'400;

// A negative number means no limit.
Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      seconds < 0 || seconds > kMaxWaitSeconds ? kMaxWaitSeconds : seconds));
}

TimePoint compute_deadline(TimePoint start_time, Duration limit) {
  return limit != Duration::zero() && limit != Duration::max() ? start_time + limit : kNoDeadline;
}

// As in MySQL, a variable keeps only the class of its value's type.
Type widen_variable_type(Value value, const Type& type) {
  const ValueKind kind =
      value.is_null() && type.is_numeric() ? type.get_value_kind() : value.kind();
  switch (kind) {
    case ValueKind::kInteger:
    case ValueKind::kUnsigned:
      return make_integer_type(TypeId::kBigInt, kind == ValueKind::kUnsigned);
    case ValueKind::kDouble:
      return make_floating_type();
    case ValueKind::kDecimal:
      return make_decimal_type(Decimal::kMaxPrecision,
                               std::min(value.as_decimal().scale(), Decimal::kMaxScale));
    default:
      return make_string_type(TypeId::kLongText, type.collation != nullptr
                                                     ? *type.collation
                                                     : get_default_collation(Charset::kBinary));
  }
}

}  // namespace

SessionContext::SessionContext(Session::Dependencies dependencies, SessionIdentity identity)
    : runtime_(dependencies.runtime),
      options_(dependencies.options),
      host_(dependencies.host),
      identity_(std::move(identity)),
      transactions_(std::move(dependencies.transactions), identity_.session_id,
                    settings_.variables) {
  apply_handshake_options();
}

void SessionContext::apply_handshake_options() {
  if (identity_.ignores_space) {
    settings_.variables.sql_mode.flags |= SqlMode::kIgnoreSpace;
  }
  if (const Collation* collation = find_collation(identity_.collation_id)) {
    settings_.variables.client_charset = collation->charset;
    settings_.variables.connection_collation = collation;
    settings_.variables.result_collation = collation;
  }
}

void SessionContext::clear_state() {
  transactions_.reset();
  change_settings() = {};
  set_settings_charge(0);
  apply_handshake_options();
  progress_ = {};
}

void SessionContext::reset() {
  std::string database = std::move(settings_.database);
  clear_state();
  settings_.database = std::move(database);
  if (identity_.ignores_space) {
    // A reset clears the flag. The assignment keeps it clear after a move.
    assign_variable(settings_.variables, get_variable_definition("sql_mode"), format_sql_mode({}));
  }
}

void SessionContext::set_database(std::string_view name) {
  has_assigned_database_ = true;
  if (settings_.database != name) {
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
  authentication_ = std::move(authentication);
  ++settings_version_;
}

void SessionContext::start_statement() {
  if (is_cancelled_.exchange(false) && cancels_all_statements_) [[unlikely]] {
    cancel();
  }
  // A commit can no longer be cancelled.
  if (host_.is_statement_killed() && !progress_.recovery.has_commit()) [[unlikely]] {
    cancel();
  }
  diagnostics_.clear();
  has_used_table_ = false;
  initial_counts_ = progress_.counts;
  deadline_ = kNoDeadline;
  commit_description_ = {};
  first_start_time_ = account_limit_start_time_ = runtime_.now();
  lock_wait_.interrupted_duration = lost_time_ = {};
  // The statement that follows a replay confirms the ownership for all of it.
  transactions_.start_statement(inputs_.get_transaction_inputs(), /*is_confirmed=*/is_replaying_);
  if (const auto interrupted = progress_.recovery.take_interrupted_statement()) [[unlikely]] {
    restart_statement(*interrupted);
  } else {
    inputs_.start_statement();
  }
  if (catalog_ == nullptr || !catalog_->is_current()) [[unlikely]] {
    load_catalog();
  }
  arena_.set_limit(get_memory_limit());
  apply_limits();
  apply_memory_limits();
  if (is_cancelled_.load(std::memory_order_relaxed)) [[unlikely]] {
    check_interrupt();
  }
}

void SessionContext::restart_statement(const InterruptedStatement& statement) {
  first_start_time_ -= statement.elapsed;
  account_limit_start_time_ -=
      std::min(statement.account_limit_elapsed, statement.lock_wait_elapsed);
  lost_time_ = statement.elapsed - statement.lock_wait_elapsed;
  lock_wait_.interrupted_duration = statement.lock_wait_elapsed;
  if (statement.is_cancelled) {
    cancel();
  }
  if (lost_time_ >= kMinDeferringAge) {
    cutover_deferral_.emplace(
        transactions_.get_manager().get_cutover_guard(),
        runtime_.now() + std::max(kMinCutoverDeferral, kCutoverDeferralFactor * lost_time_),
        lock_wait_);
  }
  inputs_.restart_statement(statement.inputs);
}

void SessionContext::apply_memory_limits() {
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->set_limits(this);
  }
}

void SessionContext::lift_memory_limits() {
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->set_limits(nullptr);
  }
}

void SessionContext::load_catalog() {
  std::shared_ptr<CatalogCache> catalog = CatalogCache::get_current(transactions_.get_manager());
  const std::string& name = identity_.login_name;
  const Login* login =
      authentication_.login
          ? find_cached_login(*catalog, name, identity_.client_host, *authentication_.login)
          : find_cached_login(*catalog, name, identity_.client_host);
  limits_ = &get_cached_limits(*catalog);
  transactions_.set_commit_limits(
      {limits_->max_storage_bytes.value_or(options_.max_storage_bytes),
       limits_->max_commits_per_second.value_or(txn::CommitLimits::kUnlimited)});
  login_ = login;
  catalog_ = std::move(catalog);
}

void SessionContext::apply_limits() {
  const SystemVariables& variables = get_variables();
  start_time_ = variables.fixed_time != Duration::zero() ? variables.fixed_time / 1us
                                                         : inputs_.get_start_time();
  session_deadline_ =
      compute_deadline(first_start_time_ + lost_time_, variables.max_statement_time);
  apply_account_time_limit();
  set_lock_timeouts(variables.row_lock_timeout_seconds, variables.table_lock_timeout_seconds);
}

void SessionContext::restart_account_time_limit() {
  account_limit_start_time_ = runtime_.now();
  apply_account_time_limit();
}

void SessionContext::apply_account_time_limit() {
  deadline_ =
      std::min(session_deadline_,
               compute_deadline(account_limit_start_time_,
                                limits_->max_statement_time.value_or(options_.max_statement_time)));
}

void SessionContext::lift_account_time_limit() {
  deadline_ = session_deadline_;
  set_lock_timeouts(get_variables().row_lock_timeout_seconds,
                    get_variables().table_lock_timeout_seconds);
}

void SessionContext::set_lock_timeouts(std::uint64_t row_lock_seconds,
                                       std::uint64_t metadata_lock_seconds) {
  transactions_.set_statement_options(
      {.lock_timeout = limit_to_deadline(std::chrono::seconds(row_lock_seconds)),
       .cancelled = &is_cancelled_,
       .lock_wait = &lock_wait_,
       .deadline = deadline_,
       .metadata_lock_timeout = limit_to_deadline(std::chrono::seconds(metadata_lock_seconds))});
}

Duration SessionContext::limit_to_deadline(Duration timeout) const {
  return deadline_ == kNoDeadline
             ? timeout
             : std::clamp<Duration>(deadline_ - runtime_.now() + lock_wait_.interrupted_duration,
                                    Duration::zero(), timeout);
}

void SessionContext::adopt_environment(const PreparedStatement& statement) {
  database_override_ = statement.database;
  sql_mode_override_ = SqlMode{statement.sql_mode};
  client_collation_override_ = find_collation(statement.client_collation_id);
  connection_collation_override_ = find_collation(statement.connection_collation_id);
}

void SessionContext::abandon_statement() {
  const TimePoint now = runtime_.now();
  InterruptedStatement statement{.elapsed = now - first_start_time_,
                                 .account_limit_elapsed = now - account_limit_start_time_,
                                 .lock_wait_elapsed = lock_wait_.interrupted_duration,
                                 .is_cancelled = is_cancelled_};
  inputs_.export_inputs(statement.inputs);
  progress_.recovery.record_owner_loss(std::move(statement),
                                       transactions_.has_committed_transaction());
  transactions_.abandon_statement();
  progress_.counts = initial_counts_;
  for (auto& [name, variable] : replaced_user_variables_) {
    if (variable) {
      settings_.user_variables[name] = std::move(*variable);
    } else {
      settings_.user_variables.erase(name);
    }
  }
  diagnostics_.clear();
  has_used_table_ = false;
}

void SessionContext::record_session_effects() {
  visit_assigned_variables([this](const std::string& name, const UserVariable& variable) {
    exported::UserVariable message;
    encode_user_variable(name, variable, message);
    inputs_.record_effect(message.SerializeAsString());
  });
  if (has_assigned_last_insert_id()) {
    inputs_.record_effect(std::to_string(get_last_insert_id()));
  }
}

void SessionContext::end_statement() {
  if (!inputs_.get_transaction_inputs().is_repeated) {
    transactions_.cancel_lock_reservations();
  }
  cutover_deferral_.reset();
  if (transactions_.is_in_transaction() && !transactions_.is_statement_abandoned()) {
    record_session_effects();
  }
  if (diagnostics_.count() != 0 || (has_used_table_ && progress_.diagnostics.count() != 0)) {
    progress_.diagnostics = diagnostics_;
  }
  // An abandoned statement may have been granted a lock that the move has carried. Its session
  // transaction stays, so that the repeated statement keeps that lock.
  if (transactions_.has_session_transaction() && !transactions_.is_statement_abandoned() &&
      settings_.temporary_tables.empty() && settings_.table_locks.empty()) {
    transactions_.release_session_transaction();
  }
  if (settings_charge_ != 0 &&
      std::exchange(charged_version_, settings_version_) != settings_version_) {
    set_settings_charge(count_settings_bytes());
  }
  arena_.reset();
  database_override_.reset();
  sql_mode_override_.reset();
  client_collation_override_ = connection_collation_override_ = nullptr;
  statement_table_ = {};
  local_file_.reset();
  table_observer_ = nullptr;
  checks_lock_privileges_ = false;
  has_assigned_database_ = false;
  prefix_values_.clear();
  replaced_user_variables_.clear();
  cached_settings_bytes_.reset();
}

void SessionContext::add_note(ErrorNumber number, std::string message) {
  if (get_variables().records_notes) {
    diagnostics_.add(Severity::kNote, number, std::move(message));
  }
}

void SessionContext::report_failure(bool is_tolerated, ErrorNumber number, std::string message) {
  if (!is_tolerated) {
    throw SqlError(number, std::move(message));
  }
  add_note(number, std::move(message));
}

Dialect SessionContext::get_dialect() const {
  const SqlMode mode = get_sql_mode();
  return {.ansi_quotes = mode.has(SqlMode::kAnsiQuotes),
          .no_backslash_escapes = mode.has(SqlMode::kNoBackslashEscapes),
          .pipes_as_concat = mode.has(SqlMode::kPipesAsConcat),
          .high_not_precedence = mode.has(SqlMode::kHighNotPrecedence),
          .real_as_float = mode.has(SqlMode::kRealAsFloat),
          .charset = client_collation_override_ ? client_collation_override_->charset
                                                : get_variables().client_charset};
}

MemoryLimit SessionContext::get_memory_limit() const {
  return {limits_->max_query_memory_bytes.value_or(options_.max_query_memory_bytes),
          &catalog_->get_account_memory()};
}

// Whatever the account's limit, a client can read back what it was able to send.
std::uint64_t SessionContext::get_max_row_bytes() const {
  return std::max(get_memory_limit().byte_count, 2 * options_.max_allowed_packet);
}

// These two bound all allocations, such as syntax trees, plans, uncommitted writes and locks.
std::uint64_t SessionContext::get_max_statement_bytes() const {
  return 2 * std::min(get_memory_limit().byte_count, kMaxEffectiveMemoryLimit) +
         options_.max_transaction_memory_bytes;
}

std::uint64_t SessionContext::get_max_account_bytes() const {
  return MemoryLimit::kAccountFactor *
             std::min(get_memory_limit().byte_count, kMaxEffectiveMemoryLimit) +
         2 * options_.max_transaction_memory_bytes;
}

StatementContext SessionContext::make_statement_context() {
  const SystemVariables& variables = get_variables();
  const IsolationLevel isolation = transactions_.get_isolation();
  return {
      .transactions = transactions_.get_manager(),
      .host = *this,
      .session = *this,
      .diagnostics = diagnostics_,
      .time_zone = &variables.time_zone,
      .database = get_default_database(),
      .typing = {&get_connection_collation(), get_sql_mode(),
                 static_cast<int>(variables.division_scale_increment),
                 variables.time_zone.has_transitions()},
      .dialect = get_dialect(),
      .client_charset = get_dialect().charset,
      .parameter_charset = variables.client_charset,
      .parameter_collation = variables.connection_collation,
      .result_collation = variables.result_collation,
      .start_time = start_time_,
      .isolation = isolation >= IsolationLevel::kRepeatableRead ? txn::Isolation::kRepeatableRead
                                                                : txn::Isolation::kReadCommitted,
      .locks_plain_reads =
          isolation == IsolationLevel::kSerializable && transactions_.is_multi_statement(),
      .reports_found_rows = identity_.reports_found_rows,
      .checks_foreign_keys = variables.checks_foreign_keys,
      .auto_increment_increment = variables.auto_increment_increment,
      .auto_increment_offset = variables.auto_increment_offset,
      .select_limit = variables.select_limit,
      .memory_limit = get_memory_limit(),
  };
}

ConversionContext SessionContext::make_conversion_context() {
  return {&arena_, &diagnostics_, &get_variables().time_zone, get_sql_mode(), false, start_time_};
}

TypedValue SessionContext::evaluate(const ast::Expression& expression,
                                    std::span<const Value> parameters) {
  TypedValue result = executor_.evaluate(expression, parameters, make_statement_context());
  result.value = result.value.copy_to(arena_);
  return result;
}

TypedValue SessionContext::evaluate_with_collation(const ast::Expression& expression,
                                                   const Collation& collation) {
  const ScopedValue scoped_collation(connection_collation_override_, &collation);
  return evaluate(expression);
}

std::size_t SessionContext::count_settings_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& entry : settings_.user_variables) {
    byte_count += entry.second.value.get().get_external_bytes().size();
  }
  for (const auto& entry : settings_.prepared_statements) {
    byte_count += entry.second.text.size();
  }
  for (const TablePtr& table : settings_.temporary_tables) {
    byte_count += estimate_definition_bytes(*table->definition);
  }
  return byte_count;
}

void SessionContext::set_settings_charge(std::size_t byte_count) {
  if (byte_count != settings_charge_) {
    catalog_->get_account_memory() += byte_count - std::exchange(settings_charge_, byte_count);
  }
}

// Small values are bounded by their number, which spares most assignments the sum.
void SessionContext::require_settings_space(std::size_t byte_count) {
  if (byte_count <= kSmallValueBytes) {
    return;
  }
  if (!cached_settings_bytes_) {
    cached_settings_bytes_ = count_settings_bytes();
  }
  const std::size_t total_bytes = *cached_settings_bytes_ + byte_count;
  if (total_bytes > kMaxSettingsBytes) {
    throw_error(ErrorNumber::kUserLimitReached,
                "A session's user variables, named prepared statements and temporary table "
                "definitions can hold {} bytes",
                kMaxSettingsBytes);
  }
  charge_account_memory(get_memory_limit(), byte_count);
  settings_charge_ += byte_count;
  set_settings_charge(total_bytes);
}

TypedValue SessionContext::get_user_variable(std::string_view name) {
  const auto entry = settings_.user_variables.find(fold_name(name));
  if (entry == settings_.user_variables.end()) {
    return {Value(), widen_variable_type(Value(), Type())};
  }
  admit_input(entry->second.value.get().get_external_bytes().size());
  return {entry->second.value.get(), entry->second.type};
}

void SessionContext::set_user_variable(std::string_view name, Value value, const Type& type) {
  require_settings_space(value.get_external_bytes().size());
  UserVariable variable{OwnedValue(value), widen_variable_type(value, type)};
  if (!value.is_null() && (type.is_temporal() || type.has_members())) {
    variable.value.assign(Value::from_string(to_text(value, type, make_conversion_context())));
    variable.type = make_string_type(
        TypeId::kLongText,
        type.has_members() ? *type.collation : *get_variables().connection_collation);
  }
  auto& variables = change_settings().user_variables;
  std::string key = fold_name(name);
  const auto entry = variables.find(key);
  std::size_t replaced_bytes = 0;
  if (entry != variables.end()) {
    replaced_bytes = entry->second.value.get().get_external_bytes().size();
    if (type.id == TypeId::kNull && entry->second.type.is_numeric()) {
      variable.type = entry->second.type;
    }
    replaced_user_variables_.try_emplace(key, std::move(entry->second));
  } else if (variables.size() < kMaxUserVariableCount && key.size() <= kMaxUserVariableNameBytes) {
    replaced_user_variables_.try_emplace(key);
  } else {
    throw_error(ErrorNumber::kUserLimitReached,
                "A session can have {} user variables, with names of up to {} bytes",
                kMaxUserVariableCount, kMaxUserVariableNameBytes);
  }
  if (cached_settings_bytes_) {
    *cached_settings_bytes_ += variable.value.get().get_external_bytes().size() - replaced_bytes;
  }
  variables[std::move(key)] = std::move(variable);
}

void SessionContext::visit_assigned_variables(
    absl::FunctionRef<void(const std::string&, const UserVariable&)> visitor) const {
  for (const auto& [name, replaced] : replaced_user_variables_) {
    visitor(name, settings_.user_variables.at(name));
  }
}

TypedValue SessionContext::get_system_variable(std::string_view name, ast::VariableScope scope,
                                               Arena& arena) {
  const VariableDefinition& definition = get_variable_definition(name);
  return to_typed_value(definition, read_variable(*this, definition, scope), arena);
}

std::optional<std::string> SessionContext::get_current_database() const {
  const std::string_view database = get_default_database();
  return database.empty() ? std::nullopt : std::optional<std::string>(database);
}

std::string SessionContext::get_user() const {
  return identity_.login_name + '@' + identity_.client_host;
}

std::string SessionContext::get_current_user() const {
  return login_ != nullptr ? login_->get_qualified_name() : get_user();
}

bool SessionContext::is_interrupted() const {
  return is_cancelled_.load(std::memory_order_relaxed) || has_timed_out();
}

void SessionContext::check_interrupt() {
  pass_preemption_point();
  if (is_interrupted()) {
    throw_error(ErrorNumber::kQueryInterrupted, "Query execution was interrupted");
  }
}

void SessionContext::sleep(double seconds) {
  const TimePoint end = runtime_.now() + to_duration(std::max(seconds, 0.0));
  is_sleeping_ = true;
  const absl::Cleanup end_sleep = [this] { is_sleeping_ = false; };
  for (TimePoint now = runtime_.now(); now < end && !is_replaying_; now = runtime_.now()) {
    runtime_.sleep_until(std::min(end, now + kInterruptCheckInterval));
    check_interrupt();
  }
}

bool SessionContext::acquire_named_lock(std::string_view name, double timeout_seconds) {
  if (name.size() > kMaxLockNameBytes) {
    throw_error(ErrorNumber::kIdentifierTooLong, "Identifier name '{}' is too long",
                name.substr(0, kMaxLockNameBytes));
  }
  transactions_.note_session_change();
  Result<void> result = transactions_.get_session_transaction().acquire_named_lock(
      name, identity_.connection_id, limit_to_deadline(to_duration(timeout_seconds)));
  if (result.has_error(ErrorCode::kLockTimeout)) {
    check_interrupt();
    return false;
  }
  get_or_throw(std::move(result));
  transactions_.add_named_locks(1);
  return true;
}

std::optional<bool> SessionContext::release_named_lock(std::string_view name) {
  transactions_.note_session_change();
  if (get_or_throw(transactions_.get_session_transaction().release_named_lock(name))) {
    transactions_.add_named_locks(-1);
    return true;
  }
  return find_named_lock_holder(name) ? std::optional(false) : std::nullopt;
}

std::uint64_t SessionContext::release_all_named_locks() {
  transactions_.note_session_change();
  const std::uint64_t count =
      get_or_throw(transactions_.get_session_transaction().release_named_locks());
  transactions_.add_named_locks(-static_cast<std::int64_t>(count));
  return count;
}

void SessionContext::confirm_ownership() {
  get_or_throw(transactions_.check_ownership());
}

std::optional<std::uint64_t> SessionContext::find_named_lock_holder(std::string_view name) {
  const auto holder = transactions_.get_session_transaction().get_named_lock_holder(name);
  // On a former owner, the locks of the sessions that have left are free.
  get_or_throw(transactions_.renew_confirmation());
  return holder;
}

}  // namespace tenantdb::sql
