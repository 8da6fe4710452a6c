#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "sql/login_identity.h"
#include "sql/result_sink.h"
#include "sql/session_host.h"
#include "sql/types/value.h"
#include "txn/transaction_manager.h"

namespace tenantdb::sql {

// Server-wide settings. An account's own limits (sql/inspect.h) replace those of equal name.
struct SqlOptions {
  std::uint64_t max_allowed_packet = std::uint64_t{64} << 20;
  std::uint64_t max_connections = 1000;
  std::uint64_t wait_timeout_seconds = 28800;
  Duration max_statement_time = std::chrono::minutes(10);  // Zero means no limit.
  std::uint64_t max_query_memory_bytes = std::uint64_t{256} << 20;
  // Added to the limits on all memory of a statement and of an account.
  std::uint64_t max_transaction_memory_bytes = std::uint64_t{1} << 30;
  std::uint64_t max_storage_bytes = std::uint64_t{100} << 30;
};

// Describes the connection between a client and its gateway. The strings are empty without TLS.
struct ClientTls {
  bool is_offered = false;
  std::string version;
  std::string cipher;
  std::string cipher_list;
};

// An authenticated connection.
struct SessionIdentity {
  std::string login_name;
  std::string client_host;
  std::uint64_t connection_id = 0;
  std::uint16_t collation_id = 0;   // From the handshake; an unknown one selects the default.
  bool reports_found_rows = false;  // CLIENT_FOUND_ROWS
  bool ignores_space = false;       // CLIENT_IGNORE_SPACE
  txn::SessionId session_id{};      // Unlike the 31-bit connection id, it is unique in practice.
  ClientTls tls;
  bool continues_calls = true;  // Its gateway knows Outcome::kSuspended.
  bool is_event = false;        // Its state comes from the account's storage, not from a gateway.
};

// What the owner has established at a session's login.
struct Authentication {
  // If absent, as in a session without a client, the login is found by its name.
  std::optional<LoginIdentity> login;
  std::uint64_t revocation_count = 0;  // See sql/inspect/session_revocations.h.
};

enum class Outcome : std::uint8_t {
  kSucceeded,  // The sink may have received columns and rows. Finish with OK or EOF.
  kFailed,     // The sink may have received columns and rows. Finish with the error.
  // The statement has had no effect; discard what the sink has received. Export the session, import
  // it on the owner, and run the statement again.
  kNotOwner,
  kUnknown,  // As kNotOwner, but a commit may take effect; see Session::set_recovered_outcome().
  kClosed,   // The session cannot continue. Send the error, if there is one, and disconnect.
  // The statement has had no effect. Run it again with the client's file that `message` names.
  kNeedsFile,
  // A CALL has sent any number of complete result sets, and has not ended. Export the session, and
  // call Session::continue_call().
  kSuspended,
};

// What session tracking reports to the client.
struct SessionChanges {
  std::optional<std::string_view> database;
  // Names and values. Of two entries for one name, the later one counts.
  std::vector<std::pair<std::string_view, std::string>> variables;
};

// Valid until the session's next call.
struct Reply {
  Outcome outcome = Outcome::kSucceeded;
  std::uint64_t affected_rows = 0;
  std::uint64_t insert_id = 0;
  std::uint16_t warning_count = 0;
  std::uint16_t error_code = 0;
  std::string_view sql_state;
  // The error message, or the info string of an OK packet.
  std::string_view message;
  // After kSucceeded or a first kSuspended, the statements that follow the one executed; empty
  // after the last.
  std::string_view remaining_text;
  // A result set that the sink has not received, from ResultSink::encode_rows() on a former owner.
  std::string_view encoded_rows;
  SessionChanges changes;        // After kSucceeded without a result set.
  bool is_constant_set = false;  // See ExecutionResult.
};

struct SessionStatus {
  bool is_in_transaction = false;
  bool is_read_only_transaction = false;
  bool is_autocommit = true;
  bool has_no_backslash_escapes = false;
  bool has_ansi_quotes = false;
  bool has_session_state = false;  // Named locks, table locks or temporary tables.
  bool has_writes = false;         // Of the open transaction.
  // Set if BEGIN would do nothing but open a read-write transaction, with this isolation level.
  std::optional<std::uint8_t> next_isolation;
};

// Changes the result of Session::export_progress() as such a BEGIN would.
void apply_begin(std::uint8_t isolation, std::string& progress);

// Plain data that is not tied to a session or a server.
struct PreparedStatement {
  std::string text;
  // The session's database and sql_mode when the statement was prepared.
  std::string database;
  std::uint64_t sql_mode = 0;
  std::uint32_t parameter_count = 0;
  // The collations of `text` and of its literals. 0 stands for the session's current ones.
  std::uint16_t client_collation_id = 0;
  std::uint16_t connection_collation_id = 0;
};

struct ProgramDefinition;

// `outcome` is for Session::set_recovered_outcome().
using CommitHook = std::function<void(txn::Transaction& transaction, std::string outcome)>;

// The SQL state of one client connection on the server that owns its account. One task at a time
// may use it, except for cancel(). No call throws. The destructor rolls back and releases locks.
// Its replies may be stale on a replaced owner; see mysql::ConfirmedReply.
class Session {
 public:
  struct Dependencies {
    Runtime& runtime;
    const SqlOptions& options;
    SessionHost& host;
    std::shared_ptr<txn::TransactionManager> transactions;
  };

