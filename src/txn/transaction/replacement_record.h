#pragma once

#include <atomic>
#include <string>

#include "base/result.h"
#include "base/sync.h"

namespace tenantdb::txn {

struct SharedState;

// Keeps a copy of the LockTable's ReplacementState in a row of kReplacementSpace, so that it
// outlasts a failover. See journal/table-replacement-order.md. Thread-safe.
class ReplacementRecord {
 public:
  explicit ReplacementRecord(SharedState& shared) : shared_(shared) {}

  // Call it before each statement. The first successful call imports the previous owner's state.
  Result<void> ensure_loaded() { return is_loaded_ ? Result<void>() : load_state(); }
  // Call it after the state may have changed. A background task commits it. Never suspends.
  void schedule_update();

 private:
  Result<void> load_state();
  // Returns once no replacement has a reservation.
  void run_updates();
  // Returns whether the state has reservations.
  Result<bool> store_state();

  SharedState& shared_;
  Mutex load_mutex_;
  std::atomic<bool> is_loaded_ = false;
  std::string stored_value_;  // Empty if there is no row. After the load, only the task uses it.
  SpinLock lock_;
  ConditionVariable update_due_;
  bool is_update_due_ TDB_GUARDED_BY(lock_) = false;
  bool has_task_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::txn
