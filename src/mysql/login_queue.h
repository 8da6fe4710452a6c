#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <list>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"
#include "base/task_group.h"

namespace tenantdb::mysql {

inline constexpr std::string_view kOverloadMessage =
    "Too many connections: the server is overloaded";

// Admits logins at the rate at which their event loop gets through its other work: one for each
// iteration that has no backlog. Under overload the sessions that have begun therefore end at full
// speed, and the excess waits here, where it costs nothing. Accounts take turns. Thread-safe.
class LoginQueue {
 public:
  // See ServerOptions::max_login_backlog.
  LoginQueue(Runtime& runtime, Duration max_backlog);

  // Returns false if the login is refused. That takes an overload of several seconds, and hits
  // the account with the most waiting logins.
  bool wait_for_turn(AccountId account);

 private:
  struct Waiter {
    Event decided;
    bool is_admitted = false;
  };

  struct AccountQueue {
    std::list<Waiter*> waiters;
    std::list<AccountId>::iterator turn;
  };

  struct alignas(64) Shard {
    SpinLock lock;
    absl::flat_hash_map<AccountId, AccountQueue> queues;  // None is empty.
    std::list<AccountId> turns;  // The keys of `queues`; the first is next.
    absl::btree_set<std::pair<std::size_t, AccountId>> queue_sizes;
    std::size_t waiter_count = 0;
    bool has_dispatcher = false;
    // These describe the current dispatcher's run.
    Duration overload_duration{};  // For which `waiter_count` has exceeded `max_waiter_count`.
    std::size_t max_waiter_count = 0;
  };

  void run_dispatcher(Shard& shard);
  // These require the shard's lock.
  static void add_waiter(Shard& shard, AccountId account, Waiter& waiter);
  // Decides about the account's oldest login.
  static void finish_waiter(Shard& shard, AccountId account, bool is_admitted);

  Runtime& runtime_;
  const Duration max_backlog_;
  std::vector<Shard> shards_;  // By loop index.
  TaskGroup dispatchers_;
};

}  // namespace tenantdb::mysql
