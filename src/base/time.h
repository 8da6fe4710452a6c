#pragma once

#include <chrono>

namespace tenantdb {

using Duration = std::chrono::nanoseconds;
// Monotonic time. Obtain it from Runtime::now(), which a simulator can replace.
using TimePoint = std::chrono::steady_clock::time_point;
using WallTime = std::chrono::time_point<std::chrono::system_clock, std::chrono::microseconds>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

using namespace std::chrono_literals;

}  // namespace tenantdb
