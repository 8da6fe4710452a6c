#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "net/network.h"
#include "simulator/environment/scheduler.h"

namespace tenantdb::simulator {

struct Connection;
struct ListenQueue;

struct NetworkOptions {
  Duration min_latency = 20us;
  Duration max_latency = 500us;
  std::uint64_t bytes_per_second = 100'000'000;  // For all that one host sends.
};

// TCP between named hosts. Each connection delivers in order; connections overtake each other. All
// that a host sends shares one link. A blocked link holds data back until it is unblocked, as
// retransmission does.
class Fabric {
 public:
  Fabric(Scheduler& scheduler, const NetworkOptions& options);

  // Returns the Network of one process on `host`. Its addresses are "<host>:<port>". `on_send` runs
  // before each write, and may kill the process.
  std::unique_ptr<net::Network> create_network(std::string host, std::function<void()> on_send);

  // Faults.

  void block_link(const std::string& source, const std::string& destination);
  // Only new connections from `source` hang, as after a partition that has lost their first packet.
  void block_connects(const std::string& source, const std::string& destination);
  // The Network of `host` reports it. Both end with unblock_all_links().
  void add_handshake_backlog(const std::string& host) { backlogged_hosts_.insert(host); }
  void unblock_all_links();
  // Adds `delay` to all data that `host` sends from now on.
  void set_send_delay(const std::string& host, Duration delay) { send_delays_[host] = delay; }
  void set_link_rate(std::uint64_t bytes_per_second) {
    options_.bytes_per_second = bytes_per_second;
  }
  void reset_random_connection();
  // Both ends fail at once, and all data in flight is lost.
  void reset_connections(const std::string& host, const std::string& other_host);
  // After the death of the process on `host`. If `is_silent`, as after a power loss, its peers
  // notice nothing until announce_host().
  void disconnect_host(const std::string& host, bool is_silent);
  void announce_host(const std::string& host);

  bool is_blocked(const std::string& source, const std::string& destination) const;
  Duration draw_latency();

 private:
  friend class SimulatedListener;
  friend class SimulatedNetwork;
  friend class SimulatedStream;

  std::vector<std::shared_ptr<Connection>> list_connections();
  void notify_link_change();

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::pair<std::string, std::string>> blocked_connects_;
  std::set<std::string> silent_hosts_;
  std::set<std::string> backlogged_hosts_;
  std::map<std::string, Duration> send_delays_;
  // By host. Until then, earlier segments occupy its link.
  std::map<std::string, TimePoint> link_free_times_;
  std::map<std::string, std::shared_ptr<ListenQueue>> listeners_;  // By address.
  std::vector<std::weak_ptr<Connection>> connections_;
  Signal link_changed_;
};

}  // namespace tenantdb::simulator
