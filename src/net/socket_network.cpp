#include "net/socket_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <system_error>

#include "base/log.h"
#include "net/bulk_pacer.h"
#include "net/host_cache.h"
#include "net/polled_socket.h"
#include "net/segment_limiter.h"
#include "net/socket_address.h"

namespace tenantdb::net {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// Bounds the retransmissions of outgoing connections. Linux also applies it in place of the
// keepalive probe count, so it spans four probes.
constexpr int kUnacknowledgedTimeoutMilliseconds = 30'000;
// Each further address of a host is tried after this time, beside the earlier ones.
constexpr Duration kConnectAttemptDelay = 100ms;
constexpr Duration kConnectPollInterval = 5ms;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr rlim_t kMaxReservedDescriptorCount = 4096;

enum class DescriptorRange : std::uint8_t { kShared, kReservedForPeers, kReservedForFiles };

// The kernel assigns the lowest free number. So if connections with high numbers are refused, those
// numbers stay free, whatever else holds descriptors.
DescriptorRange get_descriptor_range(int descriptor) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t reserved_count = std::min(limit.rlim_cur / 4, kMaxReservedDescriptorCount);
  const auto number = static_cast<rlim_t>(descriptor);
  if (number < limit.rlim_cur - reserved_count) {
    return DescriptorRange::kShared;
  }
  return number < limit.rlim_cur - reserved_count / 2 ? DescriptorRange::kReservedForPeers
                                                      : DescriptorRange::kReservedForFiles;
}

Error make_socket_error(const char* operation, const std::string& address,
                        int error_number = errno) {
  return make_error(ErrorCode::kUnavailable, "{} failed: address={}: {}", operation, address,
                    std::generic_category().message(error_number));
}

void set_socket_option(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof value);
}

// Accepted sockets inherit these options from their listener.
Result<Descriptor> create_socket(const SocketAddress& address) {
  Descriptor descriptor(socket(address.get_family(), SOCK_STREAM | kSocketFlags, 0));
  if (!descriptor.is_valid()) {
    return make_socket_error("socket", address.to_string());
  }
  if (address.get_family() != AF_UNIX) {
    set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    set_socket_option(descriptor.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPIDLE, 10);
    set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPINTVL, 5);
    set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  }
  return descriptor;
}

class SocketStream final : public Stream {
 public:
  SocketStream(SystemRuntime& runtime, BulkPacers& pacers, Descriptor descriptor,
               const SocketAddress& peer)
      : runtime_(runtime), pacers_(pacers), socket_(runtime, std::move(descriptor)), peer_(peer) {}

  Result<void> start_connection() {
    if (connect(socket_.get_descriptor(), peer_.get_pointer(), peer_.length) == 0) {
      return {};
    }
    is_connecting_ = errno == EINPROGRESS;
    const int error_number = errno;
    return is_connecting_ ? Result<void>()
                          : make_socket_error("connect", get_peer_address(), error_number);
  }

