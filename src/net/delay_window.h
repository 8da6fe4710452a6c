#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace tenantdb::net {

// Limits the unacknowledged bytes of a connection so that they queue on the path for about 20 ms.
// TCP alone fills a slow link's whole queue, and heartbeats behind that queue would time out.
class DelayWindow {
 public:
  // Returns how many bytes may be written now, which may be 0.
  std::size_t get_allowance() const;
  // Estimates the bytes that the path holds, as opposed to its queues.
  std::uint64_t get_path_bytes() const;
  // Estimates the rate that the path allows, also while the sender uses less.
  double get_bytes_per_second() const;
  void record_write(TimePoint now, std::size_t byte_count);
  // `received_bytes` is the total that the peer has read.
  void record_acknowledgement(TimePoint now, std::uint64_t received_bytes);

 private:
  struct Write {
    std::uint64_t end_offset;
    TimePoint time;
  };

  std::deque<Write> writes_;  // Not yet fully acknowledged.
  std::uint64_t written_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;  // The end of a write.
  std::uint64_t window_bytes_ = 64 << 10;
  Duration last_round_trip_ = 1us;
  TimePoint floor_time_;                      // When the window last shrank.
  TimePoint delay_start_time_ = kNoDeadline;  // Since when every receipt has been late.
  Duration min_round_trip_ = Duration::max();
};

}  // namespace tenantdb::net
