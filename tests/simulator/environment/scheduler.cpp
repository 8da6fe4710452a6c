#include "simulator/environment/scheduler.h"

#include <mutex>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/fiber.h"

namespace tenantdb::simulator {

class SimulatedTask final : public Task {
 public:
  SimulatedTask(Process& process, std::size_t loop_index, const char* name, TaskFunction function)
      : process(process),
        loop_index(loop_index),
        name(name),
        number(++process.scheduler_.last_task_number_),
        function(std::make_unique<TaskFunction>(std::move(function))),
        fiber([this] {
          (*this->function)();
          this->function.reset();
        }),
        position(process.tasks_.insert(process.tasks_.end(), this)),
        scheduler_(process.scheduler_) {
    scheduler_.runnable_.push_back(this);
  }

  bool park(TimePoint deadline) override {
    if (!std::exchange(is_notified_, false)) {
      if (deadline != kNoDeadline) {
        timer_ = scheduler_.timers_.emplace(process.to_global_time(deadline), this);
      }
      is_parked_ = true;
      fiber.suspend();
    }
    return process.now() < deadline;
  }

  void unpark() override {
    if (!std::exchange(is_parked_, false)) {
      is_notified_ = true;
      return;
    }
    if (timer_) {
      scheduler_.timers_.erase(*std::exchange(timer_, std::nullopt));
    }
    scheduler_.runnable_.push_back(this);
  }

  void yield() override {
    scheduler_.runnable_.push_back(this);
    fiber.suspend();
  }

  void yield_if_due() override {
    if (scheduler_.get_random().draw_chance(0.2)) {
      yield();
    }
  }

  Process& process;
  const std::size_t loop_index;
  const char* const name;
  const std::uint64_t number;
  std::unique_ptr<TaskFunction> function;  // Outside `fiber`, so that it can be leaked alone.
  Fiber fiber;
  const std::list<SimulatedTask*>::iterator position;

