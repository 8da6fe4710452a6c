#include "cluster/loop_watchdog.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kCheckInterval = 500ms;

}  // namespace

void LoopWatchdog::run(Event& stopped) {
  std::atomic<std::size_t> pending_count = 0;
  const auto answer = [&] { --pending_count; };
  TaskGroup probes(runtime_);
  while (!stopped.wait_until(runtime_.now() + kCheckInterval)) {
    if (pending_count > 0) {
      stall_duration_ = stall_duration_.load() + kCheckInterval;
      continue;
    }
    stall_duration_ = Duration::zero();
    pending_count = runtime_.get_loop_count() + 1;
    probes.spawn("loop probe", answer, Placement::kRoleLoop);
    for (std::size_t index = 0; index < runtime_.get_loop_count(); ++index) {
      probes.spawn_on_loop(index, "loop probe", answer);
    }
  }
}

}  // namespace tenantdb::cluster
