#include "engine/generation.h"

#include "base/event_loop.h"

namespace tenantdb::engine {

// The last reference to a flushed state takes RocksDB's mutex, and may close deleted files.
Generation::~Generation() {
  const EventLoop* const loop = EventLoop::get_current();
  if (loop != nullptr && loop->get_thread_kind() == ThreadKind::kInteractive &&
      layers.disk.use_count() == 1) {
    resources.release_tasks.spawn(
        "release generation",
        [&runtime = resources.runtime, released = std::move(layers)]() mutable {
          runtime.run_blocking([&] { released = {}; });
        },
        Placement::kBulkLoop);
  }
}

}  // namespace tenantdb::engine
