#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace tenantdb {

// Counts durations in fixed buckets, for metrics. The member functions are thread-safe, but copying
// is not.
struct LatencyHistogram {
  // The inclusive upper bounds of all buckets but the last.
  static constexpr std::array<Duration, 16> kBounds = {100us, 250us,  500us, 1ms,   2500us, 5ms,
                                                       10ms,  25ms,   50ms,  100ms, 250ms,  500ms,
                                                       1s,    2500ms, 5s,    10s};

  void add_sample(Duration duration) {
    const auto* const bound =
        std::ranges::find_if(kBounds, [&](Duration limit) { return duration <= limit; });
    add_count(counts[bound - kBounds.begin()], 1);
    add_count(total_nanoseconds, duration.count());
  }

  void add_histogram(LatencyHistogram& other) {
    for (std::size_t index = 0; index < counts.size(); ++index) {
      add_count(counts[index], std::atomic_ref(other.counts[index]));
    }
    add_count(total_nanoseconds, std::atomic_ref(other.total_nanoseconds));
  }

  std::array<std::uint64_t, kBounds.size() + 1> counts{};
  std::uint64_t total_nanoseconds = 0;

 private:
  static void add_count(std::uint64_t& total, std::uint64_t count) {
    std::atomic_ref(total).fetch_add(count, std::memory_order_relaxed);
  }
};

}  // namespace tenantdb
