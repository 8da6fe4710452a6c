#pragma once

#include <memory>
#include <string>

#include "base/system_runtime.h"
#include "cli/cluster_client.h"

namespace tenantdb::cli {

// The global options, and what commands create on first use.
class Context {
 public:
  std::string cluster_directory;
  bool prints_json = false;

  SystemRuntime& get_runtime();
  // Reads `cluster_directory`, and does not connect yet.
  Result<ClusterClient*> open_cluster();

 private:
  std::unique_ptr<SystemRuntime> runtime_;
  std::unique_ptr<ClusterClient> cluster_;
};

}  // namespace tenantdb::cli
