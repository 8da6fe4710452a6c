#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "base/task_group.h"

namespace tenantdb::cluster {

// Runs messages and step() one at a time on the control loop, so that a subclass's state needs no
// lock although they may suspend. An idle actor has no fiber. Its public functions are thread-safe.
class Actor : public std::enable_shared_from_this<Actor> {
 public:
  // Its owner calls wake_if_due() at this interval, which serves the timers that are further away.
  static constexpr Duration kTickInterval = 1s;

  Actor(Runtime& runtime, TaskGroup& tasks) : runtime_(runtime), tasks_(tasks) {}
  virtual ~Actor() = default;

  // Makes step() run soon. Never suspends.
  void wake() { post(nullptr); }
  void wake_if_due(TimePoint now);
  // Returns a function that calls wake() as long as this actor exists.
  std::function<void()> make_waker();

  // Runs `message` and then step(). Never suspends.
  void post(TaskFunction message);

 protected:
  // As post(), but waits for the result. Requires: not called by this actor.
  Result<void> call(absl::FunctionRef<Result<void>()> message);

  // Returns the time at which it must run again if nothing wakes the actor.
  virtual TimePoint step() = 0;

 private:
  void run_until_idle();

  Runtime& runtime_;
  TaskGroup& tasks_;
  SpinLock lock_;
  ConditionVariable woken_;
  std::vector<TaskFunction> messages_ TDB_GUARDED_BY(lock_);
  bool is_woken_ TDB_GUARDED_BY(lock_) = false;
  bool is_running_ TDB_GUARDED_BY(lock_) = false;
  TimePoint due_time_ TDB_GUARDED_BY(lock_) = kNoDeadline;  // Only while it is not running.
};

}  // namespace tenantdb::cluster
