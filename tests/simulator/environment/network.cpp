#include "simulator/environment/network.h"

#include <algorithm>
#include <array>
#include <deque>

namespace tenantdb::simulator {
namespace {

constexpr std::size_t kWindowBytes = std::size_t{256} << 10;
// TCP keeps most of a busy connection's window in its socket, and only this much in the link's
// queue. A connection with few unread bytes, such as that of the heartbeats, waits only for the
// latter.
constexpr Duration kMaxQueueDelay = 10ms;
constexpr std::size_t kSparseConnectionBytes = std::size_t{4} << 10;

std::string get_host(const std::string& address) {
  return address.substr(0, address.find(':'));
}

}  // namespace

// One side of a connection.
struct Endpoint {
  struct Segment {
    TimePoint arrival;
    std::string bytes;  // Empty marks the end of the stream.
  };

  std::string host;
  std::deque<Segment> incoming;
  std::size_t incoming_bytes = 0;
  bool is_closed = false;
  bool is_read_interrupted = false;
};

struct Connection {
  explicit Connection(Scheduler& scheduler) : changed(scheduler) {}

  // Closes one side. The other learns of it after the data that is in flight.
  void close_side(int side, TimePoint arrival) {
    if (!std::exchange(endpoints[side].is_closed, true)) {
      endpoints[1 - side].incoming.push_back({arrival, {}});
      changed.notify_all();
    }
  }

  std::array<Endpoint, 2> endpoints;
  Signal changed;
};

struct ListenQueue {
  explicit ListenQueue(Scheduler& scheduler) : changed(scheduler) {}

  std::deque<std::shared_ptr<Connection>> connections;
  bool is_shut_down = false;
  Signal changed;
};

class SimulatedStream final : public net::Stream {
 public:
  SimulatedStream(Fabric& fabric, std::shared_ptr<Connection> connection, int side,
                  std::function<void()> on_send)
      : fabric_(fabric),
        scheduler_(fabric.scheduler_),
        connection_(std::move(connection)),
        side_(side),
        local_(connection_->endpoints[side]),
        remote_(connection_->endpoints[1 - side]),
        on_send_(std::move(on_send)) {}

  ~SimulatedStream() override { shut_down(); }

  Result<std::size_t> read_some(std::span<char> buffer, TimePoint local_deadline) override {
    const TimePoint deadline = scheduler_.get_current_process().to_global_time(local_deadline);
    while (!is_closed()) {
      if (get_next_arrival() <= scheduler_.now()) {
        return take_bytes(buffer);
      }
      if (std::exchange(local_.is_read_interrupted, false)) {
        return Error{ErrorCode::kCancelled, "read was interrupted"};
      }
      if (scheduler_.now() >= deadline) {
        return Error{ErrorCode::kTimeout, "read timed out"};
      }
      connection_->changed.wait_until(std::min(deadline, get_next_arrival()));
    }
    return Error{ErrorCode::kEndOfStream, "connection is closed"};
  }

  Result<void> write_all(std::string_view data, TimePoint local_deadline) override {
    const TimePoint deadline = scheduler_.get_current_process().to_global_time(local_deadline);
    on_send_();
    while (!data.empty()) {
      if (local_.is_closed || (remote_.is_closed && can_hear_remote())) {
        return Error{ErrorCode::kUnavailable, "connection is closed"};
      }
      if (remote_.incoming_bytes < kWindowBytes) {
        const std::string_view segment = data.substr(0, kWindowBytes / 4);
        send_segment(segment);
        data.remove_prefix(segment.size());
      } else if (scheduler_.now() >= deadline) {
        return Error{ErrorCode::kTimeout, "write timed out"};
      } else {
        connection_->changed.wait_until(deadline);
      }
    }
    return {};
  }

  void shut_down() override {
    connection_->close_side(side_, scheduler_.now() + fabric_.draw_latency());
  }

  void interrupt_read() override {
    local_.is_read_interrupted = true;
    connection_->changed.notify_all();
  }

  bool is_closed() const override {
    return local_.is_closed ||
           (get_next_arrival() <= scheduler_.now() && local_.incoming.front().bytes.empty());
  }

  std::string get_peer_address() const override { return remote_.host + ":0"; }
  Result<net::PeerRole> authenticate_peer(TimePoint) override { return net::PeerRole::kServer; }

