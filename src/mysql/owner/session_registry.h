#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "mysql/owner/kill_table.h"
#include "sql/session_host.h"

namespace tenantdb::mysql {

// The commit of a KILL QUERY that has already cancelled its target.
struct KillCommit {
  Event finished;
  bool is_owner_lost = false;  // Valid after `finished`.
};

// The registry calls these from any task, under a lock that remove_session() takes too.
class RegisteredSession {
 public:
  virtual sql::ProcessInfo get_process_info() const = 0;
  virtual std::uint64_t get_connection_id() const = 0;
  virtual std::uint64_t get_backend_number() const = 0;  // See SessionHeader.
  // Applies to the running and later attempts of that statement, and to no other.
  virtual void cancel_statement(std::uint64_t statement_number) = 0;
  // Delays that statement's error until `commit` has finished, and drops it if the owner was lost.
  virtual void defer_error(std::uint64_t statement_number, std::shared_ptr<KillCommit> commit) = 0;
  // Also cancels the running statement and all later ones.
  virtual void close_connection() = 0;
  virtual bool is_connection_closed() const = 0;
  virtual bool is_forwarded() const = 0;
  virtual bool is_event() const = 0;
  // Whether a statement of at least a second waits or sleeps although its local client is gone.
  virtual bool is_waiting_without_client() const = 0;
  // Leaves the transactions to the session's next backend on this server.
  virtual void retain_transactions() = 0;

 protected:
  ~RegisteredSession() = default;
};

struct ListedSession {
  std::uint64_t id = 0;
  sql::ProcessInfo process;
  bool is_pending = false;
};

// The sessions that run on this server. All sessions of an account run on its owner, whichever
// gateway holds their sockets, so this is the complete list for the accounts owned here. Nothing
// reaches across accounts. Thread-safe.
class SessionRegistry {
 public:
  struct AddOptions {
    std::optional<std::size_t> max_count;  // Of the account's sessions, without its events' runs.
    // Refuses the session's earlier backends even after this one has ended. One of them may still
    // be in transit, with a request that this one is about to run.
    bool excludes_delayed_backends = false;
    bool is_resumption = false;  // An earlier backend leaves its transactions to this one.
  };

  explicit SessionRegistry(Runtime& runtime) : runtime_(runtime) {}

  KillTable& get_kill_table() { return kill_table_; }

  // First ends an earlier backend of the same session, which its gateway has abandoned, and waits
  // until it can commit nothing more. Fails with kTimeout if that takes long, with kCancelled if
  // `session` is itself the abandoned one, and with kResourceExhausted at the account's limit.
  Result<void> add_session(AccountId account, std::uint64_t session_id, RegisteredSession& session,
                           const AddOptions& options);
  // With `may_resume`, the session becomes a pending one that only find_session() returns.
  void remove_session(AccountId account, std::uint64_t session_id, RegisteredSession& session,
                      bool may_resume = false);

  // A pending session has yet to follow its account here, and may be running a statement on the
  // former owner. It is listed for as long as its gateway reports it. `is_statement_killed` means
  // that the gateway has carried out KillOrder::kQuery.
  void add_pending_session(AccountId account, std::uint64_t session_id,
                           const sql::ProcessInfo& process, bool is_statement_killed = false);
  void remove_pending_session(AccountId account, std::uint64_t session_id);

  // Both are sorted by connection identifier.
  std::vector<ListedSession> list_sessions(AccountId account);
  std::vector<sql::ProcessInfo> list_processes(AccountId account);
  // Ignores what was known of pending sessions before `min_update_time`. Fails with kNotFound, or
  // with kFailedPrecondition if several of the account's sessions have `connection_id`.
  Result<ListedSession> find_session(AccountId account, std::uint64_t connection_id,
                                     TimePoint min_update_time = {});
  // Cancels the statement of `target` if its session runs here; see
  // RegisteredSession::defer_error().
  void begin_kill(AccountId account, const sql::KillTarget& target,
                  std::shared_ptr<KillCommit> commit);
  // Signals `target` if its session runs here. Idempotent. Returns false while a killed session is
  // listed, or its gateway has yet to cancel the killed statement.
  bool apply_kill(AccountId account, const sql::KillTarget& target);
  // Signals all of the account's sessions that run here.
  void kill_all_connections(AccountId account);
  // Ends the sessions whose clients are connected to this process.
  void close_local_connections();
  // Ends those that wait without a client. Gateways watch the clients of forwarded sessions.
  void close_orphaned_connections();
  std::size_t count_sessions() const;

 private:
  using Sessions = absl::flat_hash_map<std::uint64_t, RegisteredSession*>;

  struct Exclusion {
    std::uint64_t min_backend_number = 0;
    TimePoint expiry_time;
  };

  struct PendingSession : ListedSession {
    TimePoint update_time;
    TimePoint expiry_time;  // It is listed until then.
    bool is_statement_killed = false;
  };

  struct alignas(64) Shard {
    mutable Mutex mutex;
    ConditionVariable session_removed;
    absl::flat_hash_map<AccountId, Sessions> accounts TDB_GUARDED_BY(mutex);  // None is empty.
    absl::flat_hash_map<std::uint64_t, Exclusion> exclusions TDB_GUARDED_BY(mutex);  // By session.
    TimePoint next_expiry_time TDB_GUARDED_BY(mutex);
    std::map<std::pair<AccountId, std::uint64_t>, PendingSession> pending_sessions
        TDB_GUARDED_BY(mutex);
    TimePoint next_pending_expiry_time TDB_GUARDED_BY(mutex);
  };

  Shard& get_shard(AccountId account) { return shards_[to_number(account) % shards_.size()]; }

  void close_connections_if(bool (*predicate)(const RegisteredSession&));

  // Requires: the shard's mutex is held.
  void add_exclusion(Shard& shard, std::uint64_t session_id, std::uint64_t min_backend_number)
      TDB_REQUIRES(shard.mutex);

  static RegisteredSession* find_running_session(Shard& shard, AccountId account,
                                                 std::uint64_t session_id)
      TDB_REQUIRES(shard.mutex);
  PendingSession& update_pending_session(Shard& shard, AccountId account, std::uint64_t session_id,
                                         const sql::ProcessInfo& process) TDB_REQUIRES(shard.mutex);
  // Omits those that have expired or resumed.
  std::vector<PendingSession*> list_pending_sessions(Shard& shard, AccountId account)
      TDB_REQUIRES(shard.mutex);

  Runtime& runtime_;
  KillTable kill_table_{runtime_};
  std::array<Shard, 64> shards_;
};

}  // namespace tenantdb::mysql
