#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/sync.h"
#include "base/task_group.h"
#include "mysql/owner/event_session.h"
#include "txn/account.h"

namespace tenantdb::mysql {

// When to look at the clock again for something that is due at `due_time`, in case the clock steps.
TimePoint compute_wake_time(Runtime& runtime, WallTime due_time);

// Runs the events of one account for as long as any is due or running.
class AccountEvents {
 public:
  struct Dependencies {
    Context& context;
    Semaphore& open_permits;
    Event& signal;  // Set when the account's role or schedule has changed, and with `is_stopping`.
    const std::atomic<bool>& is_stopping;
  };

  AccountEvents(Dependencies dependencies, txn::Account& account)
      : dependencies_(dependencies), context_(dependencies.context), account_(account) {}

  // Returns when to run it again, or nullopt if only a change of the account requires that.
  std::optional<WallTime> run_due_events();

 private:
  using EventKey = std::pair<DatabaseId, std::string>;
  struct Run {
    std::unique_ptr<EventSession> session;
    Result<void> result;  // Valid once `has_ended` is set.
    std::atomic<bool> has_ended = false;
  };

  Result<std::optional<WallTime>> run_until_idle();
  // Returns the next due time of an event that is not running.
  Result<std::optional<WallTime>> start_due_runs();
  void start_run(EventKey key, sql::PendingEvent event);
  void collect_ended_runs();
  void report_error(const Error& error) const;

  const Dependencies dependencies_;
  Context& context_;
  txn::Account& account_;
  std::shared_ptr<txn::TransactionManager> transactions_;
  std::map<EventKey, Run> runs_;
  WallTime retry_time_;  // No run starts earlier, after one has been left unfinished by an error.
  TaskGroup tasks_{context_.runtime};
};

}  // namespace tenantdb::mysql
