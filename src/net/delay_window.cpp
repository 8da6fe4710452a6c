#include "net/delay_window.h"

#include <algorithm>

namespace tenantdb::net {
namespace {

constexpr Duration kTargetDelay = 20ms;
// A host that loses its CPUs delays the receipts of all bytes in flight, but not those of the next.
constexpr Duration kMinQueueTime = 100ms;
constexpr std::uint64_t kMinWindowBytes = 16 << 10;
constexpr std::uint64_t kMaxWindowBytes = 16 << 20;

}  // namespace

// Each write is at most a quarter of the window, which gives several samples per round trip.
std::size_t DelayWindow::get_allowance() const {
  return written_bytes_ - acknowledged_bytes_ < window_bytes_ ? window_bytes_ / 4 : 0;
}

std::uint64_t DelayWindow::get_path_bytes() const {
  const double round_trip = to_seconds(min_round_trip_);
  return static_cast<std::uint64_t>(static_cast<double>(window_bytes_) * round_trip /
                                    (round_trip + to_seconds(kTargetDelay / 2)));
}

double DelayWindow::get_bytes_per_second() const {
  return static_cast<double>(window_bytes_) / to_seconds(last_round_trip_);
}

void DelayWindow::record_write(TimePoint now, std::size_t byte_count) {
  written_bytes_ += byte_count;
  writes_.push_back({written_bytes_, now});
}

// Per round trip, the window halves if the delay has stayed above the target for kMinQueueTime. It
// doubles far below the target, and otherwise grows by a sixteenth.
void DelayWindow::record_acknowledgement(TimePoint now, std::uint64_t received_bytes) {
  for (; !writes_.empty() && writes_.front().end_offset <= received_bytes; writes_.pop_front()) {
    const Write& write = writes_.front();
    const bool is_window_used = written_bytes_ - acknowledged_bytes_ >= window_bytes_ / 2;
    const std::uint64_t byte_count = write.end_offset - acknowledged_bytes_;
    acknowledged_bytes_ = write.end_offset;
    last_round_trip_ = std::max<Duration>(now - write.time, 1us);
    min_round_trip_ = std::min(min_round_trip_, now - write.time);
    const Duration delay = now - write.time - min_round_trip_;
    delay_start_time_ = delay > kTargetDelay ? std::min(delay_start_time_, now) : kNoDeadline;
    if (delay > kTargetDelay && write.time < delay_start_time_ + kMinQueueTime) {
      continue;
    }
    if (delay > kTargetDelay && window_bytes_ == kMinWindowBytes &&
        written_bytes_ - acknowledged_bytes_ <= kMinWindowBytes && write.time >= floor_time_) {
      // This delay is not the connection's own queue, but a longer route or other traffic.
      min_round_trip_ = now - write.time;
    } else if (delay > kTargetDelay) {
      floor_time_ = window_bytes_ > kMinWindowBytes ? now : floor_time_;
      window_bytes_ -= std::min(window_bytes_, byte_count / 2);
    } else if (is_window_used) {
      window_bytes_ += delay < kTargetDelay / 2 ? byte_count : byte_count / 16;
    }
    window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  }
}

}  // namespace tenantdb::net
