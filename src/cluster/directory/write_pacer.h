#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/actor_scheduler.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster {

// Delays a server's writes for accounts that no client waits for, so that no queue builds up in the
// directory, where urgent requests could not overtake them. The writes run in rounds, whose size
// and frequency follow Directory::get_queueing_delay(). See journal/waiting-clients.md.
// Thread-safe.
class WritePacer {
 public:
  static constexpr std::size_t kMinRoundSize = 32;
  static constexpr std::size_t kMaxRoundSize = 256;

  WritePacer(Runtime& runtime, const Directory& directory)
      : runtime_(runtime), directory_(directory), tasks_(runtime) {}

  // Calls `write` in its round, or as soon as `get_urgency` returns kInUse. That function runs on
  // any task, and must not suspend.
  void run_write(absl::FunctionRef<Urgency()> get_urgency, absl::FunctionRef<void()> write);
  // For an event that makes many servers write at once, now and again after `second_burst_delay`,
  // before any has measured a delay. Each time, the rounds resume after the writes for clients, at
  // a random time. Never suspends.
  void postpone_writes(Duration second_burst_delay);
  // Ends all delays.
  void stop();

 private:
  struct Waiter {
    explicit Waiter(absl::FunctionRef<Urgency()> get_urgency) : get_urgency(get_urgency) {}

    absl::FunctionRef<Urgency()> get_urgency;
    std::uint64_t round_number = 0;  // 0 if it has left the queue outside a round.
    Event released;
  };

  void run_rounds();
  void release_urgent_waiters() TDB_REQUIRES(lock_);
  void start_postponement(TimePoint start_time) TDB_REQUIRES(lock_);
  void start_round() TDB_REQUIRES(lock_);
  void end_round() TDB_REQUIRES(lock_);
  Duration draw_duration(Duration limit) const;

  Runtime& runtime_;
  const Directory& directory_;
  ThreadMutex lock_;
  ConditionVariable changed_;
  std::vector<std::shared_ptr<Waiter>> waiters_ TDB_GUARDED_BY(lock_);
  std::uint64_t round_number_ TDB_GUARDED_BY(lock_) = 0;
  std::size_t round_size_ TDB_GUARDED_BY(lock_) = kMinRoundSize;   // The limit of the next one.
  std::size_t running_count_ TDB_GUARDED_BY(lock_) = 0;            // In the current round.
  TimePoint round_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();  // When the latest one began.
  TimePoint pause_end_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();
  TimePoint postponement_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();
  TimePoint second_burst_time_ TDB_GUARDED_BY(lock_) = kNoDeadline;
  bool has_task_ TDB_GUARDED_BY(lock_) = false;
  bool is_stopped_ TDB_GUARDED_BY(lock_) = false;
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster
