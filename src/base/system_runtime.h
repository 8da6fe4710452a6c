#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <thread>
#include <vector>

#include "base/runtime.h"
#include "base/task_group.h"

namespace tenantdb {

class BlockingPool;
class EventLoop;

// The production runtime: fibers on epoll event loops, and a thread pool for blocking work.
class SystemRuntime : public Runtime {
 public:
  // A `loop_count` of 0 selects one loop per CPU that the process may run on. With that many
  // loops, `pins_loops` binds each to its own CPU: the kernel would queue one behind another for
  // milliseconds while CPUs are idle (journal/tail-latency.md). See EventLoop for `busy_poll_time`.
  explicit SystemRuntime(std::size_t loop_count = 0, bool pins_loops = true,
                         Duration busy_poll_time = {});
  // Waits for all tasks to end. Requires: not called on one of them.
  ~SystemRuntime() override;

  TimePoint now() const override;
  TimePoint get_boot_time() const override;
  WallTime get_wall_time() const override;
  std::uint64_t generate_random() override;
  std::size_t get_loop_count() const override { return loops_.size(); }
  void spawn(Placement placement, const char* name, TaskFunction function) override;
  void spawn_on_loop(std::size_t loop_index, const char* name, TaskFunction function) override;
  std::size_t get_current_loop_index() const override;
  void fail_process(std::string_view reason) override;

  // The caller's loop, or the control loop for a plain thread.
  EventLoop& get_current_loop();

 private:
  void execute_blocking(absl::FunctionRef<void()> function) override;
  EventLoop& select_loop(Placement placement);

  std::unique_ptr<BlockingPool> blocking_pool_;
  std::unique_ptr<BlockingPool> bulk_pool_;
  std::unique_ptr<EventLoop> control_loop_;
  std::unique_ptr<EventLoop> role_loop_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::vector<std::unique_ptr<EventLoop>> bulk_loops_;
  std::atomic<std::size_t> next_loop_index_ = 0;
  TaskCounter tasks_;
  Event is_stopping_;
  std::thread memory_trimmer_;
};

}  // namespace tenantdb
