#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/resources/session_meter.h"
#include "sql/access/logins.h"
#include "sql/executor/executor.h"
#include "sql/expression/context.h"
#include "sql/session.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_inputs.h"
#include "sql/session/transaction_control.h"
#include "sql/show/result_table.h"
#include "txn/cutover_guard.h"

namespace tenantdb::sql {

// The name under which SessionContext::StatementTable is found. No identifier can contain NUL.
inline constexpr std::string_view kStatementTableName("\0", 1);

// Error 1099 if the table is locked for reading, and otherwise 1100.
[[noreturn]] void throw_table_lock_error(std::string_view name, bool is_locked_for_reading);

// A session's state, and the services that statements use. Methods throw SqlError.
class SessionContext final : public StatementHost, public SessionAccess, private StatementLimits {
 public:
  // A table that exists only for the running statement.
  struct StatementTable {
    const Table* table = nullptr;
    // The rows of a virtual table.
    std::span<const std::vector<Cell>> rows;
  };
  // What the running statement does after its own commit; see statement_outcome.h.
  struct CommitDescription {
    const ExecutionResult* result = nullptr;  // Null for an OK without counts.
    bool drops_default_database = false;
    std::vector<std::string> dropped_login_names;  // To be released in the directory.
    bool is_repeatable = false;  // Running it again does no harm, so it needs no outcome.
  };
  using TableObserver =
      std::function<void(std::string_view database, std::string_view name, bool is_temporary)>;

  SessionContext(Session::Dependencies dependencies, SessionIdentity identity);
  ~SessionContext() override { set_settings_charge(0); }

  // State.

  Runtime& get_runtime() const { return runtime_; }
  const SqlOptions& get_options() const { return options_; }
  SessionHost& get_host() const { return host_; }
  const SessionIdentity& get_identity() const { return identity_; }
  const Authentication& get_authentication() const { return authentication_; }
  void set_authentication(Authentication authentication);
  const SessionSettings& get_settings() const { return settings_; }
  SessionSettings& change_settings() {
    ++settings_version_;
    return settings_;
  }
  void set_database(std::string_view name);
  // Both concern the running statement. The values are those of its SET STATEMENT clause.
  bool has_assigned_database() const { return has_assigned_database_; }
  std::map<const VariableDefinition*, std::string>& get_prefix_values() { return prefix_values_; }
  std::uint64_t get_settings_version() const { return settings_version_; }
  const SystemVariables& get_variables() const { return settings_.variables; }
  SessionProgress& get_progress() { return progress_; }
  const SessionProgress& get_progress() const { return progress_; }
  TransactionControl& get_transactions() { return transactions_; }
  const TransactionControl& get_transactions() const { return transactions_; }
  Executor& get_executor() { return executor_; }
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
  // Computes the deadline and the lock timeout. Call it again after their variables have changed.
  void apply_limits();
  // The account's time limit ends runaway statements, so it restarts when the client has received
  // more of a large result, and is lifted for work that the size of the tables bounds. The
  // session's own max_statement_time always applies.
  void restart_account_time_limit();
  void lift_account_time_limit();
  // Parses and resolves names as the session did when it prepared `statement`.
  void adopt_environment(const PreparedStatement& statement);
  // Restores what the statement has changed in the session, so that it can run again elsewhere.
  void abandon_statement();
  // Publishes the statement's conditions and releases its memory.
  void end_statement();
  // From here on, the statement may have committed, so lack of memory no longer fails it.
  void lift_memory_limits();
  void apply_memory_limits();
  // The most bytes of one result row.
  std::uint64_t get_max_row_bytes() const;
  void cancel() { is_cancelled_.store(true, std::memory_order_relaxed); }
  void cancel_all_statements() {
    cancels_all_statements_ = true;
    is_cancelled_ = true;
  }
  bool is_interrupted() const override;
  bool has_timed_out() const { return deadline_ != kNoDeadline && runtime_.now() >= deadline_; }

  // Services for the running statement.

