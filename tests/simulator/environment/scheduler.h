#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "simulator/environment/random.h"

namespace tenantdb::simulator {

class Process;
class SimulatedTask;

// Runs the tasks of all simulated processes on the calling thread, in random order and in virtual
// time. Time advances by a microsecond or so with each task switch, and jumps when all tasks wait.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed);
  ~Scheduler();

  // Runs `function` as a task of the root process, and returns when it has returned. Aborts with a
  // list of the waiting tasks if that takes longer than `time_limit`.
  void run(TaskFunction function, Duration time_limit);

  // Processes live as long as the scheduler. Each has its own clock offset.
  Process& create_process(std::string name);
  // It never fails, and its clock shows the global time.
  Process& get_root() { return *processes_.front(); }
  // The root process when no task is running.
  Process& get_current_process();

  TimePoint now() const { return now_; }
  Random& get_random() { return random_; }
  // A hash of every task switch and disk write so far. Equal seeds must give equal fingerprints.
  std::uint64_t get_fingerprint() const { return fingerprint_; }
  void add_to_fingerprint(std::uint64_t value) {
    fingerprint_ = (fingerprint_ ^ value) * 0x100000001b3;
  }

 private:
  friend class Process;
  friend class SimulatedTask;

  void run_task(SimulatedTask& task);
  void expire_timers();
  std::string describe_tasks() const;

  Random random_;
  TimePoint now_{};
  std::uint64_t fingerprint_ = 0;
  std::uint64_t last_task_number_ = 0;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<SimulatedTask*> runnable_;
  std::multimap<TimePoint, SimulatedTask*> timers_;
  SimulatedTask* current_ = nullptr;
};

// The Runtime of one run of one program.
class Process final : public Runtime {
 public:
  Process(Scheduler& scheduler, std::string name, Duration clock_offset);
  ~Process() override;

  TimePoint now() const override { return to_local_time(scheduler_.now()); }
  TimePoint get_boot_time() const override { return now() + suspended_duration_; }
  WallTime get_wall_time() const override;
  std::uint64_t generate_random() override { return scheduler_.get_random().draw(); }
  std::size_t get_loop_count() const override { return loop_count_; }
  void spawn(Placement placement, const char* name, TaskFunction function) override;
  void spawn_on_loop(std::size_t loop_index, const char* name, TaskFunction function) override;
  std::size_t get_current_loop_index() const override;
  void fail_process(std::string_view reason) override;

  // Runs `function` as a task of this process, and waits for it. Returns false if the process is
  // or gets killed first.
  bool call(const char* name, TaskFunction function);
  // Its tasks never run again, and nothing of theirs is destroyed. Does not return to one of them.
  void kill();
  // As SIGSTOP and SIGCONT. A task that pauses its own process runs on until it next waits.
  // With `stops_clocks`, its clocks miss the pause, as those of a suspended virtual machine.
  void pause(bool stops_clocks);
  void resume();
  bool is_paused() const { return is_paused_; }
  void add_suspended_duration(Duration duration) { suspended_duration_ += duration; }
  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }

  const std::string& get_name() const { return name_; }
  bool is_alive() const { return is_alive_; }
  std::size_t get_task_count() const { return tasks_.size(); }
  TimePoint to_local_time(TimePoint global_time) const;
  TimePoint to_global_time(TimePoint local_time) const;

  std::function<void(std::string_view reason)> on_failure;  // Must call kill().

 private:
  friend class Scheduler;
  friend class SimulatedTask;

  void execute_blocking(absl::FunctionRef<void()> function) override;
  void delay_randomly();

  Scheduler& scheduler_;
  const std::string name_;
  const Duration clock_offset_;
  Duration wall_clock_error_{};
  Duration suspended_duration_{};
  const std::size_t loop_count_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::optional<TimePoint> clock_stop_time_;  // In global time.
  Duration stopped_duration_{};
  std::list<SimulatedTask*> tasks_;
  std::vector<SimulatedTask*> held_tasks_;  // Runnable, but the process is paused.
  std::list<Event*> call_completions_;
};

// Lets tasks of any process wait for a change of simulated hardware.
class Signal {
 public:
  explicit Signal(Scheduler& scheduler) : scheduler_(scheduler) {}

  void wait_until(TimePoint global_time);
  void notify_all();

 private:
  Scheduler& scheduler_;
  SpinLock lock_;
  WaitQueue waiters_;
};

}  // namespace tenantdb::simulator