  // Cheap; never suspends.
  static std::unique_ptr<Session> create(Dependencies dependencies, SessionIdentity identity);
  virtual ~Session() = default;

  // It is exported with the settings, and outlasts reset().
  virtual void set_authentication(Authentication authentication) = 0;
  virtual const Authentication& get_authentication() const = 0;

  // Executes the first statement of `text`. Without `allows_multiple`, a second one is an error.
  virtual const Reply& execute(std::string_view text, bool allows_multiple, ResultSink& sink) = 0;

  // Follows Outcome::kSuspended. To the rest of this interface, each such call is one statement.
  virtual const Reply& continue_call(ResultSink& sink) = 0;
  // As execute(), for the body of an event of `database`.
  virtual const Reply& start_event(std::shared_ptr<const ProgramDefinition> event,
                                   std::string_view database, ResultSink& sink) = 0;
  // Each later commit with changes first calls `hook`, whose writes become part of it. An SqlError
  // from the hook fails the statement.
  virtual void set_commit_hook(CommitHook hook) = 0;
  // For the hook. Changes `progress`, which was exported before the request, and `outcome`, so that
  // an import resumes the temporary tables and named locks as the commit leaves them.
  // Likewise returns a changed copy of `settings` if the statement changes the temporary tables.
  virtual std::optional<std::string> apply_committing_statement(std::string_view settings,
                                                                std::string& progress,
                                                                std::string& outcome) const = 0;
  // Ends a CALL that cannot continue. Returns whether it may have committed anything.
  virtual bool abandon_call() = 0;

  // Supplies the file for the next statement only. `contents` must outlive that call.
  virtual void set_local_file(std::string_view contents) = 0;

  // Fills `statement`, and sends the result's columns, if it has any, to `sink`.
  virtual const Reply& prepare(std::string_view text, PreparedStatement& statement,
                               ResultSink& sink) = 0;
  // Requires: parameters.size() == statement.parameter_count. Text is in character_set_client.
  virtual const Reply& execute_prepared(const PreparedStatement& statement,
                                        std::span<const Value> parameters, ResultSink& sink) = 0;

  virtual const Reply& use_database(std::string_view name) = 0;
  // COM_RESET_CONNECTION: everything but the database returns to its initial state.
  virtual void reset() = 0;
  // Gives the variables the account's defaults. Call it after a login and after reset(), but not
  // with import_state(). `is_interactive` is CLIENT_INTERACTIVE.
  virtual Result<void> load_account_defaults(bool is_interactive) = 0;

