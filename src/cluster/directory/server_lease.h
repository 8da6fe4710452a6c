#pragma once

#include <atomic>
#include <map>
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
  // Registers the RPC handlers. With `is_required`, every account needs the lease.
  ServerLease(Runtime& runtime, Directory& directory, DirectoryWriter& writer, net::RpcNode& rpc,
              std::string server, bool is_required);

  // Renews the lease until `stopped` is set. Later calls have no effect. Requires a registration.
  void start_renewals(TaskGroup& tasks, Event& stopped);
  bool is_required() const { return is_required_; }
  // Never suspends.
  bool is_held() const;
  // Voids the earlier renewals, so that only the directory can restore the lease. Call it on any
  // evidence of a pause or a successor. Never suspends.
  void require_confirmation();

 private:
  TimePoint get_renewal_time() const;
  void run_renewals(Event& stopped);
  void detect_suspension();
  void refresh_peers();
  void renew_lease(const std::vector<std::string>& peer_addresses);
  Result<std::string> relay_incarnation(std::string_view server);
  void check_for_successor(const std::string& peer_address);
  Result<std::string> record_incarnation(std::string_view request);

  Runtime& runtime_;
  Directory& directory_;
  DirectoryWriter& writer_;
  net::RpcNode& rpc_;
  const std::string server_;
  const bool is_required_;
  std::atomic<TimePoint> extension_time_ = TimePoint::min();  // When the peers were asked.
  std::atomic<bool> is_started_ = false;
  std::atomic<Duration> suspended_duration_;               // Of the machine, in total.
  std::atomic<TimePoint> resume_time_ = TimePoint::min();  // Earlier renewals are void.
  ThreadMutex mutex_;
  // The highest that each server has announced. That of `server_` is from the peers' answers.
  std::map<std::string, Incarnation> incarnations_ TDB_GUARDED_BY(mutex_);
  // Only run_renewals() uses these.
  std::vector<std::string> peer_addresses_;
  TimePoint refresh_time_ = TimePoint::min();
};

// Returns once the directory has answered for longer than a lease, so that the lease of the process
// whose name `writer` has taken cannot have been extended. Meanwhile it tells that process's
// peers of this one. Fails once `stopped` is set.
Result<void> wait_for_lease_expiry(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                                   net::RpcNode& rpc, const std::string& server, Event& stopped);

}  // namespace tenantdb::cluster
