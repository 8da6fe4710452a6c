#pragma once

#include <boost/container/deque.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tenantdb::net {

// Samples the round trip of one TCP socket. The kernel's smoothed value stays high for tens of
// acknowledgements after either host has paused, which looks like a queue. The age of the newest
// acknowledged write bounds it. Does no I/O, and is not thread-safe.
class RoundTripMeter {
 public:
  void record_write(TimePoint now, std::size_t byte_count);
  // `unacknowledged_bytes` includes unsent ones. Empty unless a further write has been
  // acknowledged since the previous call.
  std::optional<Duration> take_sample(TimePoint now, std::uint64_t unacknowledged_bytes,
                                      Duration smoothed_round_trip);

 private:
  struct Write {
    std::uint64_t end_offset;
    TimePoint time;
  };

  boost::container::deque<Write> writes_;  // Unacknowledged at the last sample.
  std::uint64_t written_bytes_ = 0;
};

}  // namespace tenantdb::net
