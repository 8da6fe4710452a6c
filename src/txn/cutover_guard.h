#pragma once

#include <list>

#include "base/runtime.h"
#include "base/sync.h"
#include "txn/transaction.h"
#include "txn/transaction/gate.h"

namespace tenantdb::txn {

// Lets running statements influence when an account's cutover falls. Thread-safe.
class CutoverGuard {
 private:
  struct Request {
    TimePoint end_time;
    const LockWaitState* lock_wait;
  };

 public:
  // A cutover restarts the statements that lock or write. While it exists, a deferral makes moves
  // wait until `end_time`, so that a restarted statement finishes however often its account moves.
  // It has no effect while the statement waits for a lock.
  class Deferral {
   public:
    Deferral(CutoverGuard& guard, TimePoint end_time, const LockWaitState& lock_wait);
    Deferral(const Deferral&) = delete;
    ~Deferral();

   private:
    CutoverGuard& guard_;
    std::list<Request>::iterator request_;
  };

  explicit CutoverGuard(Runtime& runtime) : runtime_(runtime) {}

  bool is_cutover_deferred() const;
  // A fence closes this gate, and waits for its entries, before it stops anything else. A statement
  // enters it to end in two transactions with no cutover in between.
  Gate& get_outer_gate() { return outer_gate_; }

 private:
  Runtime& runtime_;
  Gate outer_gate_;
  mutable SpinLock lock_;
  std::list<Request> requests_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
