#include "net/segment_limiter.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdint>
#include <limits>

namespace tenantdb::net {
namespace {

constexpr std::uint64_t kMaxPacketBytes = std::uint64_t{64} << 10;
constexpr Duration kUpdateInterval = 20ms;

}  // namespace

std::size_t SegmentLimiter::limit_write(int descriptor, std::size_t byte_count, TimePoint now) {
  if (now >= update_time_) {
    update_time_ = now + kUpdateInterval;
    tcp_info state{};
    socklen_t length = sizeof state;
    // It fails for a Unix socket.
    const bool is_known = getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &state, &length) == 0;
    const std::uint64_t bytes_per_millisecond = state.tcpi_pacing_rate / 1000;
    max_bytes_ = is_known && bytes_per_millisecond < kMaxPacketBytes
                     ? std::max<std::size_t>(bytes_per_millisecond, kMinBytes)
                     : std::numeric_limits<std::size_t>::max();
  }
  return std::min(byte_count, max_bytes_);
}

}  // namespace tenantdb::net
