#include "mysql/owner/event_scheduler.h"

#include "base/task.h"
#include "mysql/owner/account_events.h"

namespace tenantdb::mysql {

EventScheduler::EventScheduler(Context& context, txn::Store& store)
    : context_(context), store_(store) {
  store_.set_schedule_handler([this](txn::CopyKey key) { report_change(key); });
  tasks_.spawn(
      "event queue", [this] { run_queue(); }, Placement::kBulkLoop);
}

EventScheduler::~EventScheduler() {
  store_.set_schedule_handler(nullptr);
  const std::lock_guard guard(lock_);
  is_stopping_ = true;
  queue_changed_.set();
  for (const auto& [key, entry] : accounts_) {
    if (entry.signal != nullptr) {
      entry.signal->set();
    }
  }
}

void EventScheduler::report_change(txn::CopyKey key) {
  const std::lock_guard guard(lock_);
  AccountEntry& entry = accounts_[key];
  if (entry.signal != nullptr) {
    return entry.signal->set();
  }
  queue_.erase({entry.due_time, key});
  queue_.emplace(entry.due_time = WallTime(), key);
  queue_changed_.set();
}

void EventScheduler::run_queue() {
  for (const std::shared_ptr<txn::Account>& account : store_.list_copies()) {
    if (account->has_schedule()) {
      report_change(account->get_key());
    }
  }
  while (!is_stopping_) {
    std::unique_lock lock(lock_);
    if (queue_.empty() || queue_.begin()->first > context_.runtime.get_wall_time()) {
      const TimePoint deadline =
          queue_.empty() ? kNoDeadline : compute_wake_time(context_.runtime, queue_.begin()->first);
      if (!is_stopping_) {
        queue_changed_.reset();
      }
      lock.unlock();
      queue_changed_.wait_until(deadline);
      continue;
    }
    const txn::CopyKey key = queue_.extract(queue_.begin()).value().second;
    const Signal signal = accounts_[key].signal = std::make_shared<Event>();
    lock.unlock();
    tasks_.spawn("account events", [this, key, signal] { serve_account(key, signal); });
    yield_if_due();
  }
}

void EventScheduler::serve_account(txn::CopyKey key, const Signal& signal) {
  std::optional<WallTime> due_time;
  do {
    signal->reset();
    const std::shared_ptr<txn::Account> account = is_stopping_ ? nullptr : store_.find_copy(key);
    due_time = account != nullptr && account->is_owner() && account->has_schedule()
                   ? AccountEvents({context_, open_permits_, *signal, is_stopping_}, *account)
                         .run_due_events()
                   : std::nullopt;
  } while (!try_end_task(key, signal, due_time));
}

bool EventScheduler::try_end_task(txn::CopyKey key, const Signal& signal,
                                  std::optional<WallTime> due_time) {
  const std::lock_guard guard(lock_);
  if (signal->is_set() && !is_stopping_) {
    return false;
  }
  if (!due_time) {
    accounts_.erase(key);
    return true;
  }
  accounts_[key] = {.due_time = *due_time};
  if (const auto position = queue_.emplace(*due_time, key).first; position == queue_.begin()) {
    queue_changed_.set();
  }
  return true;
}

}  // namespace tenantdb::mysql