 private:
  Scheduler& scheduler_;
  bool is_parked_ = false;
  bool is_notified_ = false;
  std::optional<std::multimap<TimePoint, SimulatedTask*>::iterator> timer_;
};

Scheduler::Scheduler(std::uint64_t seed) : random_(seed) {
  processes_.push_back(std::make_unique<Process>(*this, "root", Duration::zero()));
}

Scheduler::~Scheduler() = default;

Process& Scheduler::create_process(std::string name) {
  const Duration offset = random_.draw_duration(1min, 1000h);
  return *processes_.emplace_back(std::make_unique<Process>(*this, std::move(name), offset));
}

Process& Scheduler::get_current_process() {
  return current_ == nullptr ? get_root() : current_->process;
}

void Scheduler::run(TaskFunction function, Duration time_limit) {
  bool has_returned = false;
  get_root().spawn(Placement::kAnyLoop, "main", [&] {
    function();
    has_returned = true;
  });
  const TimePoint deadline = now_ + time_limit;
  while (!has_returned) {
    TDB_CHECK(now_ < deadline && !(runnable_.empty() && timers_.empty()),
              "simulation does not end; tasks:{}", describe_tasks());
    if (runnable_.empty()) {
      now_ = std::max(now_, timers_.begin()->first);
    } else {
      std::swap(random_.pick(runnable_), runnable_.back());
      SimulatedTask& task = *runnable_.back();
      runnable_.pop_back();
      run_task(task);
    }
    expire_timers();
  }
}

void Scheduler::run_task(SimulatedTask& task) {
  Process& process = task.process;
  if (!process.is_alive_) {
    return;
  }
  if (process.is_paused_) {
    process.held_tasks_.push_back(&task);
    return;
  }
  now_ += Duration(random_.draw_between(100, 2000));
  add_to_fingerprint(task.number ^ now_.time_since_epoch().count());
  set_current_task(current_ = &task);
  const bool is_running = task.fiber.resume();
  set_current_task(current_ = nullptr);
  if (!is_running) {
    process.tasks_.erase(task.position);
    delete &task;
  }
}

void Scheduler::expire_timers() {
  while (!timers_.empty() && timers_.begin()->first <= now_) {
    timers_.begin()->second->unpark();
  }
}

std::string Scheduler::describe_tasks() const {
  std::map<std::string, int> counts;
  for (const auto& process : processes_) {
    for (const SimulatedTask* task : process->tasks_) {
      if (process->is_alive_) {
        ++counts[process->name_ + "/" + task->name];
      }
    }
  }
  std::string description;
  for (const auto& [name, count] : counts) {
    description += fmt::format(" {}={}", name, count);
  }
  return description;
}

Process::Process(Scheduler& scheduler, std::string name, Duration clock_offset)
    : scheduler_(scheduler),
      name_(std::move(name)),
      clock_offset_(clock_offset),
      loop_count_(scheduler.get_random().draw_between(1, 3)) {}

// Tasks that have not returned cannot be unwound, so their objects are leaked. Their fibers are
// not, since the servers of later simulations refuse connections at Fiber::get_capacity_usage()
// >= 1.
Process::~Process() {
  for (SimulatedTask* task : tasks_) {
    std::ignore = task->function.release();
    delete task;
  }
}

// Wall clocks disagree by up to a second.
WallTime Process::get_wall_time() const {
  constexpr auto kStart = std::chrono::seconds(1'800'000'000);
  return WallTime(std::chrono::duration_cast<WallTime::duration>(
      kStart + scheduler_.now().time_since_epoch() - stopped_duration_ + clock_offset_ % 1s +
      wall_clock_error_));
}

TimePoint Process::to_local_time(TimePoint global_time) const {
  return global_time == kNoDeadline ? kNoDeadline : global_time + clock_offset_ - stopped_duration_;
}

TimePoint Process::to_global_time(TimePoint local_time) const {
  return local_time == kNoDeadline
             ? kNoDeadline
             : std::max(local_time, now()) - clock_offset_ + stopped_duration_;
}

void Process::spawn(Placement placement, const char* name, TaskFunction function) {
  std::size_t loop_index = 0;
  if (placement == Placement::kAnyLoop) {
    loop_index = generate_random() % loop_count_;
  } else if (placement == Placement::kCurrentLoop) {
    loop_index = get_current_loop_index();
  }
  spawn_on_loop(loop_index, name, std::move(function));
}

void Process::spawn_on_loop(std::size_t loop_index, const char* name, TaskFunction function) {
  new SimulatedTask(*this, loop_index, name, std::move(function));  // Deleted by run_task().
}

std::size_t Process::get_current_loop_index() const {
  return &scheduler_.get_current_process() == this && scheduler_.current_ != nullptr
             ? scheduler_.current_->loop_index
             : 0;
}

void Process::fail_process(std::string_view reason) {
  TDB_CHECK(on_failure != nullptr, "process failed: name={} reason={}", name_, reason);
  on_failure(reason);
}

void Process::delay_randomly() {
  Random& random = scheduler_.get_random();
  sleep_for(random.draw_duration(1us, random.draw_chance(0.01) ? 20ms : 200us));
}

void Process::execute_blocking(absl::FunctionRef<void()> function) {
  delay_randomly();
  function();
  delay_randomly();
}

bool Process::call(const char* name, TaskFunction function) {
  if (!is_alive_) {
    return false;
  }
  Event completion;
  bool has_returned = false;
  const auto position = call_completions_.insert(call_completions_.end(), &completion);
  spawn(Placement::kAnyLoop, name, [&, function = std::move(function)]() mutable {
    function();
    function = nullptr;
    has_returned = true;
    completion.set();
  });
  completion.wait();
  call_completions_.erase(position);
  return has_returned;
}

void Process::kill() {
  is_alive_ = false;
  for (Event* completion : call_completions_) {
    completion->set();
  }
  if (&scheduler_.get_current_process() == this) {
    scheduler_.current_->fiber.suspend();
  }
}

void Process::pause(bool stops_clocks) {
  if (stops_clocks && !clock_stop_time_) {
    clock_stop_time_ = scheduler_.now();
  }
  is_paused_ = true;
}

void Process::resume() {
  if (const auto stop_time = std::exchange(clock_stop_time_, std::nullopt)) {
    stopped_duration_ += scheduler_.now() - *stop_time;
  }
  is_paused_ = false;
  for (SimulatedTask* task : std::exchange(held_tasks_, {})) {
    scheduler_.runnable_.push_back(task);
  }
}

void Signal::wait_until(TimePoint global_time) {
  const std::lock_guard guard(lock_);
  waiters_.wait(lock_, scheduler_.get_current_process().to_local_time(global_time));
}

void Signal::notify_all() {
  const std::lock_guard guard(lock_);
  waiters_.wake_all();
}

}  // namespace tenantdb::simulator
