#pragma once

#include <cstddef>

#include "base/time.h"

namespace tenantdb::net {

// Limits the segmentation offload packets of one TCP socket to about 1 ms of its rate.
//
// On a short path Linux builds packets of 64 KiB at any rate, and lets each socket queue three. On
// a slow link those fill a short queue. It then drops other sockets' packets, and a socket with
// nothing in flight retries only after 200 ms. See journal/replication-window.md. Not thread-safe.
class SegmentLimiter {
 public:
  // The size of a write that is never split.
  static constexpr std::size_t kMinBytes = std::size_t{16} << 10;

  // Returns how many of `byte_count` bytes to send next. If that is fewer, pass MSG_EOR, which
  // keeps the kernel from merging them with the following ones.
  std::size_t limit_write(int descriptor, std::size_t byte_count, TimePoint now);

 private:
  std::size_t max_bytes_ = 0;
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace tenantdb::net
