#include "cluster/actor.h"

#include <mutex>
#include <utility>

namespace tenantdb::cluster {

void Actor::wake_if_due(TimePoint now) {
  std::unique_lock lock(lock_);
  const bool is_due = due_time_ <= now;
  lock.unlock();
  if (is_due) {
    wake();
  }
}

std::function<void()> Actor::make_waker() {
  return [actor = weak_from_this()] {
    if (const auto self = actor.lock()) {
      self->wake();
    }
  };
}

void Actor::post(TaskFunction message) {
  std::unique_lock lock(lock_);
  if (message) {
    messages_.push_back(std::move(message));
  }
  is_woken_ = true;
  due_time_ = kNoDeadline;
  const bool was_running = std::exchange(is_running_, true);
  lock.unlock();
  if (was_running) {
    woken_.notify_one();
  } else {
    tasks_.spawn(
        "cluster actor", [self = shared_from_this()] { self->run_until_idle(); },
        Placement::kControlLoop);
  }
}

Result<void> Actor::call(absl::FunctionRef<Result<void>()> message) {
  Result<void> result;
  Event done;
  post([&] {
    result = message();
    done.set();
  });
  done.wait();
  return result;
}

void Actor::run_until_idle() {
  std::unique_lock lock(lock_);
  for (;;) {
    std::vector<TaskFunction> messages = std::exchange(messages_, {});
    is_woken_ = false;
    lock.unlock();
    for (TaskFunction& message : messages) {
      message();
    }
    messages.clear();
    const TimePoint next_time = step();
    yield_if_due();
    const bool is_distant = next_time > runtime_.now() + kTickInterval;
    lock.lock();
    if (is_distant && !is_woken_) {
      is_running_ = false;
      due_time_ = next_time;
      return;
    }
    woken_.wait_until(lock, next_time, [this]() TDB_REQUIRES(lock_) { return is_woken_; });
  }
}

}  // namespace tenantdb::cluster
