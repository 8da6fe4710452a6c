#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>

#include "base/result.h"
#include "cluster/actor_scheduler.h"

namespace tenantdb::cluster {

// Runs messages and step() one at a time on the role loop, so that a subclass's state needs no lock
// although they may suspend. An actor that waits has no fiber. Its public functions are thread-safe
// and never suspend.
class Actor : public std::enable_shared_from_this<Actor> {
 public:
  explicit Actor(ActorScheduler& scheduler) : scheduler_(scheduler) {}
  virtual ~Actor() = default;

  // Makes step() run soon.
  void wake() { post(nullptr); }
  // Returns a function that calls wake() as long as this actor exists.
  std::function<void()> make_waker();
  // Runs `message` and then step(), at the actor's own urgency or `urgency`, whichever is higher.
  void post(TaskFunction message, Urgency urgency = Urgency::kIdle) {
    scheduler_.post(*this, std::move(message), urgency);
  }

  // A client uses the account or waits for it, which raises the actor's urgency for a while. Safe
  // under an account's spin lock.
  void record_use();
  Urgency get_urgency(TimePoint now) const;
  // While it is set, the actor is scheduled as kInUse, although get_urgency() does not change.
  void set_expedited(bool is_expedited) { is_expedited_ = is_expedited; }
  // Returns whether the urgency is `max_urgency` or lower. If so, the next record_use() makes
  // step() run.
  bool defer_until_use(Urgency max_urgency = Urgency::kIdle) const;
  // Also calls defer_until_use().
  Demand get_demand() const;

 protected:
  // As post(), but waits for the result. Requires: not called by this actor.
  Result<void> call(absl::FunctionRef<Result<void>()> message, Urgency urgency = Urgency::kInUse);

  // Returns the time at which it must run again if nothing wakes the actor.
  virtual TimePoint step() = 0;

 private:
  friend class ActorScheduler;

  Urgency get_scheduling_urgency(TimePoint now) const {
    return is_expedited_ ? Urgency::kInUse : get_urgency(now);
  }

  ActorScheduler& scheduler_;
  std::atomic<bool> is_expedited_ = false;
  std::atomic<TimePoint> use_time_ = TimePoint::min();
  std::atomic<TimePoint> demand_time_ = kNoDeadline;
  mutable std::atomic<bool> wakes_at_use_ = false;
  ActorScheduler::Entry entry_;
};

}  // namespace tenantdb::cluster
