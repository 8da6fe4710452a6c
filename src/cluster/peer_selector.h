#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/placement.h"
#include "cluster/directory/records.h"
#include "cluster/directory/registry.h"
#include "cluster/directory/successor_cache.h"
#include "cluster/options.h"

namespace tenantdb::cluster {

// Chooses the servers for this server's standbys, among its successors on the hash ring. It reads a
// bounded number of registrations. Thread-safe.
class PeerSelector {
 public:
  PeerSelector(Runtime& runtime, Directory& directory, AddressBook& addresses,
               ServerIdentity identity, ClusterOptions options);

  // Fails with kNotFound if every other server is draining or there is none, with
  // kResourceExhausted if no other server can take a copy now, or with a directory error.
  Result<std::string> choose_peer(const std::vector<std::string>& excluded_servers,
                                  bool requires_other_zone, bool requires_member_lists = false,
                                  bool requires_confirmed_disk = false);
  // The servers on which this one places standbys.
  Result<std::vector<ServerRecord>> list_peers();
  // The same, among those that can hold a witness and are not excluded. Commits wait for it, so it
  // uses earlier registrations while the directory is slow.
  std::vector<ServerRecord> list_witness_peers(const std::vector<std::string>& excluded_servers);
  // Every successor that can hold a witness, in any zone, and those of `log_servers` also while
  // they drain. With `is_urgent`, the registrations are at most ClusterOptions::retry_interval old,
  // and so include a server that has just returned. `full_log_server` needs no spare disk space.
  Result<std::vector<ServerRecord>> list_all_witness_servers(
      bool is_urgent, const std::vector<std::string>& log_servers,
      std::string_view full_log_server);
  // Makes choose_peer() prefer the other servers for a while. If none of them can take a copy,
  // `server` is excluded only for ClusterOptions::placement_interval.
  void avoid_server(const std::string& server);
  // Whether a standby on `server` should be replaced by one on a peer: for a better zone, or
  // because this server replicates to too many servers (`link_count`).
  Result<StandbyPlacement> review_standby(const std::string& server, std::size_t link_count);
  // See SuccessorCache.
  void run_refreshes(Event& stopped) { successors_.run_refreshes(stopped); }

 private:
  Duration get_placement_cache_duration();

  Runtime& runtime_;
  const Registry registry_;
  const ServerIdentity identity_;
  const ClusterOptions options_;
  SuccessorCache successors_;
  ThreadMutex mutex_;
  std::map<std::string, TimePoint> failure_times_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