  CommitDescription& get_commit_description() { return commit_description_; }
  bool has_assigned_last_insert_id() const {
    return progress_.counts.last_insert_id != initial_counts_.last_insert_id;
  }
  void visit_assigned_variables(
      absl::FunctionRef<void(const std::string&, const UserVariable&)> visitor) const;
  // Makes SLEEP() return at once, in statements that are replayed.
  void set_replaying(bool is_replaying) { is_replaying_ = is_replaying; }
  bool is_replaying() const { return is_replaying_; }
  Arena& get_arena() { return arena_; }
  Diagnostics& get_diagnostics() { return diagnostics_; }
  // Makes this statement's conditions replace the last ones, even if it raises none.
  void note_table_use() { has_used_table_ = true; }
  void add_note(ErrorNumber number, std::string message);
  // Throws the error, or with `is_tolerated`, as for IF EXISTS, makes it a note.
  void report_failure(bool is_tolerated, ErrorNumber number, std::string message);
  // In microseconds since 1970.
  std::int64_t get_start_time() const { return start_time_; }
  const Collation& get_connection_collation() const {
    return connection_collation_override_ ? *connection_collation_override_
                                          : *get_variables().connection_collation;
  }
  SqlMode get_sql_mode() const {
    const SqlMode mode = get_variables().sql_mode;
    return {(sql_mode_override_.value_or(mode).flags & SqlMode::kSyntaxFlags) |
            (mode.flags & ~SqlMode::kSyntaxFlags)};
  }
  Dialect get_dialect() const;
  StatementContext make_statement_context();
  ConversionContext make_conversion_context();
  TypedValue evaluate(const ast::Expression& expression, std::span<const Value> parameters = {});
  // `collation` replaces @@collation_connection.
  TypedValue evaluate_with_collation(const ast::Expression& expression, const Collation& collation);

  // Empty if none is selected.
  std::string_view get_default_database() const {
    return database_override_.value_or(settings_.database);
  }
  // Returns `name`, or the default database for an empty one; error 1046 if there is none.
  std::string_view resolve_database(std::string_view name) const;
  QualifiedName resolve_table(const ast::TableName& name) const;
  // Results of the cache are valid until the statement ends.
  CatalogCache& get_catalog() { return *catalog_; }
  txn::Transaction& get_catalog_transaction() { return transactions_.get_catalog_transaction(); }
  TablePtr find_temporary_table(std::string_view database, std::string_view name) const;
  // Commits the open transaction, and returns one that commits when the statement ends.
  txn::Transaction& begin_schema_change();
  // Makes this statement's lock waits use a timeout other than innodb_lock_wait_timeout.
  void set_lock_timeout(std::uint64_t seconds) override { set_lock_timeouts(seconds, seconds); }
  // Each setting holds until the statement ends or it is replaced.
  void set_statement_table(StatementTable table) { statement_table_ = table; }
  void set_local_file(std::string_view contents) { local_file_ = contents; }
  bool has_local_file() const { return local_file_.has_value(); }
  bool is_waiting() const { return lock_wait_.is_waiting || is_sleeping_; }
  // For the rest of the statement, each table in a view needs the privileges for LOCK TABLES.
  void enable_lock_privilege_checks() { checks_lock_privileges_ = true; }
  void set_table_observer(TableObserver observer) { table_observer_ = std::move(observer); }

  // Throws unless user variables, named statements and the definitions of temporary tables have
  // room for `byte_count` more bytes.
  void require_settings_space(std::size_t byte_count);

  // Access control. After the login has been dropped, each check fails with error 1045.

  const Login& get_login();
  const AccountLimits& get_limits() const { return *limits_; }
  bool has_account_privilege(Privilege privilege);
  bool can_see_database(std::string_view database);
  void require_account_privilege(Privilege privilege);
  void require_database_privilege(std::string_view database, Privilege privilege);
  void require_table_privileges(std::string_view database, std::string_view name,
                                Privileges privileges);
  [[noreturn]] void throw_database_access_denied(std::string_view database);

  // StatementHost.

  txn::Transaction& get_transaction() override { return transactions_.get_main_transaction(); }
  void confirm_ownership() override;
  txn::Transaction& get_temporary_transaction() override {
    return transactions_.get_temporary_transaction();
  }
  double record_estimate(double estimate) override { return inputs_.record_estimate(estimate); }
  const Table* find_session_table(std::string_view database, std::string_view name) override;
  void check_table_access(std::string_view database, std::string_view name, std::string_view alias,
                          std::uint8_t access, const ViewScope& scope) override;
  void scan_virtual_table(const Table& table, std::span<const VirtualTableFilter> filters,
                          absl::FunctionRef<void(std::span<const Value>)> consume) override;
  std::string_view get_local_file() const override { return local_file_.value_or(""); }
  const Collation& get_database_collation() override;
  TypedValue get_user_variable(std::string_view name) override;
  void set_user_variable(std::string_view name, Value value, const Type& type) override;
  TypedValue get_system_variable(std::string_view name, ast::VariableScope scope,
                                 Arena& arena) override;

  // SessionAccess.