  // May be repeated after kTimeout.
  Result<void> wait_until_connected(TimePoint deadline) {
    int error_number = 0;
    if (is_connecting_) {
      TDB_TRY(wait_for_edge(PolledSocket::kWrite, 0, deadline));
      socklen_t length = sizeof error_number;
      getsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &length);
    }
    if (error_number != 0) {
      return make_socket_error("connect", get_peer_address(), error_number);
    }
    return {};
  }

  Result<std::size_t> read_some(std::span<char> buffer, TimePoint deadline) override {
    while (true) {
      if (drained_edge_count_) {
        TDB_TRY(wait_for_edge(PolledSocket::kRead, *drained_edge_count_, deadline));
      }
      const std::uint64_t edge_count = socket_.get_edge_count(PolledSocket::kRead);
      const ssize_t count = socket_.is_shut_down()
                                ? 0
                                : recv(socket_.get_descriptor(), buffer.data(), buffer.size(), 0);
      // A short read has emptied the socket, which saves the recv() that would report EAGAIN.
      const bool is_drained = count < std::ssize(buffer);
      drained_edge_count_ = is_drained ? std::optional(edge_count) : std::nullopt;
      if (count > 0) {
        return count;
      }
      if (count == 0) {
        return make_closed_error();
      }
      if (errno != EAGAIN) {
        return make_socket_error("receive", get_peer_address());
      }
    }
  }

  Result<void> write_all(std::string_view data, TimePoint deadline) override {
    while (pacer_ != nullptr && !data.empty()) {
      TDB_ASSIGN(const std::size_t byte_count,
                 pacer_->wait_for_turn(socket_.get_descriptor(), round_trip_meter_, data.size(),
                                       deadline));
      TDB_TRY(send_bytes(data.substr(0, byte_count), deadline));
      data.remove_prefix(byte_count);
    }
    return send_bytes(data, deadline);
  }

  void mark_as_bulk() override {
    if (peer_.get_family() != AF_UNIX) {
      pacer_ =
          &pacers_.add_socket(socket_.get_descriptor(), split_address(get_peer_address())->host);
    }
  }

  void shut_down() override { socket_.shut_down(); }
  void interrupt_read() override { socket_.interrupt_read(); }
  bool is_closed() const override {
    return tolerates_peer_close_ ? socket_.is_shut_down() : socket_.is_closed();
  }
  void set_tolerates_peer_close(bool value) override {
    tolerates_peer_close_ = value;
    discard_deadline_ = kNoDeadline;
  }
  int get_retransmission_count() const override {
    tcp_info state{};
    socklen_t length = sizeof state;
    getsockopt(socket_.get_descriptor(), IPPROTO_TCP, TCP_INFO, &state, &length);
    // Probes are counted in place of retransmissions if a local rule drops the packets.
    return std::max(state.tcpi_retransmits, state.tcpi_probes);
  }
  std::string get_peer_address() const override { return peer_.to_string(); }
  bool has_reserved_descriptor() const override { return has_reserved_descriptor_; }
  void set_has_reserved_descriptor(bool value) { has_reserved_descriptor_ = value; }

 private:
  static constexpr Duration kMaxDiscardTime = 2s;

  bool may_discard_write() {
    const TimePoint now = runtime_.now();
    discard_deadline_ = std::min(discard_deadline_, now + kMaxDiscardTime);
    return now < discard_deadline_;
  }

  Result<void> send_bytes(std::string_view data, TimePoint deadline) {
    while (!data.empty()) {
      const std::uint64_t edge_count = socket_.get_edge_count(PolledSocket::kWrite);
      const std::size_t byte_count =
          data.size() > SegmentLimiter::kMinBytes
              ? limiter_.limit_write(socket_.get_descriptor(), data.size(), runtime_.now())
              : data.size();
      const ssize_t count = send(socket_.get_descriptor(), data.data(), byte_count,
                                 MSG_NOSIGNAL | (byte_count < data.size() ? MSG_EOR : 0));
      if (count >= 0) {
        data.remove_prefix(count);
      } else if (socket_.is_shut_down()) {
        return make_closed_error();
      } else if (errno == EAGAIN) {
        TDB_TRY(wait_for_edge(PolledSocket::kWrite, edge_count, deadline));
      } else if (tolerates_peer_close_ && may_discard_write()) {
        return {};
      } else {
        return make_socket_error("send", get_peer_address());
      }
    }
    return {};
  }

  Result<void> wait_for_edge(PolledSocket::Direction direction, std::uint64_t edge_count,
                             TimePoint deadline) {
    Result<void> result = socket_.wait_for_edge(direction, edge_count, deadline);
    if (result.has_error(ErrorCode::kTimeout)) {
      return make_error(ErrorCode::kTimeout, "timed out: address={}", get_peer_address());
    }
    return result;
  }

  // Names no address, because formatting one would slow every ordinary disconnection.
  static Error make_closed_error() { return {ErrorCode::kEndOfStream, "connection closed"}; }

  SystemRuntime& runtime_;
  BulkPacers& pacers_;
  BulkPacer* pacer_ = nullptr;
  SegmentLimiter limiter_;
  RoundTripMeter round_trip_meter_;
  PolledSocket socket_;
  const SocketAddress peer_;
  bool is_connecting_ = false;
  bool has_reserved_descriptor_ = false;
  std::atomic<bool> tolerates_peer_close_ = false;
  TimePoint discard_deadline_ = kNoDeadline;
  std::optional<std::uint64_t> drained_edge_count_;
};

class SocketListener final : public Listener {
 public:
  SocketListener(SystemRuntime& runtime, BulkPacers& pacers, Descriptor descriptor)
      : runtime_(runtime), pacers_(pacers), socket_(runtime, std::move(descriptor)) {
    getsockname(socket_.get_descriptor(), address_.get_pointer(), &address_.length);
  }

  ~SocketListener() override {
    if (address_.get_family() == AF_UNIX) {
      unlink(address_.get_unix_path());
    }
  }

  Result<std::unique_ptr<Stream>> accept() override {
    while (!socket_.is_shut_down()) {
      const std::uint64_t edge_count = socket_.get_edge_count(PolledSocket::kRead);
      SocketAddress peer;
      Descriptor descriptor(
          accept4(socket_.get_descriptor(), peer.get_pointer(), &peer.length, kSocketFlags));
      if (descriptor.is_valid()) {
        const DescriptorRange range = get_descriptor_range(descriptor.get());
        if (range != DescriptorRange::kReservedForFiles) {
          auto stream =
              std::make_unique<SocketStream>(runtime_, pacers_, std::move(descriptor), peer);
          stream->set_has_reserved_descriptor(range != DescriptorRange::kShared);
          return stream;
        }
        continue;
      }
      if (const int error_number = errno; error_number == EAGAIN) {
        TDB_TRY(socket_.wait_for_edge(PolledSocket::kRead, edge_count, kNoDeadline));
      } else if (error_number != ECONNABORTED && !socket_.is_shut_down()) {
        log_warning("{}", make_socket_error("accept", get_address(), error_number).message);
        runtime_.sleep_for(kAcceptRetryDelay);
      }
    }
    return make_error(ErrorCode::kCancelled, "listener is shut down: address={}", get_address());
  }

