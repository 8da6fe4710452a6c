#include "base/system_runtime.h"

#include <spdlog/spdlog.h>

#include <absl/cleanup/cleanup.h>
#include <cstdlib>
#include <ctime>
#include <random>
#include <thread>

#include "base/blocking_pool.h"
#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/heap_trimmer.h"
#include "base/log.h"
#include "base/resources/session_meter.h"
#include "base/thread_setup.h"
#include "base/thread_starter.h"

namespace tenantdb {
namespace {

constexpr Duration kMemoryTrimInterval = 5s;
// A process that uses less CPU time in that interval is idle.
constexpr std::clock_t kMaxIdleCpuTime = CLOCKS_PER_SEC / 4;
constexpr std::size_t kLoopsPerBulkLoop = 2;

}  // namespace

SystemRuntime::SystemRuntime(std::size_t loop_count, bool pins_loops, Duration busy_poll_time)
    : blocking_pool_(std::make_unique<BlockingPool>(ThreadKind::kBackground)),
      bulk_pool_(std::make_unique<BlockingPool>(ThreadKind::kBulk)),
      control_loop_(std::make_unique<EventLoop>(0, "control", ThreadKind::kInteractive)),
      role_loop_(std::make_unique<EventLoop>(0, "roles", ThreadKind::kInteractive)) {
  const std::vector<int> cpus = list_usable_cpus();
  if (loop_count == 0) {
    loop_count = cpus.size();
  }
  // Fewer loops than CPUs suggest several servers on the machine, whose pins would collide.
  pins_loops &= loop_count == cpus.size();
  for (std::size_t index = 0; index < loop_count; ++index) {
    loops_.push_back(std::make_unique<EventLoop>(
        index, "loop", ThreadKind::kInteractive,
        pins_loops ? std::optional(cpus[index]) : std::nullopt, busy_poll_time));
    if (index % kLoopsPerBulkLoop == 0) {
      bulk_loops_.push_back(std::make_unique<EventLoop>(0, "bulk", ThreadKind::kBulk));
    }
  }
  memory_trimmer_ = std::thread([this] {
    set_up_thread("memory trimmer", ThreadKind::kBulk);
    HeapTrimmer heap;
    std::clock_t cpu_time = std::clock();
    while (!is_stopping_.wait_until(std::chrono::steady_clock::now() + kMemoryTrimInterval)) {
      Fiber::unmap_unused_stacks();
      const std::clock_t previous_cpu_time = std::exchange(cpu_time, std::clock());
      if (heap.trim_heap(/*is_idle=*/cpu_time - previous_cpu_time < kMaxIdleCpuTime)) {
        for (const std::unique_ptr<EventLoop>& loop : loops_) {
          loop->spawn_fiber(HeapTrimmer::flush_thread_cache);
        }
      }
    }
  });
}

SystemRuntime::~SystemRuntime() {
  tasks_.wait_until_zero();
  blocking_pool_.reset();  // A worker may still be signalling a loop.
  bulk_pool_.reset();
  is_stopping_.set();
  memory_trimmer_.join();
}

TimePoint SystemRuntime::now() const {
  return std::chrono::steady_clock::now();
}

TimePoint SystemRuntime::get_boot_time() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

WallTime SystemRuntime::get_wall_time() const {
  return std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
}

std::uint64_t SystemRuntime::generate_random() {
  thread_local std::mt19937_64 generator = [] {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    return std::mt19937_64(seed);
  }();
  return generator();
}

void SystemRuntime::spawn(Placement placement, const char* name, TaskFunction function) {
  function = tasks_.track_task(std::move(function));
  if (placement != Placement::kOwnThread) {
    select_loop(placement).spawn_fiber(std::move(function));
    return;
  }
  start_thread([name, function = std::move(function)]() mutable {
    set_up_thread(name, ThreadKind::kInteractive);
    function();
  });
}

void SystemRuntime::spawn_on_loop(std::size_t loop_index, const char* /*name*/,
                                  TaskFunction function) {
  loops_.at(loop_index)->spawn_fiber(tasks_.track_task(std::move(function)));
}

EventLoop& SystemRuntime::select_loop(Placement placement) {
  if (placement == Placement::kControlLoop) {
    return *control_loop_;
  }
  if (placement == Placement::kRoleLoop) {
    return *role_loop_;
  }
  if (placement == Placement::kCurrentLoop && EventLoop::get_current() != nullptr) {
    return *EventLoop::get_current();
  }
  const auto& loops = placement == Placement::kBulkLoop ? bulk_loops_ : loops_;
  // Ties go to the same loop, so that consecutive connections find its caches warm, and those of
  // the owner's corresponding loop. It is random, or all gateways would prefer the same one.
  static const std::size_t preferred_index = generate_random();
  const std::size_t first_index = placement == Placement::kBulkLoop
                                      ? next_loop_index_.fetch_add(1, std::memory_order_relaxed)
                                      : preferred_index;
  EventLoop* best = nullptr;
  for (std::size_t step = 0; step < loops.size(); ++step) {
    EventLoop* loop = loops[(first_index + step) % loops.size()].get();
    if (best == nullptr || loop->get_fiber_count() < best->get_fiber_count()) {
      best = loop;
    }
  }
  return *best;
}

std::size_t SystemRuntime::get_current_loop_index() const {
  const EventLoop* loop = EventLoop::get_current();
  return loop != nullptr ? loop->get_index() : 0;
}

EventLoop& SystemRuntime::get_current_loop() {
  EventLoop* loop = EventLoop::get_current();
  return loop != nullptr ? *loop : *control_loop_;
}

void SystemRuntime::execute_blocking(absl::FunctionRef<void()> function) {
  SessionMeter* const meter = SessionMeter::get_current();
  if (const EventLoop* loop = EventLoop::get_current(); loop == nullptr) {
    if (meter != nullptr) {
      meter->release_slot();
    }
    function();
  } else if (meter != nullptr) {
    // The binding moves to the pool's thread, so that one thread at a time uses the meter.
    meter->stop_timer(now());
    MeterBinding binding;
    binding.swap_with_thread();
    const absl::Cleanup rebind = [&] {
      binding.swap_with_thread();
      meter->start_timer(now());
    };
    blocking_pool_->execute([&] {
      const Duration start_cpu_time = read_thread_cpu_time();
      binding.swap_with_thread();
      const absl::Cleanup unbind = [&] {
        binding.swap_with_thread();
        meter->count_cpu_time(read_thread_cpu_time() - start_cpu_time);
      };
      function();
    });
  } else if (loop->get_thread_kind() == ThreadKind::kBulk) {
    bulk_pool_->execute(function);
  } else {
    blocking_pool_->execute(function);
  }
}

void SystemRuntime::fail_process(std::string_view reason) {
  log_error("stopping after a fatal error: {}", reason);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tenantdb
