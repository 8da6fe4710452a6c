#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>

#include "base/blocking_pool.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb::net {

// A handshake computes for milliseconds. On an event loop, a burst of them would delay heartbeats
// and acknowledgements until peers give this server up. Thread-safe.
class HandshakeExecutor {
 public:
  explicit HandshakeExecutor(Runtime& runtime);

  // `is_continuation`: this side has already sent a message of the handshake. Such a step overtakes
  // those of new handshakes, or else a long queue would let every handshake begin and none end.
  Result<bool> run_step(TimePoint deadline, bool is_continuation,
                        absl::FunctionRef<Result<bool>()> step);

  bool has_backlog() const { return runtime_.now() < backlog_end_time_.load(); }

 private:
  Result<bool> execute_step(TimePoint deadline, absl::FunctionRef<Result<bool>()> step);

  Runtime& runtime_;
  std::atomic<TimePoint> backlog_end_time_ = TimePoint::min();
  Semaphore permits_;
  Semaphore admissions_;  // Bounds the steps of new handshakes that hold or await `permits_`.
  BlockingPool pool_{ThreadKind::kBackground};  // A hung disk can occupy the runtime's pool.
};

}  // namespace tenantdb::net
