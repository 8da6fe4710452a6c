#pragma once

#include <functional>
#include <map>

#include "base/task_group.h"
#include "cluster/directory/registry.h"
#include "net/rpc.h"
#include "server/admin/protocol.h"

// Gateways cannot write to the directory, so `status` learns of them from the servers to which they
// report.
namespace tenantdb::server {

// A server's end. Thread-safe.
class GatewayTable {
 public:
  // Registers an RPC handler.
  GatewayTable(Runtime& runtime, net::RpcNode& rpc);

  // The latest reports, each with its "id" and "age_seconds".
  json::array list_gateways() const;

 private:
  struct Entry {
    json::object report;
    TimePoint time;
  };

  Result<std::string> add_report(std::string_view text);

  Runtime& runtime_;
  mutable ThreadMutex mutex_;
  std::map<std::string, Entry> entries_ TDB_GUARDED_BY(mutex_);
  TimePoint expiry_time_ TDB_GUARDED_BY(mutex_);
};

// A gateway's end. It reports at once, periodically, and when it is destroyed.
class GatewayReporter {
 public:
  // Without `server_addresses`, it finds servers in the directory. The result of `describe_gateway`
  // has "name", "sql_address" and "state".
  GatewayReporter(Runtime& runtime, net::RpcNode& rpc, cluster::Registry registry,
                  std::vector<std::string> server_addresses,
                  std::function<json::object()> describe_gateway);
  ~GatewayReporter();

 private:
  void send_report(json::object report);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  const cluster::Registry registry_;
  const bool has_fixed_servers_;
  std::vector<std::string> server_addresses_;
  Event stopped_;
  TaskGroup tasks_{runtime_};
};

}  // namespace tenantdb::server