 private:
  bool can_hear_remote() const { return !fabric_.is_blocked(remote_.host, local_.host); }

  TimePoint get_next_arrival() const {
    return local_.incoming.empty() || !can_hear_remote() ? kNoDeadline
                                                         : local_.incoming.front().arrival;
  }

  std::size_t take_bytes(std::span<char> buffer) {
    std::string& bytes = local_.incoming.front().bytes;
    const bool is_short_read = scheduler_.get_random().draw_chance(0.05);
    const std::size_t byte_count = bytes.copy(
        buffer.data(), is_short_read ? std::min(buffer.size(), scheduler_.get_random().draw_between(
                                                                   1, bytes.size()))
                                     : buffer.size());
    if (bytes.erase(0, byte_count).empty()) {
      local_.incoming.pop_front();
    }
    if (std::exchange(local_.incoming_bytes, local_.incoming_bytes - byte_count) >= kWindowBytes) {
      connection_->changed.notify_all();
    }
    return byte_count;
  }

  void send_segment(std::string_view bytes) {
    const TimePoint now = scheduler_.now();
    const Duration send_time = Duration(1s) * bytes.size() / fabric_.options_.bytes_per_second;
    TimePoint& link_free_time = fabric_.link_free_times_[local_.host];
    link_free_time = std::max(link_free_time, now) + send_time;
    const TimePoint departure = remote_.incoming_bytes + bytes.size() <= kSparseConnectionBytes
                                    ? std::min(link_free_time, now + kMaxQueueDelay + send_time)
                                    : link_free_time;
    remote_.incoming.push_back(
        {departure + fabric_.draw_latency() + fabric_.send_delays_[local_.host],
         std::string(bytes)});
    remote_.incoming_bytes += bytes.size();
    connection_->changed.notify_all();
  }

  Fabric& fabric_;
  Scheduler& scheduler_;
  const std::shared_ptr<Connection> connection_;
  const int side_;
  Endpoint& local_;
  Endpoint& remote_;
  const std::function<void()> on_send_;
};

class SimulatedListener final : public net::Listener {
 public:
  SimulatedListener(Fabric& fabric, std::string address, std::function<void()> on_send)
      : fabric_(fabric),
        address_(std::move(address)),
        queue_(std::make_shared<ListenQueue>(fabric.scheduler_)),
        on_send_(std::move(on_send)) {
    fabric_.listeners_[address_] = queue_;
  }

  ~SimulatedListener() override { shut_down(); }

  Result<std::unique_ptr<net::Stream>> accept() override {
    while (queue_->connections.empty()) {
      if (queue_->is_shut_down) {
        return Error{ErrorCode::kCancelled, "listener is shut down"};
      }
      queue_->changed.wait_until(kNoDeadline);
    }
    auto stream =
        std::make_unique<SimulatedStream>(fabric_, queue_->connections.front(), 1, on_send_);
    queue_->connections.pop_front();
    return stream;
  }

  void shut_down() override {
    if (!std::exchange(queue_->is_shut_down, true)) {
      fabric_.listeners_.erase(address_);
      for (const auto& connection : std::exchange(queue_->connections, {})) {
        connection->close_side(1, fabric_.scheduler_.now());
      }
      queue_->changed.notify_all();
    }
  }

  std::string get_address() const override { return address_; }

 private:
  Fabric& fabric_;
  const std::string address_;
  const std::shared_ptr<ListenQueue> queue_;
  const std::function<void()> on_send_;
};

class SimulatedNetwork final : public net::Network {
 public:
  SimulatedNetwork(Fabric& fabric, std::string host, std::function<void()> on_send)
      : fabric_(fabric), host_(std::move(host)), on_send_(std::move(on_send)) {}

  Result<std::unique_ptr<net::Listener>> listen(const std::string& address) override {
    return std::make_unique<SimulatedListener>(fabric_, address, on_send_);
  }

