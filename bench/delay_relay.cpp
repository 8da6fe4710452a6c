// A TCP relay that imitates a long link between processes on loopback.
//
//   tenantdb-delay-relay ROUND_TRIP_MS TARGET_PORT...
//
// It prints one listening port for each TARGET_PORT, and exits when its standard input ends. Bytes
// leave half of ROUND_TRIP_MS after they arrived. There is no loss, no congestion window and no
// delay of the TCP handshake.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <cstring>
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
using Clock = std::chrono::system_clock;  // The clock of the kernel's receive timestamps.

constexpr std::size_t kMaxChunkBytes = std::size_t{256} << 10;
// For each direction of a connection: 2 GB/s at a round trip of 60 ms.
constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;

// Accepted sockets inherit the options of the listener.
Descriptor create_socket() {
  Descriptor descriptor(check_result(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  const int enabled = 1;
  setsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(descriptor.get(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled);
  return descriptor;
}

sockaddr_in make_loopback_address(int port) {
  return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
}

// One direction of a connection.
class DelayedStream {
 public:
  DelayedStream(int source, int destination, Clock::duration delay)
      : source_(source), destination_(destination), delay_(delay) {}

  // Returns after the end of the source has been forwarded, or the destination has failed.
  void forward_bytes() {
    while (send_due_chunks()) {
      if (wait_for_event()) {
        receive_chunk();
      }
    }
    shutdown(destination_, SHUT_WR);
  }

 private:
  struct Chunk {
    Clock::time_point due_time;
    std::string bytes;  // Empty for the end of the stream.
  };

  // Returns false when nothing more can be sent.
  bool send_due_chunks() {
    is_blocked_ = false;
    while (!chunks_.empty() && chunks_.front().due_time <= Clock::now()) {
      const std::string_view bytes = std::string_view(chunks_.front().bytes).substr(send_offset_);
      const ssize_t count =
          send(destination_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count <= 0) {
        is_blocked_ = count < 0 && errno == EAGAIN;
        return is_blocked_;
      }
      queued_bytes_ -= count;
      send_offset_ += count;
      if (count == std::ssize(bytes)) {
        chunks_.pop_front();
        send_offset_ = 0;
      }
    }
    return true;
  }

  // Returns whether the source is readable.
  bool wait_for_event() const {
    const bool may_receive = !has_ended_ && queued_bytes_ < kMaxQueuedBytes;
    std::array<pollfd, 2> events = {
        {{may_receive ? source_ : -1, POLLIN, 0}, {is_blocked_ ? destination_ : -1, POLLOUT, 0}}};
    const std::chrono::nanoseconds remaining =
        chunks_.empty() || is_blocked_
            ? std::chrono::hours(1)
            : std::max(Clock::duration::zero(), chunks_.front().due_time - Clock::now());
    const timespec timeout{remaining.count() / std::nano::den, remaining.count() % std::nano::den};
    return ppoll(events.data(), events.size(), &timeout, nullptr) > 0 && events[0].revents != 0;
  }

  // The delay counts from the kernel's timestamp, so that it includes this thread's wake-up.
  void receive_chunk() {
    iovec vector{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{nullptr, 0, &vector, 1, control.data(), control.size(), 0};
    const auto count = static_cast<std::size_t>(std::max(0L, recvmsg(source_, &message, 0)));
    Clock::time_point arrival_time = Clock::now();
    if (const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(header), sizeof time);
      arrival_time = Clock::time_point(std::chrono::seconds(time.tv_sec) +
                                       std::chrono::nanoseconds(time.tv_nsec));
    }
    chunks_.push_back({arrival_time + delay_, {buffer_.data(), count}});
    queued_bytes_ += count;
    has_ended_ = count == 0;
  }

  const int source_;
  const int destination_;
  const Clock::duration delay_;
  std::vector<char> buffer_ = std::vector<char>(kMaxChunkBytes);
  std::deque<Chunk> chunks_;
  std::size_t send_offset_ = 0;  // In the first chunk.
  std::size_t queued_bytes_ = 0;
  bool is_blocked_ = false;
  bool has_ended_ = false;
};

void relay_connection(const Descriptor& client, int target_port, Clock::duration delay) {
  const Descriptor server = create_socket();
  const sockaddr_in address = make_loopback_address(target_port);
  if (connect(server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    const std::jthread replies(
        [&] { DelayedStream(server.get(), client.get(), delay).forward_bytes(); });
    DelayedStream(client.get(), server.get(), delay).forward_bytes();
  }
}

void accept_connections(const Descriptor& listener, int target_port, Clock::duration delay) {
  for (;;) {
    Descriptor client(check_result(accept(listener.get(), nullptr, nullptr), "accept"));
    std::thread(relay_connection, std::move(client), target_port, delay).detach();
  }
}

// Returns the listening port.
int start_route(int target_port, Clock::duration delay) {
  Descriptor listener = create_socket();
  sockaddr_in address = make_loopback_address(0);
  socklen_t size = sizeof address;
  check_result(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  check_result(listen(listener.get(), SOMAXCONN), "listen");
  getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
  std::thread(accept_connections, std::move(listener), target_port, delay).detach();
  return ntohs(address.sin_port);
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    if (argument_count < 3) {
      throw std::invalid_argument("usage: tenantdb-delay-relay ROUND_TRIP_MS TARGET_PORT...");
    }
    prctl(PR_SET_TIMERSLACK, 1);
    const auto delay = std::chrono::duration_cast<Clock::duration>(
        std::chrono::duration<double, std::milli>(std::stod(arguments[1]) / 2));
    for (int index = 2; index < argument_count; ++index) {
      std::cout << start_route(std::stoi(arguments[index]), delay) << '\n' << std::flush;
    }
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "tenantdb-delay-relay: " << error.what() << '\n';
    return 2;
  }
}
