#include "net/bulk_pacer.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace tenantdb::net {
namespace {

// Bounds what leaves unpaced once TCP's own window has held data back.
constexpr int kMaxUnsentBytes = 256 << 10;
// The IP and TCP headers, with options.
constexpr std::uint32_t kHeaderBytes = 72;

tcp_info read_tcp_state(int descriptor) {
  tcp_info state{};
  socklen_t length = sizeof state;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &state, &length);
  return state;
}

std::uint64_t count_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

}  // namespace

Result<std::size_t> BulkPacer::wait_for_turn(int descriptor, RoundTripMeter& meter,
                                             std::size_t byte_count, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const TimePoint reservation_time = runtime_.now();
  byte_count = std::min(byte_count, controller_.get_burst_bytes());
  const TimePoint send_time = controller_.reserve_write(reservation_time, byte_count);
  lock.unlock();
  if (send_time > std::max(deadline, reservation_time)) {
    return Error{ErrorCode::kTimeout, "timed out behind other bulk data"};
  }
  if (send_time > reservation_time) {
    runtime_.sleep_until(send_time);
  }
  const std::uint64_t unacknowledged_bytes = count_unacknowledged_bytes(descriptor);
  const std::chrono::microseconds round_trip(read_tcp_state(descriptor).tcpi_rtt);
  lock.lock();
  const TimePoint now = runtime_.now();
  controller_.record_write(send_time > reservation_time ? reservation_time : now, now,
                           meter.take_sample(now, unacknowledged_bytes, round_trip));
  meter.record_write(now, byte_count);
  return byte_count;
}

BulkPacer& BulkPacers::add_socket(int descriptor, const std::string& host) {
  // Common queueing disciplines and switches give this class, AF11, a low priority.
  constexpr int kTrafficClass = IPTOS_DSCP_AF11;
  setsockopt(descriptor, IPPROTO_IP, IP_TOS, &kTrafficClass, sizeof kTrafficClass);
  setsockopt(descriptor, IPPROTO_IPV6, IPV6_TCLASS, &kTrafficClass, sizeof kTrafficClass);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof kMaxUnsentBytes);
  const std::uint32_t packet_bytes = std::max(read_tcp_state(descriptor).tcpi_pmtu, 1280U);
  const std::lock_guard guard(mutex_);
  return pacers_.try_emplace(host, runtime_, packet_bytes - kHeaderBytes).first->second;
}

}  // namespace tenantdb::net
