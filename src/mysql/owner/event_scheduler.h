#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "mysql/context.h"
#include "txn/store.h"

namespace tenantdb::mysql {

// Starts the events of the accounts that this server owns. It opens an account that has events when
// it becomes the owner, and then only when one is due. In between, the account costs an entry of a
// queue. Thread-safe.
class EventScheduler {
 public:
  EventScheduler(Context& context, txn::Store& store);
  // Interrupts the running events, which the accounts' next owners continue.
  ~EventScheduler();

 private:
  // While it has one, a task is serving the account, and this wakes that task.
  using Signal = std::shared_ptr<Event>;
  struct AccountEntry {
    Signal signal;
    WallTime due_time;  // Its position in `queue_`, unless it has a task.
  };

  void report_change(txn::CopyKey key);
  void run_queue();
  void serve_account(txn::CopyKey key, const Signal& signal);
  // Returns false, and keeps the account's task, if `signal` is set.
  bool try_end_task(txn::CopyKey key, const Signal& signal, std::optional<WallTime> due_time);

  Context& context_;
  txn::Store& store_;
  // Limits the accounts that are opened at once after a start or a takeover.
  Semaphore open_permits_{4};
  std::atomic<bool> is_stopping_ = false;
  Event queue_changed_;
  SpinLock lock_;
  std::map<txn::CopyKey, AccountEntry> accounts_ TDB_GUARDED_BY(lock_);
  std::set<std::pair<WallTime, txn::CopyKey>> queue_ TDB_GUARDED_BY(lock_);
  TaskGroup tasks_{context_.runtime};
};

}  // namespace tenantdb::mysql
