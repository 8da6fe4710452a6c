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
  // event loop has its own stream, so the requests of one loop iteration share a write, wake no
  // other thread and never queue behind records. While those streams get no answer, the link's own
  // connection carries the requests.
  std::optional<Duration> confirm_feed(FeedId id, TimePoint deadline);
  // Fails the waiting confirmations. Requires: the link has failed.
  void close_confirmation_streams();

  // Of the process at the other end, from its first heartbeat on.
  std::atomic<Incarnation> peer_incarnation{};

 private:
  struct Request {
    Event answered;
    bool has_reply = false;
    std::optional<Duration> lease;
  };

  struct alignas(64) Channel {
    SpinLock lock;
    // Opened on demand, and closed when idle.
    std::shared_ptr<net::RpcStream> stream TDB_GUARDED_BY(lock);
    std::uint64_t request_count TDB_GUARDED_BY(lock) = 0;
    // The unanswered ones of `stream`.
    absl::btree_map<std::uint64_t, Request*> requests TDB_GUARDED_BY(lock);
  };

  void send_request(Channel& channel, FeedId id, Request& request, TimePoint deadline);
  // Does nothing if the link has failed, or if another task has opened the stream meanwhile.
  void open_stream(Channel& channel);
  void receive_answers(Channel& channel, net::RpcStream& stream);

  ReplicationContext& context_;
  const std::string server_;
  std::vector<Channel> channels_;  // By loop index.
  Channel fallback_channel_;
  std::atomic<TimePoint> fallback_deadline_ = TimePoint::min();
};

}  // namespace tenantdb::cluster
