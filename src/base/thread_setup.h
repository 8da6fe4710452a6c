#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace tenantdb {

enum class ThreadKind : std::uint8_t {
  kInteractive,   // Runs in short bursts that a client waits for.
  kBackground,    // May compute for long.
  kBulk,          // Computes for long, and no client waits for it. Has a lower priority.
  kLongRequest,   // Runs a client's long request. Has a still lower priority.
  kExtraRequest,  // Runs an account's further long requests. Has the lowest priority.
  kTicker,        // Runs for microseconds, and must preempt all others.
};

inline bool runs_requests(ThreadKind kind) {
  return kind == ThreadKind::kLongRequest || kind == ThreadKind::kExtraRequest;
}

// A system call.
Duration read_thread_cpu_time();

// The CPUs that the process may run on, ascending.
std::vector<int> list_usable_cpus();

// Names the calling thread, and lets interactive threads preempt background ones when they wake.
// The thread runs on `cpu`, or else on all usable CPUs, whichever thread has created it.
void set_up_thread(const char* name, ThreadKind kind, std::optional<int> cpu = std::nullopt);

// The kernel ends a time slice only at its next tick, so an event loop that is queued behind a
// computing thread waits for up to 4 ms. This offers it the CPU every few hundred microseconds.
// It does nothing on an interactive thread, and never suspends a fiber.
void yield_thread_if_due();
// Call it after a wait, so that a short job does not yield.
void restart_time_slice();
// Call it before a wait, so that end_overdue_time_slices() skips this thread.
void suspend_time_slice();

// Makes the kernel preempt the non-interactive threads that should have yielded by now, such as one
// inside a large memcpy(), if others wait for their CPUs. Returns whether any of them has run since
// the previous call.
bool end_overdue_time_slices();

}  // namespace tenantdb