  std::optional<std::string> get_current_database() const override;
  std::string get_user() const override;
  std::string get_current_user() const override;
  std::string get_version() const override { return std::string(kServerVersion); }
  std::uint64_t get_connection_id() const override { return identity_.connection_id; }
  std::uint64_t get_last_insert_id() const override { return progress_.counts.last_insert_id; }
  void set_last_insert_id(std::uint64_t id) override { progress_.counts.last_insert_id = id; }
  std::uint64_t get_found_rows() const override { return progress_.counts.found_rows; }
  std::int64_t get_row_count() const override { return progress_.counts.affected_rows; }
  std::uint64_t get_group_concat_max_length() const override {
    return get_variables().group_concat_max_length;
  }
  const Locale& get_time_locale() const override { return *get_variables().time_locale; }
  std::uint64_t get_max_recursive_iterations() const override {
    return get_variables().max_recursive_iterations;
  }
  std::int64_t read_wall_time(std::int64_t resolution) override {
    return inputs_.read_wall_time(resolution);
  }
  std::uint64_t generate_random() override { return inputs_.generate_random(); }
  void generate_secret_bytes(std::span<char> output) override {
    inputs_.generate_secret_bytes(output);
  }
  void check_interrupt() override;
  void sleep(double seconds) override;
  bool acquire_named_lock(std::string_view name, double timeout_seconds) override;
  std::optional<bool> release_named_lock(std::string_view name) override;
  std::uint64_t release_all_named_locks() override;
  std::optional<std::uint64_t> find_named_lock_holder(std::string_view name) override;

 private:
  // StatementLimits.
  std::uint64_t get_max_statement_bytes() const override;
  std::uint64_t get_max_account_bytes() const override;

  void apply_handshake_options();
  void load_catalog();
  void record_session_effects();
  void require_lock_privileges(const ViewScope& scope, std::string_view database);
  void require_definer_privileges(const ViewScope& scope, std::string_view database,
                                  Privileges privileges);
  void check_table_lock(std::string_view database, std::string_view name, std::string_view alias,
                        std::uint8_t access) const;
  MemoryLimit get_memory_limit() const;
  std::size_t count_settings_bytes() const;
  void set_settings_charge(std::size_t byte_count);
  void restart_statement(const InterruptedStatement& statement);
  void apply_account_time_limit();
  void set_lock_timeouts(std::uint64_t row_lock_seconds, std::uint64_t metadata_lock_seconds);
  Duration limit_to_deadline(Duration timeout) const;

  Runtime& runtime_;
  const SqlOptions& options_;
  SessionHost& host_;
  const SessionIdentity identity_;
  Authentication authentication_;
  std::atomic<bool> cancels_all_statements_ = false;
  SessionSettings settings_;
  std::uint64_t settings_version_ = 0;
  // What `settings_` counts in the account's memory, from its first large value on.
  std::size_t settings_charge_ = 0;
  // count_settings_bytes(), once the running statement has needed it. Assignments update it.
  std::optional<std::size_t> cached_settings_bytes_;
  std::uint64_t charged_version_ = 0;
  SessionProgress progress_;
  TransactionControl transactions_;
  Executor executor_;

  // `login_` and `limits_` belong to `catalog_`, which changes only between statements.
  std::shared_ptr<CatalogCache> catalog_;
  const Login* login_ = nullptr;
  const AccountLimits* limits_ = nullptr;

  // The running statement.
  Arena arena_;
  Diagnostics diagnostics_;
  StatementRecord inputs_{runtime_};
  CommitDescription commit_description_;
  bool is_replaying_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::int64_t start_time_ = 0;
  // Both lie before this server's attempt if a move has restarted the statement.
  TimePoint first_start_time_;
  Duration lost_time_{};  // Of the work that moves have discarded. No time limit counts it.
  TimePoint account_limit_start_time_;
  txn::LockWaitState lock_wait_;
  std::optional<txn::CutoverGuard::Deferral> cutover_deferral_;
  TimePoint deadline_ = kNoDeadline;
  TimePoint session_deadline_ = kNoDeadline;
  std::optional<std::string_view> database_override_;
  std::optional<SqlMode> sql_mode_override_;
  const Collation* client_collation_override_ = nullptr;
  const Collation* connection_collation_override_ = nullptr;
  StatementTable statement_table_;
  std::optional<std::string_view> local_file_;
  TableObserver table_observer_;
  bool checks_lock_privileges_ = false;
  std::atomic<bool> is_sleeping_ = false;
  bool has_used_table_ = false;
  bool has_assigned_database_ = false;
  std::map<const VariableDefinition*, std::string> prefix_values_;
  RowCounts initial_counts_;
  // The user variables that it has assigned, with their earlier values.
  std::map<std::string, std::optional<UserVariable>> replaced_user_variables_;
};

}  // namespace tenantdb::sql
