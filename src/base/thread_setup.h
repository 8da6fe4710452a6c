#pragma once

#include <cstdint>

namespace tenantdb {

enum class ThreadKind : std::uint8_t {
  kInteractive,  // Runs in short bursts that a client waits for.
  kBackground,   // May compute for long.
  kBulk,         // Computes for long, and no client waits for it. Has a lower priority.
};

// Names the calling thread, and lets interactive threads preempt background ones when they wake.
void set_up_thread(const char* name, ThreadKind kind);

}  // namespace tenantdb
