// Delays IP packets, for kernels without netem.
//
//   tenantdb-packet-delay DELAY_MICROSECONDS DEVICE...
//
// It creates each TUN DEVICE, prints a line, and exits when its standard input ends. A packet that
// is sent on a device is received on the same device after the delay.

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <deque>
#include <iostream>
#include <limits>
#include <string>
#include <thread>
#include <vector>

#include "base/descriptor.h"
#include "system_call.h"

namespace {

using tenantdb::Descriptor;
using Clock = std::chrono::steady_clock;

// Each queue has a thread. The kernel keeps a connection's packets in one queue. With two
// queues, the standard load took 80% of one thread.
constexpr int kQueueCount = 4;
constexpr std::size_t kMaxPacketBytes = std::size_t{128} << 10;

// With offloads, a burst of segments stays one packet, as in a network adapter's queue.
Descriptor open_queue(const std::string& device) {
  Descriptor queue(check_result(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun"));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  check_result(ioctl(queue.get(), TUNSETIFF, &request), "TUNSETIFF");
  check_result(ioctl(queue.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4), "TUNSETOFFLOAD");
  return queue;
}

void delay_packets(const Descriptor& queue, Clock::duration delay) {
  struct Packet {
    Clock::time_point due_time;
    std::string bytes;
  };
  std::deque<Packet> packets;
  std::vector<char> buffer(kMaxPacketBytes);
  while (true) {
    for (ssize_t size = 0; (size = read(queue.get(), buffer.data(), buffer.size())) > 0;) {
      packets.push_back({Clock::now() + delay, std::string(buffer.data(), size)});
    }
    const std::chrono::nanoseconds remaining =
        packets.empty() ? std::chrono::hours(1) : packets.front().due_time - Clock::now();
    if (remaining.count() <= 0) {
      const std::string& bytes = packets.front().bytes;
      check_result(static_cast<int>(write(queue.get(), bytes.data(), bytes.size())), "write");
      packets.pop_front();
    } else {
      pollfd event{queue.get(), POLLIN, 0};
      const timespec timeout{remaining.count() / std::nano::den,
                             remaining.count() % std::nano::den};
      ppoll(&event, 1, &timeout, nullptr);
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    if (argument_count < 3) {
      throw std::invalid_argument("usage: tenantdb-packet-delay DELAY_MICROSECONDS DEVICE...");
    }
    prctl(PR_SET_TIMERSLACK, 1);
    const std::chrono::microseconds delay(std::stol(arguments[1]));
    for (int index = 2; index < argument_count; ++index) {
      for (int queue_index = 0; queue_index < kQueueCount; ++queue_index) {
        std::thread(delay_packets, open_queue(arguments[index]), delay).detach();
      }
    }
    std::cout << "ready\n" << std::flush;
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "tenantdb-packet-delay: " << error.what() << '\n';
    return 2;
  }
}
