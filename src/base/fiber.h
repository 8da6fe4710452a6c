#pragma once

#include <cstddef>
#include <memory>

#include "base/runtime.h"

namespace tenantdb {

#ifdef TENANTDB_SANITIZED  // Instrumented frames are several times as large.
inline constexpr std::size_t kFiberStackBytes = std::size_t{4} << 20;
#else
inline constexpr std::size_t kFiberStackBytes = std::size_t{1} << 20;
#endif

// A stack and a saved context, from which schedulers build tasks. It stays on one thread.
class Fiber {
 public:
  explicit Fiber(TaskFunction function);
  // Does not unwind the stack of a function that has not returned.
  ~Fiber();

  // Runs the fiber until it calls suspend() or its function returns. Returns false in the latter
  // case, after destroying the function.
  bool resume();
  // Returns to the caller of resume(). Requires: called on this fiber.
  void suspend();
  // Prefetches what resume() and the code after it will touch first.
  void prefetch_stack() const;

  // Frees the pooled stacks that no fiber has used since the previous call. It is separate from the
  // destructor so that a thousand fibers can end at once without stalling their event loops.
  static void unmap_unused_stacks();

  // The live fibers, as a fraction of those that vm.max_map_count allows beside a reserve. The
  // process aborts if it cannot map a stack, so whoever starts fibers for peers refuses them
  // from 1.
  static double get_capacity_usage();

 private:
  struct Context;
  std::unique_ptr<Context> context_;
  const char* suspended_frame_ = nullptr;
};

}  // namespace tenantdb
