#include "mysql/owner/event_scheduler.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/directory/copy_label.h"
#include "txn/account.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

// It bounds how long a move's carried transaction of an event keeps its locks.
constexpr Duration kPollInterval = 50ms;
constexpr Duration kIdlePollInterval = 250ms;
constexpr Duration kRetryDelay = 5s;
// Further events of the account wait until one of these has ended.
constexpr std::size_t kMaxAccountSessionCount = 16;

}  // namespace

EventScheduler::EventScheduler(Context& context, txn::Store& store)
    : context_(context), store_(store) {
  tasks_.spawn("event scheduler", [this] { run_scheduler(); });
}

EventScheduler::~EventScheduler() {
  is_stopping_ = true;
  wake_event_.set();
}

void EventScheduler::run_scheduler() {
  while (!is_stopping_) {
    update_accounts();
    for (const auto& [account, schedule] : schedules_) {
      poll_account(schedule);
    }
    wake_event_.wait_until(context_.runtime.now() +
                           (schedules_.empty() ? kIdlePollInterval : kPollInterval));
    wake_event_.reset();
  }
  for (const auto& [account, schedule] : schedules_) {
    // A cancellation has no effect on a statement that has yet to start.
    while (interrupt_sessions(*schedule)) {
      context_.runtime.sleep_for(txn::kCancellationPollInterval);
    }
  }
}

void EventScheduler::update_accounts() {
  std::erase_if(schedules_, [this](const auto& entry) {
    AccountSchedule& schedule = *entry.second;
    if (schedule.account->has_schedule() &&
        store_.find_copy(schedule.account->get_key()) != nullptr) {
      return false;
    }
    const std::lock_guard guard(schedule.lock);
    return schedule.sessions.empty();
  });
  if (const std::uint64_t version = store_.get_schedule_version();
      std::exchange(schedule_version_, version) == version) {
    return;
  }
  for (const std::shared_ptr<txn::Account>& account : store_.list_copies()) {
    if (account->has_schedule() && !schedules_.contains(account.get())) {
      (schedules_[account.get()] = std::make_shared<AccountSchedule>())->account = account;
    }
  }
}

void EventScheduler::poll_account(const SchedulePtr& schedule) {
  const txn::Account& account = *schedule->account;
  const Epoch epoch = account.is_owner() ? account.get_first_owner_epoch() : Epoch{};
  if (std::exchange(schedule->owner_epoch, epoch) != epoch) {
    interrupt_sessions(*schedule);
    invalidate_events(*schedule, {});
  }
  if (epoch == Epoch{} || schedule->is_loading) {
    return;
  }
  bool is_stale = false;
  {
    const std::lock_guard guard(schedule->lock);
    if (context_.runtime.now() < schedule->retry_time) {
      return;
    }
    is_stale = !schedule->catalog_version;
  }
  if (!is_stale) {
    start_due_events(schedule);
  }
  // An account that has committed is open anyway, and its catalog may have changed.
  const Sequence applied = account.get_progress().applied;
  if (std::exchange(schedule->applied_sequence, applied) == applied && !is_stale) {
    return;
  }
  schedule->is_loading = true;
  tasks_.spawn("event loader", [this, schedule, is_stale] {
    const Result<void> result = load_events(*schedule);
    if (!result) {
      invalidate_events(*schedule, result);
    }
    schedule->is_loading = false;
    if (result && is_stale) {
      wake_event_.set();
    }
  });
}

Result<void> EventScheduler::load_events(AccountSchedule& schedule) {
  TDB_ASSIGN(const auto transactions, schedule.account->get_transactions());
  const Sequence version = transactions->get_catalog_version();
  std::uint64_t invalidation_count = 0;
  {
    const std::lock_guard guard(schedule.lock);
    if (schedule.catalog_version == version) {
      return {};
    }
    invalidation_count = schedule.invalidation_count;
  }
  TDB_ASSIGN(std::vector<sql::PendingEvent> events, sql::list_pending_events(*transactions));
  std::ranges::sort(events, {}, &sql::PendingEvent::due_time);
  const std::lock_guard guard(schedule.lock);
  schedule.events.swap(events);
  if (schedule.invalidation_count == invalidation_count) {
    schedule.catalog_version = version;
  }
  return {};
}

void EventScheduler::start_due_events(const SchedulePtr& schedule) {
  const WallTime now = context_.runtime.get_wall_time();
  std::map<txn::SessionId, sql::PendingEvent> due_events;
  {
    const std::lock_guard guard(schedule->lock);
    for (const sql::PendingEvent& event : schedule->events) {
      if (event.due_time > now ||
          schedule->sessions.size() + due_events.size() >= kMaxAccountSessionCount) {
        break;
      }
      if (!schedule->sessions.contains(event.get_session_id())) {
        due_events.emplace(event.get_session_id(), event);
      }
    }
  }
  const AccountId account_id = schedule->account->get_key().account;
  for (auto& [id, event] : due_events) {
    auto session = std::make_shared<EventSession>(
        context_, account_id, cluster::get_account_name(*schedule->account), std::move(event));
    {
      const std::lock_guard guard(schedule->lock);
      schedule->sessions.emplace(id, session);
    }
    tasks_.spawn("event", [this, schedule, session, session_id = id] {
      run_session(*schedule, *session, session_id);
    });
  }
}

void EventScheduler::run_session(AccountSchedule& schedule, EventSession& session,
                                 txn::SessionId session_id) {
  const auto run_event = [&]() -> Result<void> {
    TDB_ASSIGN(const auto transactions, schedule.account->get_transactions());
    transactions->get_replay_barrier().wait_for_replays();
    return session.run_event(transactions);
  };
  const Result<void> result = run_event();
  invalidate_events(schedule, result);
  {
    const std::lock_guard guard(schedule.lock);
    schedule.sessions.erase(session_id);
  }
  if (result) {
    wake_event_.set();
  }
}

void EventScheduler::invalidate_events(AccountSchedule& schedule, const Result<void>& result) {
  const bool has_failed = !result && !result.has_error(ErrorCode::kNotOwner) &&
                          !result.has_error(ErrorCode::kOutcomeUnknown);
  if (has_failed) {
    log_warning("cannot run events: account={}: {}", cluster::get_account_name(*schedule.account),
                result.error().message);
  }
  const std::lock_guard guard(schedule.lock);
  schedule.catalog_version.reset();
  ++schedule.invalidation_count;
  schedule.retry_time = has_failed ? context_.runtime.now() + kRetryDelay : TimePoint();
}

bool EventScheduler::interrupt_sessions(AccountSchedule& schedule) {
  const std::lock_guard guard(schedule.lock);
  for (const auto& [id, session] : schedule.sessions) {
    session->interrupt_run();
  }
  return !schedule.sessions.empty();
}

}  // namespace tenantdb::mysql
