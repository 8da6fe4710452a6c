#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"
#include "base/task_group.h"

namespace tenantdb::cluster {

class Actor;

// The most urgent first.
enum class Urgency : std::uint8_t {
  kInUse,   // A client waits for the account, or has just used it.
  kRecent,  // A client has used it lately, or the actor is in the middle of a change.
  kIdle,
};

struct Demand {
  TimePoint start_time = kNoDeadline;  // Since when the actor has been kInUse, if it is.
  bool is_idle = false;
};

// Runs one server's actors in order of urgency. One event, such as a lost peer, may concern tens of
// thousands of them, so it bounds their fibers, their requests and the rate of their timers. What
// an account in use waits for is therefore independent of the number of idle ones. Thread-safe; no
// call suspends.
class ActorScheduler {
  using Queue = std::list<std::shared_ptr<Actor>>;
  using Timers = std::map<std::pair<TimePoint, std::uint64_t>, std::shared_ptr<Actor>>;

 public:
  // An actor's state, which the scheduler's lock guards.
  class Entry {
    friend class ActorScheduler;
    enum class State : std::uint8_t { kWaiting, kTimed, kDeferred, kReady, kRunning };

    State state = State::kWaiting;
    // In kDeferred and kReady, that of its queue. In kRunning, that of its next turn if one is due.
    std::optional<Urgency> urgency;
    Queue::iterator position;  // In kDeferred and kReady.
    Timers::iterator timer;    // In kTimed.
    TimePoint queue_time;      // In kDeferred and kReady.
    std::vector<TaskFunction> messages;
  };

  // An idle actor runs only while fewer than `idle_request_count` requests do.
  ActorScheduler(Runtime& runtime, TaskGroup& tasks, std::size_t idle_request_count);

  TimePoint now() const { return runtime_.now(); }
  // Runs `message` on the calling task, whatever the limits, and queues the actor's step(). During
  // a turn of the actor, it posts `message` as urgent instead. It suspends if `message` does.
  // Requires: called on the role loop, and `message` starts no request.
  void run_message(Actor& actor, TaskFunction message);
  // See Actor. `message` may be empty.
  void post(Actor& actor, TaskFunction message, Urgency urgency);
  // Call it when the actor's urgency has become kInUse.
  void promote_actor(Actor& actor);
  // Runs an actor's request to the directory or a peer on a fiber of its own.
  void start_request(TaskFunction request);
  // Whether some actor has been waiting for its turn for so long that peers' timeouts must allow
  // for it.
  bool has_backlog() const;

 private:
  struct Class {
    std::size_t max_running_count = 0;
    std::size_t max_request_count = 0;  // Counts the requests of all classes.
    std::size_t running_count = 0;
    Queue ready;
    Queue deferred;  // Their timers have expired, and await the rate limit.
  };

  Class& get_class(Urgency urgency) TDB_REQUIRES(lock_) { return classes_[to_number(urgency)]; }
  // Queues an actor that is not running, unless it is in a more urgent queue already.
  void make_ready(Actor& actor, Urgency urgency) TDB_REQUIRES(lock_);
  // The class from which an actor may start now, or nullptr.
  Class* select_class() TDB_REQUIRES(lock_);
  // Starts the tasks that are missing.
  void start_tasks();
  void run_worker();
  void end_turn(const std::shared_ptr<Actor>& actor, TimePoint next_time) TDB_REQUIRES(lock_);
  void run_timers();
  // Returns when to call it again.
  TimePoint release_deferred_actors(TimePoint now) TDB_REQUIRES(lock_);

  Runtime& runtime_;
  TaskGroup& tasks_;
  mutable SpinLock lock_;
  ConditionVariable timers_changed_;
  std::array<Class, 3> classes_ TDB_GUARDED_BY(lock_);  // By Urgency.
  Timers timers_ TDB_GUARDED_BY(lock_);
  std::uint64_t timer_count_ TDB_GUARDED_BY(lock_) = 0;  // Orders equal times.
  std::size_t request_count_ TDB_GUARDED_BY(lock_) = 0;
  TimePoint release_period_end_ TDB_GUARDED_BY(lock_);
  std::size_t released_count_ TDB_GUARDED_BY(lock_) = 0;  // In that period.
  bool is_worker_starting_ TDB_GUARDED_BY(lock_) = false;
  bool has_timer_task_ TDB_GUARDED_BY(lock_) = false;
};

}  // namespace tenantdb::cluster
