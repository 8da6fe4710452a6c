#include "mysql/gateway/loop_affinity.h"

#include <utility>

#include "base/event_loop.h"
#include "base/task_group.h"

namespace tenantdb::mysql {
namespace {

// Each stack takes two of the process's memory mappings (vm.max_map_count).
constexpr std::size_t kMaxExtraFiberCount = 4096;

}  // namespace

// A fiber cannot change its thread, so it waits while another one continues.
void LoopAffinity::run_on_selected_loops(absl::FunctionRef<bool()> serve) {
  bool should_continue = false;
  const auto serve_on_current_loop = [&] {
    start_interval();
    should_continue = serve();
  };
  assignment_.loop_index = context_.runtime.get_current_loop_index();
  serve_on_current_loop();
  while (should_continue) {
    context_.counters.increment(&ServerStatistics::loop_migration_count);
    TaskGroup task(context_.runtime);
    task.spawn_on_loop(assignment_.loop_index, "connection", serve_on_current_loop);
    task.join();
  }
  if (has_extra_fiber_) {
    --context_.extra_fiber_count;
  }
}

void LoopAffinity::record_command(TimePoint start_time) {
  reply_time_ = context_.runtime.now();
  busy_time_ += reply_time_ - start_time;
}

bool LoopAffinity::should_migrate(AccountId account) {
  const Duration elapsed = reply_time_ - interval_start_;
  if (elapsed < LoopBalancer::kInterval || EventLoop::get_current() == nullptr) {
    return false;
  }
  const Duration idle_time = EventLoop::get_current()->get_idle_time() - start_idle_time_;
  const std::size_t loop_index = assignment_.loop_index;
  context_.loop_balancer.update_assignment(
      assignment_,
      {.account = account,
       .busy_fraction = to_seconds(busy_time_) / to_seconds(elapsed),
       .may_migrate = has_extra_fiber_ || context_.extra_fiber_count < kMaxExtraFiberCount,
       .loop_utilization = 1 - to_seconds(idle_time) / to_seconds(elapsed)},
      reply_time_);
  start_interval();
  if (assignment_.loop_index == loop_index) {
    return false;
  }
  if (!std::exchange(has_extra_fiber_, true)) {
    ++context_.extra_fiber_count;
  }
  return true;
}

void LoopAffinity::start_interval() {
  const EventLoop* loop = EventLoop::get_current();
  interval_start_ = context_.runtime.now();
  start_idle_time_ = loop != nullptr ? loop->get_idle_time() : Duration();
  busy_time_ = {};
}

}  // namespace tenantdb::mysql
