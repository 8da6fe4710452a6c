#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/directory/directory_writer.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

inline constexpr Duration kServerLeaseDuration = 8s;

// The right to serve accounts with one copy, which one process of a server has at a time.
//
// Each answer of the directory that names this process renews it, also one that a peer relays. If
// the peers cannot reach the directory either, a lease that is still held is extended.
// journal/server-identity.md has the invariant. Thread-safe.
class ServerLease {
 public:
  // Registers the RPC handler. With `is_required`, every account needs the lease.
  ServerLease(Runtime& runtime, Directory& directory, DirectoryWriter& writer, net::RpcNode& rpc,
              std::string server, bool is_required);

  // Renews the lease until `stopped` is set. Later calls have no effect. Requires a registration.
  void start_renewals(TaskGroup& tasks, Event& stopped);
  bool is_required() const { return is_required_; }
  // Never suspends.
  bool is_held() const;

 private:
  TimePoint get_renewal_time() const;
  void run_renewals(Event& stopped);
  void detect_suspension();
  void refresh_peers();
  void renew_lease(const std::vector<std::string>& peer_addresses);
  Result<std::string> relay_incarnation(std::string_view server);

  Runtime& runtime_;
  Directory& directory_;
  DirectoryWriter& writer_;
  net::RpcNode& rpc_;
  const std::string server_;
  const bool is_required_;
  std::atomic<TimePoint> extension_time_ = TimePoint::min();  // When the peers were asked.
  std::atomic<bool> is_started_ = false;
  // The machine's suspensions, of which the last was detected at `resume_time_`. Renewals from
  // before that time are void.
  std::atomic<Duration> suspended_duration_;
  std::atomic<TimePoint> resume_time_ = TimePoint::min();
  // Only run_renewals() uses these.
  std::vector<std::string> peer_addresses_;
  TimePoint refresh_time_ = TimePoint::min();
};

// Returns once the directory has answered for longer than a lease, so that the lease of the process
// whose name `writer` has taken cannot have been extended. Fails once `stopped` is set.
Result<void> wait_for_lease_expiry(Runtime& runtime, DirectoryWriter& writer,
                                   const std::string& server, Event& stopped);

}  // namespace tenantdb::cluster
