#include "net/round_trip_meter.h"

#include <algorithm>

namespace tenantdb::net {

void RoundTripMeter::record_write(TimePoint now, std::size_t byte_count) {
  writes_.push_back({written_bytes_ += byte_count, now});
}

std::optional<Duration> RoundTripMeter::take_sample(TimePoint now,
                                                    std::uint64_t unacknowledged_bytes,
                                                    Duration smoothed_round_trip) {
  std::optional<Duration> sample;
  for (; !writes_.empty() && writes_.front().end_offset + unacknowledged_bytes <= written_bytes_;
       writes_.pop_front()) {
    sample = std::max<Duration>(std::min(smoothed_round_trip, now - writes_.front().time), 1us);
  }
  return sample;
}

}  // namespace tenantdb::net
