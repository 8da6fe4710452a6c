#include "cli/context.h"

namespace tenantdb::cli {

SystemRuntime& Context::get_runtime() {
  if (!runtime_) {
    runtime_ = std::make_unique<SystemRuntime>(1);
  }
  return *runtime_;
}

Result<ClusterClient*> Context::open_cluster() {
  if (cluster_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no cluster is named: pass --cluster DIR or set TENANTDB_CLUSTER");
  }
  TDB_ASSIGN(cluster_, ClusterClient::open(get_runtime(), cluster_directory));
  // The command itself reports an unusable directory, or rebuilds it.
  std::ignore = cluster_->consume_setup_token();
  return cluster_.get();
}

}  // namespace tenantdb::cli
