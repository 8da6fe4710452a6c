#pragma once

#include "base/resources/statement_quarantine.h"
#include "base/task_group.h"
#include "cluster/node.h"

namespace tenantdb::server {

// When a statement crashes this process, tells the account's standby before the process ends, so
// that neither a gateway's replay nor a client's retry crashes that server too. Adds other servers'
// reports to `quarantine`. At most one may exist at a time.
class CrashReporter {
 public:
  CrashReporter(Runtime& runtime, net::RpcNode& rpc, cluster::Node& node,
                StatementQuarantine& quarantine);
  ~CrashReporter();

 private:
  Result<void> notify_standby(const std::string& account_name, std::uint64_t fingerprint);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  cluster::Node& node_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::server
