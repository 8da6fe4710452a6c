#include "net/delay_window.h"

#include <algorithm>

namespace tenantdb::net {
namespace {

constexpr Duration kTargetDelay = 5ms;
// A queue counts only if it delays every write of this time, and jitter rarely does.
constexpr Duration kMinInterval = 20ms;
// While the window doubles, writes arrive in bursts that queue briefly.
constexpr Duration kMaxStartDelay = 10ms;
constexpr std::uint64_t kMinWindowBytes = 16 << 10;
constexpr std::uint64_t kMaxWindowBytes = 16 << 20;
constexpr double kMaxGrowthFactor = 1.5;

}  // namespace

// A write is part of its own delay, so it takes a fraction of what the window allows to queue.
std::size_t DelayWindow::get_allowance() const {
  if (written_bytes_ - acknowledged_bytes_ >= window_bytes_) {
    return 0;
  }
  return std::max(kMinWindowBytes, window_bytes_ - get_path_bytes()) / 4;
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

void DelayWindow::record_acknowledgement(TimePoint now, std::uint64_t received_bytes) {
  for (; !writes_.empty() && writes_.front().end_offset <= received_bytes; writes_.pop_front()) {
    const Write& write = writes_.front();
    const bool is_window_used = written_bytes_ - acknowledged_bytes_ >= window_bytes_ / 2;
    const std::uint64_t byte_count = write.end_offset - acknowledged_bytes_;
    acknowledged_bytes_ = write.end_offset;
    last_round_trip_ = std::max<Duration>(now - write.time, 1us);
    min_round_trip_ = std::min(min_round_trip_, last_round_trip_);
    if (is_starting_ && is_window_used && last_round_trip_ < min_round_trip_ + kMaxStartDelay) {
      window_bytes_ = std::min(kMaxWindowBytes, window_bytes_ + byte_count);
    }
    if (write.time >= interval_.start_time) {
      interval_.min_round_trip = std::min(interval_.min_round_trip, last_round_trip_);
      interval_.is_window_used |= is_window_used;
      if (now >= interval_.start_time + kMinInterval) {
        resize_window();
        interval_ = {now};
      }
    }
  }
}

void DelayWindow::resize_window() {
  const double factor =
      std::clamp(to_seconds(min_round_trip_ + kTargetDelay) / to_seconds(interval_.min_round_trip),
                 0.5, interval_.is_window_used ? kMaxGrowthFactor : 1);
  is_starting_ &= factor >= 1;
  if (factor < 1 && window_bytes_ == kMinWindowBytes) {
    // This delay is not the connection's own queue, but a longer route or other traffic.
    min_round_trip_ = interval_.min_round_trip;
  }
  window_bytes_ =
      std::clamp(static_cast<std::uint64_t>(factor * static_cast<double>(window_bytes_)),
                 kMinWindowBytes, kMaxWindowBytes);
}

}  // namespace tenantdb::net
