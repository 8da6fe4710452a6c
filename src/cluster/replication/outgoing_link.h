#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/replication/link.h"

namespace tenantdb::cluster {

// The owner's end of a link. Thread-safe.
class OutgoingLink : public Link, public std::enable_shared_from_this<OutgoingLink> {
 public:
  OutgoingLink(ReplicationContext& context, std::string server);

  // Returns the read lease if the replica had the feed open at some time during the call. Each
  // busy event loop has its own connection, so the requests of one loop iteration share a write,
  // wake no other thread and never queue behind records. Until that is open, the loop uses the
  // control connection, so that no read waits for a handshake and a short-lived link needs none.
  std::optional<Duration> confirm_feed(FeedId id, TimePoint deadline);
  // Fails the waiting confirmations. Requires: the link has failed.
  void close_confirmation_streams();

 private:
  struct Request {
    Event answered;
    std::optional<Duration> lease;
  };

  struct alignas(64) Channel {
    bool is_open() {
      const std::lock_guard guard(lock);
      return stream != nullptr;
    }

    SpinLock lock;
    // Opened on demand, and closed when idle.
    std::shared_ptr<net::RpcStream> stream TDB_GUARDED_BY(lock);
    std::uint64_t request_count TDB_GUARDED_BY(lock) = 0;
    // The unanswered ones of `stream`.
    absl::btree_map<std::uint64_t, Request*> requests TDB_GUARDED_BY(lock);
  };

  struct LoopChannels {
    Channel shared;
    Channel dedicated;
  };

  // Does nothing if the link has failed, or if another task has opened the stream meanwhile.
  void open_stream(Channel& channel, net::Lane lane);
  void open_dedicated_stream(Channel& channel);
  void receive_answers(Channel& channel, net::RpcStream& stream);

  ReplicationContext& context_;
  const std::string server_;
  std::vector<LoopChannels> channels_;  // By loop index.
};

}  // namespace tenantdb::cluster
