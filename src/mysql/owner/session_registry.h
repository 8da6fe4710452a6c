#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"
#include "sql/session_host.h"

namespace tenantdb::mysql {

// The registry calls these from any task, under a lock that remove_session() takes too.
class RegisteredSession {
 public:
  virtual sql::ProcessInfo get_process_info() const = 0;
  virtual std::uint64_t get_connection_id() const = 0;
  virtual void cancel_statement() = 0;
  virtual void close_connection() = 0;

 protected:
  ~RegisteredSession() = default;
};

// The sessions that run on this server. All sessions of an account run on its owner, whichever
// gateway holds their sockets, so this is the complete list for the accounts owned here. Nothing
// reaches across accounts. Thread-safe.
class SessionRegistry {
 public:
  // Returns false if the account already has `max_count` other sessions. An earlier session with
  // the same `session_id`, which its gateway has abandoned, is closed and replaced.
  bool add_session(AccountId account, std::uint64_t session_id, RegisteredSession& session,
                   std::optional<std::size_t> max_count);
  void remove_session(AccountId account, std::uint64_t session_id, RegisteredSession& session);

  std::vector<sql::ProcessInfo> list_processes(AccountId account);
  // Returns false unless exactly one of the account's sessions has `connection_id`.
  bool kill_connection(AccountId account, std::uint64_t connection_id, bool is_query_only);
  void cancel_all_statements();
  std::size_t count_sessions() const;

 private:
  using Sessions = absl::flat_hash_map<std::uint64_t, RegisteredSession*>;

  struct alignas(64) Shard {
    mutable Mutex mutex;
    absl::flat_hash_map<AccountId, Sessions> accounts;  // Guarded by `mutex`. None is empty.
  };

  Shard& get_shard(AccountId account) { return shards_[to_number(account) % shards_.size()]; }

  std::array<Shard, 64> shards_;
};

}  // namespace tenantdb::mysql
