#include "base/suspension_check.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>

namespace tenantdb {
namespace {

constexpr int kMaxReportCount = 8;
constexpr int kMaxFrameCount = 24;

constinit std::atomic<int> report_count = 0;
thread_local constinit int thread_lock_count = 0;

// It does not abort, because the call suspends only under contention.
[[gnu::cold]] void report_suspension_under_thread_lock() {
  if (report_count >= kMaxReportCount) {
    return;
  }
  ++report_count;
  fmt::print(stderr, "internal error: suspension under a thread lock: lock_count={}\n",
             thread_lock_count);
  std::array<void*, kMaxFrameCount> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), kMaxFrameCount), STDERR_FILENO);
}

}  // namespace

void add_thread_lock_count(int delta) {
  thread_lock_count += delta;
}

void check_suspension() {
  if (thread_lock_count != 0) [[unlikely]] {
    report_suspension_under_thread_lock();
  }
}

}  // namespace tenantdb
