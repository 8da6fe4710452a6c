#pragma once

#include "base/task_group.h"
#include "server/cluster_access.h"

namespace tenantdb::server {

// Probes the directory, so that an idle process notices an outage too, and logs when one begins and
// ends. In a server it also keeps etcd's access control enabled, which etcd loses with its data.
class DirectoryMonitor {
 public:
  // An election or a lost request is no outage.
  static constexpr Duration kMinOutageDuration = 2s;

  DirectoryMonitor(Runtime& runtime, ClusterAccess& access, bool enables_access_control);
  ~DirectoryMonitor() { stop(); }

  // Returns once access control has been enabled, or after stop().
  void wait_for_access_control() { is_protected_.wait(); }
  void stop();
  // Why the directory is unusable, or "".
  std::string describe_outage() const;

 private:
  void run_probes(bool enables_access_control);

  Runtime& runtime_;
  ClusterAccess& access_;
  Event is_protected_;
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::server
