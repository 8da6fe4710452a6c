#include "cluster/actor.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kUseResolution = 100ms;
constexpr Duration kInUseDuration = 2s;
// A router that has followed an account for this long without a session asks its servers again.
constexpr Duration kRecentUseDuration = 65s;

}  // namespace

std::function<void()> Actor::make_waker() {
  return [actor = weak_from_this()] {
    if (const auto self = actor.lock()) {
      self->wake();
    }
  };
}

void Actor::record_use() {
  const TimePoint now = scheduler_.now();
  if (now < use_time_.load(std::memory_order_relaxed) + kUseResolution) {
    return;
  }
  const bool was_in_use = get_urgency(now) == Urgency::kInUse;
  if (!was_in_use) {
    demand_time_ = now;
  }
  use_time_ = now;
  if (!was_in_use) {
    scheduler_.promote_actor(*this);
    if (wakes_at_use_.exchange(false)) {
      wake();
    }
  }
}

bool Actor::defer_until_use(Urgency max_urgency) const {
  wakes_at_use_ = true;  // Before the test, so that a concurrent record_use() is not missed.
  return get_urgency(scheduler_.now()) >= max_urgency;
}

Urgency Actor::get_urgency(TimePoint now) const {
  const TimePoint use_time = use_time_;
  return now < use_time + kInUseDuration       ? Urgency::kInUse
         : now < use_time + kRecentUseDuration ? Urgency::kRecent
                                               : Urgency::kIdle;
}

Demand Actor::get_demand() const {
  const bool is_in_use = get_urgency(scheduler_.now()) == Urgency::kInUse;
  return {.start_time = is_in_use ? demand_time_.load() : kNoDeadline,
          .is_idle = defer_until_use()};
}

Result<void> Actor::call(absl::FunctionRef<Result<void>()> message, Urgency urgency) {
  Result<void> result;
  Event done;
  post(
      [&] {
        result = message();
        done.set();
      },
      urgency);
  done.wait();
  return result;
}

}  // namespace tenantdb::cluster
