#pragma once

#include "base/suspension_check.h"
#include "base/time.h"

namespace tenantdb {

// A suspendable flow of control: a fiber or a plain thread. The primitives in base/sync.h are
// built on this interface, and other code uses those.
class Task {
 public:
  // Suspends the calling task, which must be this one, until unpark() or `deadline`. Returns false
  // if the deadline has passed. May return true spuriously.
  virtual bool park(TimePoint deadline) = 0;
  // Makes the current or next park() return. Callable from any thread; the caller must ensure that
  // the task cannot end before this call returns.
  virtual void unpark() = 0;
  // Lets other runnable tasks run.
  virtual void yield() = 0;
  // Yields if the task has used up its time slice.
  virtual void yield_if_due() = 0;

 protected:
  ~Task() = default;
};

Task& get_current_task();
// For schedulers. nullptr selects the calling thread itself.
void set_current_task(Task* task);

// Costs a clock read: call it every few hundred iterations of a long loop.
inline void yield_if_due() {
  check_suspension();
  get_current_task().yield_if_due();
}

}  // namespace tenantdb
