#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>

#include "cli/cluster_client.h"

namespace tenantdb::cli {

// What all tasks of one `backup` command have done.
struct BackupTotals {
  std::atomic<std::uint64_t> snapshot_count = 0;
  std::atomic<std::uint64_t> changed_count = 0;
  std::atomic<std::uint64_t> unchanged_count = 0;
  std::atomic<std::uint64_t> byte_count = 0;
  std::atomic<std::uint64_t> owner_byte_count = 0;  // The part that no standby supplied.
};

// One task's admin connections, which stay open from one account to the next.
class ServerConnections {
 public:
  explicit ServerConnections(const ClusterClient& cluster) : cluster_(cluster) {}

  const ClusterClient& get_cluster() const { return cluster_; }
  // A server that has timed out is not called again for a while.
  Result<json::object> call_server(const std::string& server, const AdminRequest& request);

 private:
  const ClusterClient& cluster_;
  std::map<std::string, AdminClient> clients_;
  std::map<std::string, std::pair<TimePoint, Error>> timeouts_;
};

// Takes the lock of an account's backup directory, until the result is destroyed.
Result<std::unique_ptr<File>> lock_backup_directory(const std::string& directory);

// Extends the backup in `directory` to the present, and removes what only times older than
// `retention` need. After an error or a crash, the backup is as it was. Blocks.
Result<void> back_up_account(ServerConnections& connections, const cluster::AccountRecord& record,
                             const std::string& directory, std::optional<Duration> retention,
                             BackupTotals& totals);

}  // namespace tenantdb::cli
