#include "base/wake_batch.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstddef>

namespace tenantdb {
namespace {

struct Signal {
  int descriptor;
  std::atomic<std::uint32_t>* futex_word;  // Takes precedence over `descriptor`.
};

struct PendingSignals {
  int batch_depth;
  std::size_t count;
  std::array<Signal, 64> signals;
};

thread_local constinit PendingSignals pending{};

void send_signal(Signal signal) {
  if (signal.futex_word != nullptr) {
    // The thread may have ended by now. The kernel only hashes the address, and futex waiters
    // tolerate spurious wake-ups.
    syscall(SYS_futex, signal.futex_word, FUTEX_WAKE_PRIVATE, 1);
  } else {
    eventfd_write(signal.descriptor, 1);
  }
}

void queue_signal(Signal signal) {
  if (pending.batch_depth == 0 || pending.count == pending.signals.size()) {
    send_signal(signal);
  } else {
    pending.signals[pending.count++] = signal;
  }
}

}  // namespace

WakeBatch::WakeBatch() {
  ++pending.batch_depth;
}

WakeBatch::~WakeBatch() {
  if (--pending.batch_depth == 0) {
    for (std::size_t index = 0; index < pending.count; ++index) {
      send_signal(pending.signals[index]);
    }
    pending.count = 0;
  }
}

void WakeBatch::signal_eventfd(int descriptor) {
  queue_signal({descriptor, nullptr});
}

void WakeBatch::signal_futex(std::atomic<std::uint32_t>* word) {
  queue_signal({-1, word});
}

}  // namespace tenantdb
