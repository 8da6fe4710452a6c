#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/peer_selector.h"
#include "cluster/replication/outgoing_links.h"

namespace tenantdb::cluster {

// Chooses the servers for this server's witnesses. Commits wait for a witness from the moment that
// it is named, so only a server that answers is chosen. Thread-safe.
class WitnessSelector {
 public:
  WitnessSelector(ReplicationContext& context, PeerSelector& peers, OutgoingLinks& links)
      : context_(context), peers_(peers), links_(links) {}

  // nullopt if no eligible server answers. Fails only with a directory error.
  Result<std::optional<std::string>> choose_server();
  // Excludes `server` for a time that doubles while it keeps failing. Never suspends.
  void record_failure(const std::string& server);

 private:
  struct Exclusion {
    TimePoint end_time = TimePoint::min();
    Duration duration{};
  };

  std::vector<std::string> list_excluded_servers();
  // Waits until some of `servers` answer, and returns those. Empty if none does.
  std::vector<ServerRecord> find_reachable_servers(const std::vector<ServerRecord>& servers);

  ReplicationContext& context_;
  PeerSelector& peers_;
  OutgoingLinks& links_;
  ThreadMutex mutex_;
  std::map<std::string, Exclusion> exclusions_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
