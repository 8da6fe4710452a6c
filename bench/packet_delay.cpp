// Delays IP packets, for kernels without netem.
//
//   tenantdb-packet-delay [--poll] DELAY_MICROSECONDS DEVICE...
//
// It creates each TUN DEVICE, prints a line, and exits when its standard input ends. A packet that
// is sent on a device is received on the same device after the delay. --poll is for a program that
// has two CPUs to itself: it then sleeps only after 2 ms without a packet.

#include <absl/time/time.h>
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
#include "base/thread_setup.h"
#include "system_call.h"

namespace {

using namespace std::chrono_literals;
using tenantdb::Descriptor;
using Clock = std::chrono::steady_clock;

// Each thread serves one queue of every device. The kernel keeps a connection in one queue.
constexpr std::size_t kQueueCount = 2;
constexpr std::size_t kMaxPacketBytes = std::size_t{128} << 10;
constexpr Clock::duration kPollTime = 2ms;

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

// Polling spares each sender a wake-up and each packet a timer, which would both add to the delay.
void delay_packets(const std::vector<Descriptor>& queues, Clock::duration delay,
                   Clock::duration poll_time) {
  struct Packet {
    Clock::time_point due_time;
    int descriptor;
    std::string bytes;
  };
  std::vector<pollfd> events;
  events.reserve(queues.size());
  for (const Descriptor& queue : queues) {
    events.push_back({queue.get(), POLLIN, 0});
  }
  std::deque<Packet> packets;
  std::vector<char> buffer(kMaxPacketBytes);
  for (Clock::time_point poll_deadline;;) {
    Clock::time_point now = Clock::now();
    const Clock::time_point due_time = packets.empty() ? now + 1h : packets.front().due_time;
    const timespec timeout = absl::ToTimespec(
        absl::FromChrono(now < poll_deadline ? 0ns : std::max(due_time, now) - now));
    ppoll(events.data(), events.size(), &timeout, nullptr);
    now = Clock::now();
    for (const pollfd& event : events) {
      for (ssize_t size = 0;
           event.revents != 0 && (size = read(event.fd, buffer.data(), buffer.size())) > 0;) {
        packets.push_back({now + delay, event.fd, std::string(buffer.data(), size)});
        poll_deadline = now + poll_time;
      }
    }
    if (!packets.empty() && packets.front().due_time <= now) {
      const Packet& packet = packets.front();
      check_result(
          static_cast<int>(write(packet.descriptor, packet.bytes.data(), packet.bytes.size())),
          "write");
      packets.pop_front();
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    const bool polls = argument_count > 1 && std::string_view(arguments[1]) == "--poll";
    const int delay_index = polls ? 2 : 1;
    if (argument_count < delay_index + 2) {
      throw std::invalid_argument(
          "usage: tenantdb-packet-delay [--poll] DELAY_MICROSECONDS DEVICE...");
    }
    prctl(PR_SET_TIMERSLACK, 1);
    const std::chrono::microseconds delay(std::stol(arguments[delay_index]));
    const std::vector<int> cpus = tenantdb::list_usable_cpus();
    for (std::size_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
      std::vector<Descriptor> queues;
      for (int index = delay_index + 1; index < argument_count; ++index) {
        queues.push_back(open_queue(arguments[index]));
      }
      const auto cpu = polls ? std::optional(cpus[queue_index % cpus.size()]) : std::nullopt;
      std::thread([=, queues = std::move(queues)] {
        tenantdb::set_up_thread("packet delay", tenantdb::ThreadKind::kInteractive, cpu);
        delay_packets(queues, delay, polls ? kPollTime : 0ns);
      }).detach();
    }
    std::cout << "ready\n" << std::flush;
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "tenantdb-packet-delay: " << error.what() << '\n';
    return 2;
  }
}
