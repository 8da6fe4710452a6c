#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "mysql/owner/event_session.h"
#include "txn/store.h"

namespace tenantdb::mysql {

// Starts the events of the accounts that this server owns. It looks only at the copies that have
// events, and opens a closed one only when it becomes its owner and when an event is due.
class EventScheduler {
 public:
  // Starts the scheduler's task.
  EventScheduler(Context& context, txn::Store& store);
  // Interrupts the running events, which the accounts' next owners continue.
  ~EventScheduler();

 private:
  // Only the scheduler's task uses the members that `lock` does not guard.
  struct AccountSchedule {
    std::shared_ptr<txn::Account> account;
    Epoch owner_epoch{};  // It is 0 while this server is not the owner.
    Sequence applied_sequence{};
    std::atomic<bool> is_loading = false;

    SpinLock lock;
    std::optional<Sequence> catalog_version
        TDB_GUARDED_BY(lock);  // It is unset if `events` is stale.
    std::uint64_t invalidation_count TDB_GUARDED_BY(lock) = 0;
    std::vector<sql::PendingEvent> events TDB_GUARDED_BY(lock);  // Ordered by due time.
    std::map<txn::SessionId, std::shared_ptr<EventSession>> sessions TDB_GUARDED_BY(lock);
    TimePoint retry_time TDB_GUARDED_BY(lock);
  };
  using SchedulePtr = std::shared_ptr<AccountSchedule>;

  void run_scheduler();
  void update_accounts();
  void poll_account(const SchedulePtr& schedule);
  static Result<void> load_events(AccountSchedule& schedule);
  void start_due_events(const SchedulePtr& schedule);
  void run_session(AccountSchedule& schedule, EventSession& session, txn::SessionId session_id);
  // Makes the next poll load the events, after a delay if `result` is an unexpected error.
  void invalidate_events(AccountSchedule& schedule, const Result<void>& result);
  // Returns whether there were any.
  static bool interrupt_sessions(AccountSchedule& schedule);

  Context& context_;
  txn::Store& store_;
  std::optional<std::uint64_t> schedule_version_;
  std::map<const txn::Account*, SchedulePtr> schedules_;
  std::atomic<bool> is_stopping_ = false;
  Event wake_event_;
  TaskGroup tasks_{context_.runtime};
};

}  // namespace tenantdb::mysql
