#include "cluster/actor_scheduler.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/actor.h"

namespace tenantdb::cluster {
namespace {

// A fiber takes two memory mappings, of which a process has 65,530 by default.
constexpr std::size_t kMaxUrgentRunningCount = 1024;
constexpr std::size_t kMaxUrgentRequestCount = 4096;
constexpr std::size_t kMaxBackgroundRunningCount = 32;
// The accounts of a lost peer all poll. At this rate that takes about a tenth of a CPU.
constexpr Duration kReleasePeriod = 10ms;
constexpr std::size_t kMaxReleasedCount = 50;
constexpr Duration kBacklogDelay = 100ms;

}  // namespace

ActorScheduler::ActorScheduler(Runtime& runtime, TaskGroup& tasks, std::size_t idle_request_count)
    : runtime_(runtime),
      tasks_(tasks),
      classes_{Class{kMaxUrgentRunningCount, kMaxUrgentRequestCount},
               Class{kMaxBackgroundRunningCount, 2 * idle_request_count},
               Class{kMaxBackgroundRunningCount, idle_request_count}} {}

void ActorScheduler::post(Actor& actor, TaskFunction message, Urgency urgency) {
  std::unique_lock lock(lock_);
  Entry& entry = actor.entry_;
  if (message) {
    entry.messages.push_back(std::move(message));
  }
  if (entry.state == Entry::State::kRunning) {
    entry.urgency = std::min(urgency, entry.urgency.value_or(Urgency::kIdle));
  } else {
    make_ready(actor, urgency);
  }
  lock.unlock();
  start_tasks();
}

void ActorScheduler::run_message(Actor& actor, TaskFunction message) {
  std::unique_lock lock(lock_);
  Entry& entry = actor.entry_;
  if (entry.state == Entry::State::kRunning) {
    lock.unlock();
    return post(actor, std::move(message), Urgency::kInUse);
  }
  const std::shared_ptr<Actor> running_actor = actor.shared_from_this();
  make_ready(actor, Urgency::kIdle);
  get_class(*entry.urgency).ready.erase(entry.position);
  entry.state = Entry::State::kRunning;
  lock.unlock();
  message();
  lock.lock();
  end_turn(running_actor, kNoDeadline);
  lock.unlock();
  start_tasks();
}

void ActorScheduler::promote_actor(Actor& actor) {
  std::unique_lock lock(lock_);
  if (const Entry::State state = actor.entry_.state;
      state == Entry::State::kDeferred || state == Entry::State::kReady) {
    TDB_PROBE("cluster.actor_promoted");
    make_ready(actor, Urgency::kInUse);
  }
  lock.unlock();
  start_tasks();
}

void ActorScheduler::make_ready(Actor& actor, Urgency urgency) {
  Entry& entry = actor.entry_;
  const TimePoint now = runtime_.now();
  urgency = std::min(urgency, actor.get_scheduling_urgency(now));
  if (entry.state == Entry::State::kReady && *entry.urgency <= urgency) {
    return;
  }
  Queue& queue = get_class(urgency).ready;
  if (entry.state == Entry::State::kReady || entry.state == Entry::State::kDeferred) {
    Class& previous = get_class(*entry.urgency);
    queue.splice(queue.end(),
                 entry.state == Entry::State::kReady ? previous.ready : previous.deferred,
                 entry.position);
  } else {
    entry.position = queue.insert(queue.end(), actor.shared_from_this());
    if (entry.state == Entry::State::kTimed) {
      timers_.erase(entry.timer);
      if (timers_.empty()) {
        timers_changed_.notify_one();
      }
    }
  }
  entry.state = Entry::State::kReady;
  entry.urgency = urgency;
  entry.queue_time = now;
}

void ActorScheduler::start_request(TaskFunction request) {
  {
    const std::lock_guard guard(lock_);
    ++request_count_;
  }
  tasks_.spawn(
      "role request",
      [this, request = std::move(request)]() mutable {
        request();
        std::unique_lock lock(lock_);
        --request_count_;
        lock.unlock();
        start_tasks();
      },
      Placement::kRoleLoop);
}

bool ActorScheduler::has_backlog() const {
  const TimePoint limit = runtime_.now() - kBacklogDelay;
  const auto is_delayed = [&](const Queue& queue) {
    return !queue.empty() && queue.front()->entry_.queue_time < limit;
  };
  const std::lock_guard guard(lock_);
  return std::ranges::any_of(classes_, [&](const Class& actors) {
    return is_delayed(actors.ready) || is_delayed(actors.deferred);
  });
}

ActorScheduler::Class* ActorScheduler::select_class() {
  for (Class& actors : classes_) {
    if (!actors.ready.empty() && actors.running_count < actors.max_running_count &&
        request_count_ < actors.max_request_count) {
      return &actors;
    }
  }
  return nullptr;
}

void ActorScheduler::start_tasks() {
  std::unique_lock lock(lock_);
  const bool needs_worker = select_class() != nullptr && !std::exchange(is_worker_starting_, true);
  const bool needs_timer_task = !timers_.empty() && !std::exchange(has_timer_task_, true);
  lock.unlock();
  if (needs_worker) {
    tasks_.spawn(
        "actor worker", [this] { run_worker(); }, Placement::kRoleLoop);
  }
  if (needs_timer_task) {
    tasks_.spawn(
        "actor timers", [this] { run_timers(); }, Placement::kRoleLoop);
  }
}

void ActorScheduler::run_worker() {
  std::unique_lock lock(lock_);
  is_worker_starting_ = false;
  while (Class* const actors = select_class()) {
    std::shared_ptr<Actor> actor = std::move(actors->ready.front());
    actors->ready.pop_front();
    ++actors->running_count;
    Entry& entry = actor->entry_;
    entry.state = Entry::State::kRunning;
    entry.urgency.reset();
    std::vector<TaskFunction> messages = std::exchange(entry.messages, {});
    lock.unlock();
    start_tasks();  // This turn may suspend.
    for (TaskFunction& message : messages) {
      message();
    }
    messages.clear();
    const TimePoint next_time = actor->step();
    // A preempted worker keeps its slot, or each iteration of the loop would add another.
    yield_if_due();
    lock.lock();
    --actors->running_count;
    end_turn(actor, next_time);
    lock.unlock();
    actor.reset();
    lock.lock();
  }
  lock.unlock();
  start_tasks();
}

void ActorScheduler::end_turn(const std::shared_ptr<Actor>& actor, TimePoint next_time) {
  Entry& entry = actor->entry_;
  entry.state = Entry::State::kWaiting;
  if (entry.urgency) {
    make_ready(*actor, *entry.urgency);
  } else if (next_time != kNoDeadline) {
    entry.state = Entry::State::kTimed;
    entry.timer = timers_.emplace(std::pair(next_time, ++timer_count_), actor).first;
    if (entry.timer == timers_.begin()) {
      timers_changed_.notify_one();
    }
  }
}

void ActorScheduler::run_timers() {
  std::unique_lock lock(lock_);
  for (;;) {
    const TimePoint now = runtime_.now();
    while (!timers_.empty() && timers_.begin()->first.first <= now) {
      const std::shared_ptr<Actor> actor = timers_.begin()->second;
      if (const Urgency urgency = actor->get_scheduling_urgency(now); urgency == Urgency::kInUse) {
        make_ready(*actor, urgency);
      } else {
        Entry& entry = actor->entry_;
        Queue& queue = get_class(urgency).deferred;
        timers_.erase(entry.timer);
        entry.state = Entry::State::kDeferred;
        entry.urgency = urgency;
        entry.position = queue.insert(queue.end(), actor);
        entry.queue_time = now;
      }
    }
    const TimePoint release_time = release_deferred_actors(now);
    lock.unlock();
    start_tasks();
    lock.lock();
    const TimePoint wake_time =
        std::min(release_time, timers_.empty() ? kNoDeadline : timers_.begin()->first.first);
    if (wake_time == kNoDeadline) {
      has_timer_task_ = false;
      return;
    }
    timers_changed_.wait_until(lock, wake_time);
  }
}

TimePoint ActorScheduler::release_deferred_actors(TimePoint now) {
  if (now >= release_period_end_) {
    release_period_end_ = now + kReleasePeriod;
    released_count_ = 0;
  }
  // They alternate, so that recent accounts cannot keep idle ones from their repair.
  Queue& recent = get_class(Urgency::kRecent).deferred;
  Queue& idle = get_class(Urgency::kIdle).deferred;
  for (; !recent.empty() || !idle.empty(); ++released_count_) {
    if (released_count_ == kMaxReleasedCount) {
      TDB_PROBE("cluster.actor_timers_deferred");
      return release_period_end_;
    }
    Queue& queue = idle.empty() || (!recent.empty() && released_count_ % 2 == 0) ? recent : idle;
    make_ready(*queue.front(), Urgency::kIdle);
  }
  return kNoDeadline;
}

}  // namespace tenantdb::cluster
