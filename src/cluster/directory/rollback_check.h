#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/directory/membership.h"
#include "cluster/options.h"

namespace tenantdb::cluster {

namespace wire {
class SeenState;
}

// The servers whose copies stop being the owner or a member if `after` replaces `before`. Each may
// have committed without the other members, in a state that the directory has lost.
std::vector<std::string> list_displaced_servers(const AccountRecord& before,
                                                const AccountRecord& after);

// Keeps a server from displacing another in an old copy of etcd's files. Such a copy looks like a
// restart of etcd, so once for each Raft term, the directory is compared with what the displaced
// server has seen or, if that cannot tell, with what its ring successors have seen.
// journal/rollback-check.md has the invariant. Thread-safe.
class RollbackCheck {
 public:
  // Registers the RPC handler. `is_peer_lost` affects only the order of requests.
  RollbackCheck(Runtime& runtime, CheckedDirectory& directory, Membership& membership,
                net::RpcNode& rpc, std::string server, const ClusterOptions& options,
                std::function<bool(const std::string&)> is_peer_lost);

  // Returns the condition for a write that displaces `servers`. Sends nothing if each was verified
  // in the current term. Fails with kUnavailable if the directory has lost data.
  Result<std::optional<TermCondition>> verify_servers(const std::vector<std::string>& servers);
  // Keeps verifying the servers that `list_peers` returns, so that no takeover has to wait for
  // that. Does nothing if the directory has no terms. Requires: it has answered a read.
  void start(TaskGroup& tasks, Event& stopped,
             std::function<std::vector<std::string>()> list_peers);

 private:
  struct Entry {
    Mutex mutex;  // Held during a verification, whose result the waiters then share.
    std::optional<TermCondition> condition TDB_GUARDED_BY(mutex);
  };
  enum class Answer : std::uint8_t {
    kNone,
    kIncomplete,  // The process is starting, or its disk may be new or an old image.
    kComplete,
  };

  Result<void> prepare_writes();
  bool is_current(const TermCondition& condition) const;
  Entry& get_entry(const std::string& server);
  Result<TermCondition> verify_server(const std::string& server, bool requires_answer);
  // Returns the best answer.
  Result<Answer> compare_with_servers(const std::vector<ServerRecord>& servers,
                                      const std::string& displaced_server);
  Result<void> compare_state(const std::string& server, const wire::SeenState& state);
  Result<std::string> describe_seen_state(std::string_view server);

  Runtime& runtime_;
  CheckedDirectory& directory_;
  Membership& membership_;
  net::RpcNode& rpc_;
  const std::string server_;
  const ClusterOptions& options_;
  const std::function<bool(const std::string&)> is_peer_lost_;
  std::optional<TermCondition> prepared_condition_;  // Only the task of start() uses it.
  ThreadMutex mutex_;
  std::map<std::string, Entry> entries_ TDB_GUARDED_BY(mutex_);  // Entries are never removed.
};

}  // namespace tenantdb::cluster
