#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "base/task_group.h"
#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {

// The transactions that wait for their sessions. Each session has a deadline, at which its
// transactions are rolled back. Thread-safe.
class ParkedTransactions {
 public:
  struct Entry {
    std::unique_ptr<LocalTransaction> transaction;
    TimePoint deadline;
  };
  using DeadlineLookup = absl::FunctionRef<std::optional<TimePoint>(SessionId)>;

  explicit ParkedTransactions(Runtime& runtime) : runtime_(runtime), tasks_(runtime) {}
  ~ParkedTransactions() { close(); }

  void add_transactions(std::vector<Entry> entries);
  // Returns null if the transaction is not here.
  std::unique_ptr<LocalTransaction> take_transaction(SessionId session_id, TransactionId id);
  void extend_deadlines(std::span<const SessionId> session_ids, TimePoint deadline);
  void roll_back_session(SessionId session_id);
  // Calls `function` under a spin lock that keeps the deadlines unchanged.
  void visit_deadlines(absl::FunctionRef<void(DeadlineLookup)> function) const;
  // Rolls back all transactions, including those that are added later.
  void close();

 private:
  struct Session {
    TimePoint deadline;
    absl::InlinedVector<std::unique_ptr<LocalTransaction>, 2> transactions;
  };

  void expire_sessions();

  Runtime& runtime_;
  // Transactions are destroyed outside it, since that takes other locks and wakes lock waiters.
  mutable SpinLock lock_;
  absl::btree_map<SessionId, Session> sessions_ TDB_GUARDED_BY(lock_);
  bool is_closed_ TDB_GUARDED_BY(lock_) = false;
  Event closed_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::txn
