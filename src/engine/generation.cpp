#include "engine/generation.h"

#include "base/event_loop.h"

namespace tenantdb::engine {

// A long reader may be the last to hold a flushed memtable, or the deleted files of an account that
// has moved. Releasing either takes tens of milliseconds.
Generation::~Generation() {
  if (const EventLoop* loop = EventLoop::get_current();
      loop != nullptr && loop->get_thread_kind() == ThreadKind::kInteractive) {
    resources.release_tasks.spawn(
        "release layers",
        [&runtime = resources.runtime, released = std::move(layers)]() mutable {
          runtime.run_blocking([&] { std::exchange(released, {}); });
        },
        Placement::kBulkLoop);
  }
}

}  // namespace tenantdb::engine