  Result<std::unique_ptr<net::Stream>> connect(const std::string& address,
                                               TimePoint local_deadline) override {
    Scheduler& scheduler = fabric_.scheduler_;
    Process& process = scheduler.get_current_process();
    const std::string peer = get_host(address);
    process.sleep_until(std::min(local_deadline, process.now() + 2 * fabric_.draw_latency()));
    while (fabric_.is_blocked(host_, peer) || fabric_.is_blocked(peer, host_) ||
           fabric_.blocked_connects_.contains({host_, peer})) {
      if (process.now() >= local_deadline) {
        return make_error(ErrorCode::kTimeout, "connect timed out: address={}", address);
      }
      fabric_.link_changed_.wait_until(process.to_global_time(local_deadline));
    }
    const auto listener = fabric_.listeners_.find(address);
    if (listener == fabric_.listeners_.end()) {
      return make_error(ErrorCode::kUnavailable, "connect failed: address={}: Connection refused",
                        address);
    }
    const auto connection = std::make_shared<Connection>(scheduler);
    connection->endpoints[0].host = host_;
    connection->endpoints[1].host = peer;
    fabric_.connections_.push_back(connection);
    listener->second->connections.push_back(connection);
    listener->second->changed.notify_all();
    return std::make_unique<SimulatedStream>(fabric_, connection, 0, on_send_);
  }

  bool has_handshake_backlog() const override { return fabric_.backlogged_hosts_.contains(host_); }

 private:
  Fabric& fabric_;
  const std::string host_;
  const std::function<void()> on_send_;
};

Fabric::Fabric(Scheduler& scheduler, const NetworkOptions& options)
    : scheduler_(scheduler), options_(options), link_changed_(scheduler) {}

std::unique_ptr<net::Network> Fabric::create_network(std::string host,
                                                     std::function<void()> on_send) {
  return std::make_unique<SimulatedNetwork>(*this, std::move(host), std::move(on_send));
}

bool Fabric::is_blocked(const std::string& source, const std::string& destination) const {
  return blocked_links_.contains({source, destination}) || silent_hosts_.contains(source) ||
         silent_hosts_.contains(destination);
}

Duration Fabric::draw_latency() {
  return scheduler_.get_random().draw_duration(options_.min_latency, options_.max_latency);
}

std::vector<std::shared_ptr<Connection>> Fabric::list_connections() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  return {connections_.begin(), connections_.end()};
}

void Fabric::notify_link_change() {
  link_changed_.notify_all();
  for (const auto& connection : list_connections()) {
    connection->changed.notify_all();
  }
}

void Fabric::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void Fabric::block_connects(const std::string& source, const std::string& destination) {
  blocked_connects_.emplace(source, destination);
}

void Fabric::unblock_all_links() {
  blocked_connects_.clear();
  backlogged_hosts_.clear();
  blocked_links_.clear();
  notify_link_change();
}

// One side fails at once, and the data in flight from it is lost.
void Fabric::reset_random_connection() {
  auto connections = list_connections();
  std::erase_if(connections, [](const auto& connection) {
    return connection->endpoints[0].is_closed || connection->endpoints[1].is_closed;
  });
  if (!connections.empty()) {
    Connection& connection = *scheduler_.get_random().pick(connections);
    const int side = static_cast<int>(scheduler_.get_random().draw_below(2));
    connection.endpoints[1 - side].incoming.clear();
    connection.close_side(side, scheduler_.now() + draw_latency());
  }
}

void Fabric::reset_connections(const std::string& host, const std::string& other_host) {
  for (const auto& connection : list_connections()) {
    if (std::minmax(connection->endpoints[0].host, connection->endpoints[1].host) ==
        std::minmax(host, other_host)) {
      for (const int side : {0, 1}) {
        connection->endpoints[1 - side].incoming.clear();
        connection->close_side(side, scheduler_.now());
      }
    }
  }
}

void Fabric::disconnect_host(const std::string& host, bool is_silent) {
  std::erase_if(listeners_, [&](const auto& entry) { return get_host(entry.first) == host; });
  if (is_silent) {
    silent_hosts_.insert(host);
  }
  for (const auto& connection : list_connections()) {
    for (const int side : {0, 1}) {
      if (connection->endpoints[side].host == host) {
        if (is_silent && !connection->endpoints[side].is_closed) {
          connection->endpoints[1 - side].incoming.clear();
        }
        connection->close_side(side, scheduler_.now() + draw_latency());
      }
    }
  }
}

void Fabric::announce_host(const std::string& host) {
  silent_hosts_.erase(host);
  notify_link_change();
}

}  // namespace tenantdb::simulator