  void shut_down() override { socket_.shut_down(); }
  std::string get_address() const override { return address_.to_string(); }

 private:
  SystemRuntime& runtime_;
  BulkPacers& pacers_;
  PolledSocket socket_;
  SocketAddress address_;
};

class SocketNetwork final : public Network {
 public:
  explicit SocketNetwork(SystemRuntime& runtime)
      : runtime_(runtime), hosts_(runtime), pacers_(runtime) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    TDB_ASSIGN(const auto candidates, resolve_address(runtime_, address));
    const SocketAddress& local = candidates.front();
    const bool is_unix = local.get_family() == AF_UNIX;
    if (is_unix) {
      remove_stale_socket(local);
    }
    TDB_ASSIGN(Descriptor descriptor, create_socket(local));
    // Any local user may connect to a Unix socket, as to a loopback port.
    if (bind(descriptor.get(), local.get_pointer(), local.length) != 0 ||
        (is_unix && chmod(local.get_unix_path(), 0666) != 0) ||
        ::listen(descriptor.get(), SOMAXCONN) != 0) {
      return make_socket_error("listen", address);
    }
    return std::make_unique<SocketListener>(runtime_, pacers_, std::move(descriptor));
  }

  Result<std::unique_ptr<Stream>> connect(const std::string& address, TimePoint deadline) override {
    TDB_ASSIGN(const auto candidates, hosts_.resolve_address(address, deadline));
    return candidates.size() == 1 ? connect_to_address(candidates.front(), deadline)
                                  : connect_to_any(address, candidates, deadline);
  }

 private:
  Result<std::unique_ptr<Stream>> connect_to_any(const std::string& address,
                                                 const std::vector<SocketAddress>& candidates,
                                                 TimePoint deadline) {
    std::map<std::size_t, std::unique_ptr<SocketStream>> attempts;  // By index in `candidates`.
    std::size_t started_count = 0;
    TimePoint next_start_time;
    Result<void> result;
    do {
      if (started_count < candidates.size() &&
          (attempts.empty() || runtime_.now() >= next_start_time)) {
        next_start_time = runtime_.now() + kConnectAttemptDelay;
        if (auto stream = start_connection(candidates[started_count]); stream.ok()) {
          attempts.emplace(started_count, std::move(*stream));
        } else {
          result = stream.error();
        }
        ++started_count;
      }
      for (auto attempt = attempts.begin(); attempt != attempts.end();) {
        result = attempt->second->wait_until_connected(
            std::min(deadline, runtime_.now() + kConnectPollInterval));
        if (result.ok()) {
          hosts_.prefer_candidate(address, candidates[attempt->first]);
          return std::move(attempt->second);
        }
        attempt =
            result.has_error(ErrorCode::kTimeout) ? std::next(attempt) : attempts.erase(attempt);
      }
    } while ((!attempts.empty() || started_count < candidates.size()) && runtime_.now() < deadline);
    return result.error();
  }

  Result<std::unique_ptr<Stream>> connect_to_address(const SocketAddress& peer,
                                                     TimePoint deadline) {
    TDB_ASSIGN(auto stream, start_connection(peer));
    TDB_TRY(stream->wait_until_connected(deadline));
    return stream;
  }

  Result<std::unique_ptr<SocketStream>> start_connection(const SocketAddress& peer) {
    TDB_ASSIGN(Descriptor descriptor, create_socket(peer));
    set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_USER_TIMEOUT,
                      kUnacknowledgedTimeoutMilliseconds);
    auto stream = std::make_unique<SocketStream>(runtime_, pacers_, std::move(descriptor), peer);
    TDB_TRY(stream->start_connection());
    return stream;
  }

  // A killed process leaves its socket file behind.
  void remove_stale_socket(const SocketAddress& address) {
    struct stat status {};
    if (stat(address.get_unix_path(), &status) == 0 && S_ISSOCK(status.st_mode) &&
        !connect_to_address(address, runtime_.now()).ok()) {
      unlink(address.get_unix_path());
    }
  }

  SystemRuntime& runtime_;
  HostCache hosts_;
  BulkPacers pacers_;
};

}  // namespace

std::unique_ptr<Network> make_socket_network(SystemRuntime& runtime) {
  return std::make_unique<SocketNetwork>(runtime);
}

}  // namespace tenantdb::net
