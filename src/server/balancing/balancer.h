#pragma once

#include <map>

#include "base/task_group.h"
#include "net/rpc.h"
#include "server/admin/request.h"
#include "server/balancing/policy.h"

namespace tenantdb::server {

// Whether `rebalance --auto` is on, as the directory says.
Result<bool> read_automatic_balancing(cluster::Directory& directory, TimePoint deadline);
Result<void> write_automatic_balancing(cluster::Directory& directory, bool is_enabled,
                                       TimePoint deadline);

// Moves accounts off this server while it has more load than its peers. Each server plans only for
// itself, so no process is needed for the others. Thread-safe.
class Balancer {
 public:
  // Registers RPC handlers. It compares the loads at each `interval`.
  Balancer(const ServerParts& server, net::RpcNode& rpc, cluster::Labels labels, Duration interval);
  ~Balancer() { stop(); }

  // Requires: the node has started.
  void start();
  void stop();

 private:
  struct Arrival {
    Amounts amounts;
    TimePoint time;  // Of the latest reservation.
  };

  void run_rounds();
  void run_round();
  // Renews the reservations of the moves that are still running. Returns whether there are any.
  bool follow_moves();
  void start_move(const BalancingMove& move);
  Result<void> send_reservation(const BalancingMove& move, bool is_renewal);
  // Those that answer.
  std::vector<ServerUsage> ask_servers(const std::vector<std::string>& servers);
  Result<std::string> call_server(const std::string& server, const char* method,
                                  std::string_view request);
  std::vector<MovableAccount> list_movable_accounts();
  // Includes the reservations of accounts that have yet to show in the measurements.
  ServerUsage measure_usage() TDB_REQUIRES(mutex_);
  Result<std::string> answer_usage_query(std::string_view request);
  Result<std::string> answer_reservation(std::string_view request);

  const ServerParts& server_;
  net::RpcNode& rpc_;
  const cluster::Labels labels_;
  const Duration interval_;
  std::atomic<bool> has_started_ = false;
  Mutex mutex_;
  std::map<std::string, Arrival> arrivals_ TDB_GUARDED_BY(mutex_);
  // Only run_rounds() uses these.
  std::vector<BalancingMove> moves_;
  std::map<std::string, TimePoint> attempt_times_;              // By account.
  std::array<int, kResources.size()> overload_round_counts_{};  // In a row.
  std::optional<Resource> relieved_resource_;  // That of the last moves, until it is even.
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::server
