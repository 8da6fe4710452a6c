#include "net/segment_limiter.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/descriptor.h"

namespace tenantdb::net {
namespace {

constexpr std::size_t kWriteBytes = 128 << 10;

// Before a connection, the cap is the socket's pacing rate.
void set_pacing_rate(const Descriptor& descriptor, std::uint32_t bytes_per_second) {
  ASSERT_EQ(setsockopt(descriptor.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_second,
                       sizeof bytes_per_second),
            0);
}

TEST(SegmentLimiterTest, SplitsWritesOnlyAtALowRate) {
  const Descriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  SegmentLimiter limiter;
  TimePoint now;
  const auto get_limit = [&](std::uint32_t bytes_per_second) {
    set_pacing_rate(descriptor, bytes_per_second);
    return limiter.limit_write(descriptor.get(), kWriteBytes, now += 1s);
  };
  EXPECT_EQ(get_limit(125'000'000), kWriteBytes);
  EXPECT_EQ(get_limit(30'000'000), 30'000);
  EXPECT_EQ(get_limit(1'000'000), SegmentLimiter::kMinBytes);
}

TEST(SegmentLimiterTest, SplitsNoWriteToAUnixSocket) {
  const Descriptor descriptor(socket(AF_UNIX, SOCK_STREAM, 0));
  EXPECT_EQ(SegmentLimiter().limit_write(descriptor.get(), kWriteBytes, TimePoint()), kWriteBytes);
}

}  // namespace
}  // namespace tenantdb::net
