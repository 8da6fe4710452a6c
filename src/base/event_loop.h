#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "base/descriptor.h"
#include "base/iteration_monitor.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "base/thread_setup.h"

namespace tenantdb {

class BlockingPool;

class ReadinessObserver {
 public:
  virtual ~ReadinessObserver() = default;
  // Called on the loop's thread with edge-triggered epoll events. Must not suspend.
  virtual void handle_events(std::uint32_t events) = 0;
};

// One thread that runs fibers and polls descriptors for them. Public methods are thread-safe.
class EventLoop {
 public:
  EventLoop(std::size_t index, const char* thread_name, ThreadKind thread_kind,
            std::optional<int> cpu = std::nullopt);
  // Requires: all fibers have ended or are about to.
  ~EventLoop();

  // nullptr on a plain thread.
  static EventLoop* get_current();
  // Lets a few fibers that are already runnable reach their own call, and then continues with them
  // back to back. Returns at once if there are none, and outside event loops.
  static void wait_for_burst();
  // The calling fiber's stack continues on a thread of `pool`, where it behaves as a plain thread
  // until it calls return_to_loop(). The compiler may cache the address of a thread-local variable
  // within a function, so no caller of either may use one both before and after the call.
  static void continue_on_thread(BlockingPool& pool);
  static void return_to_loop();

  std::size_t get_index() const { return index_; }
  ThreadKind get_thread_kind() const { return thread_kind_; }
  std::size_t get_fiber_count() const { return fiber_count_.load(std::memory_order_relaxed); }
  // The total time spent waiting for work. Only for the loop's own thread.
  Duration get_idle_time() const { return idle_time_; }
  // Only for the loop's own thread.
  IterationMonitor& get_iteration_monitor() { return iteration_monitor_; }
  void spawn_fiber(TaskFunction function);

  void watch_descriptor(int descriptor, ReadinessObserver& observer);
  // Keeps `observer` alive until the events already fetched for it have been delivered.
  void unwatch_descriptor(int descriptor, std::shared_ptr<ReadinessObserver> observer);

 private:
  class FiberTask;

  void run_loop();
  void run_batch(std::span<FiberTask* const> tasks);
  void run_first_task(std::deque<FiberTask*>& queue);
  void run_task(FiberTask& task);
  void schedule_task(FiberTask& task);
  void collect_remote_work();
  void poll_descriptors();
  void arm_timer(FiberTask& task);
  void disarm_timer(FiberTask& task);
  void fire_timers();

  const std::size_t index_;
  const ThreadKind thread_kind_;
  const Descriptor epoll_;
  const Descriptor wake_event_;
  std::atomic<std::size_t> fiber_count_ = 0;

  // Used by the loop's thread only.
  std::vector<FiberTask*> ready_;
  std::vector<FiberTask*> burst_;  // In wait_for_burst().
  bool is_burst_open_ = false;
  Duration idle_time_{};
  // Fibers that used up their time slice. One of them runs per iteration, so that any number of
  // long computations delays a short request by at most one slice. The server's own work, such as
  // replication, has a separate queue and never waits behind clients' requests.
  std::deque<FiberTask*> preempted_requests_;
  std::deque<FiberTask*> preempted_services_;
  TimePoint run_start_;  // Of the running fiber.
  IterationMonitor iteration_monitor_;
  absl::btree_set<std::pair<TimePoint, FiberTask*>> timers_;

  alignas(64) SpinLock remote_lock_;
  std::vector<FiberTask*> remote_ready_ TDB_GUARDED_BY(remote_lock_);
  std::vector<std::shared_ptr<ReadinessObserver>> retired_observers_ TDB_GUARDED_BY(remote_lock_);
  bool is_sleeping_ TDB_GUARDED_BY(remote_lock_) = false;
  bool is_stopping_ TDB_GUARDED_BY(remote_lock_) = false;

  // Orders an observer's construction before its events, which ThreadSanitizer cannot infer from
  // epoll_pwait2().
  std::atomic<std::uint32_t> watch_count_ = 0;
  std::thread thread_ TDB_GUARDED_BY(remote_lock_);
};

}  // namespace tenantdb