  // Makes the running statement, if there is one, fail with error 1317. Thread-safe.
  virtual void cancel() = 0;
  // As cancel(), for all later statements too.
  virtual void cancel_all_statements() = 0;
  // Whether the running statement waits for a lock or sleeps. Thread-safe.
  virtual bool is_waiting() const = 0;
  // Of a statement that another server has interrupted, and that runs next.
  virtual Duration get_interrupted_duration() const = 0;

  virtual SessionStatus get_status() const = 0;
  virtual std::string_view get_database() const = 0;
  virtual Charset get_client_charset() const = 0;
  virtual Duration get_wait_timeout() const = 0;
  virtual Duration get_write_timeout() const = 0;  // Zero unless net_write_timeout was assigned.

  // The state that a session needs to continue on another server comes in two parts.
  // Settings (database, variables, table locks) change rarely, and only when this number does. It
  // is 0 in a new session.
  virtual std::uint64_t get_settings_version() const = 0;
  virtual void export_settings(std::string& output) const = 0;
  // Progress (transaction identifiers, last insert id, row counts, warnings) changes with each
  // statement, and is about ten bytes unless there are warnings. Both calls append to `output`.
  virtual void export_progress(std::string& output) const = 0;
  // Replaces this session's state; an empty part stands for the initial one. It resumes the
  // transactions that a move has carried here, so call it promptly also for an idle connection. If
  // a transaction, a lock or a temporary table was lost, the next statement fails with error 1213.
  // `may_be_outdated` means that a later request may have changed the transactions; those that it
  // has changed count as lost.
  virtual Result<void> import_state(std::string_view settings, std::string_view progress,
                                    bool may_be_outdated) = 0;
  // Rolls the transactions back or, with `is_resumable`, leaves them for import_state().
  virtual void release_transactions(bool is_resumable) = 0;
  // Of the last commit that the session has made on this server, or 0.
  virtual Sequence get_last_commit_sequence() const = 0;

  // Recovery from the loss of an owner, after import_state().

  // Tells that the next statement has already made a commit with this outcome. The statement then
  // only does what was left, and gives the reply that was lost.
  virtual void set_recovered_outcome(std::string outcome) = 0;
  virtual bool has_recovered_outcome() const = 0;
  // Of the open transaction, once a statement has used it; otherwise 0.
  virtual TransactionId get_transaction_id() const = 0;
  // Appends the time, random seeds, snapshot and auto-increment values of the running or last
  // statement.
  virtual void export_inputs(std::string& output) const = 0;
  // Whether the last statement has had no effect that outlasts the loss of its transaction.
  virtual bool is_statement_replayable() const = 0;
  // Makes the next statement use these inputs, and keeps it from committing. `is_replay` means that
  // the client has its whole reply already. Returns false if it cannot be repeated.
  virtual bool repeat_with_inputs(std::string_view inputs, bool is_replay) = 0;
  // Ends the effect of repeat_with_inputs(), also if no statement has followed it.
  virtual void discard_inputs() = 0;
  // Whether the repeated statement has locked, written and assigned what the original did.
  virtual bool has_same_effects() const = 0;
  // Whether the open transaction was lost, and repeating its statements would restore the session.
  virtual bool needs_replay() const = 0;
  // Call it on the state from before the transaction's first statement.
  virtual void begin_replay() = 0;
  // See txn::StatementInputs::is_undone; for the statements that are replayed next.
  virtual void set_replay_undone(bool is_undone) = 0;
  // See txn::StatementInputs; for the last statement.
  virtual bool needs_continuous_locks() const = 0;
  // See txn::TransactionManager::validate_replay().
  virtual Result<void> end_replay(const txn::ReplayedTransaction& replay) = 0;
};

}  // namespace tenantdb::sql
