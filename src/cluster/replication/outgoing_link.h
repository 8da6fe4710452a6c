#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/replication/link.h"

namespace tenantdb::cluster {

// The owner's end of a link. Thread-safe.
class OutgoingLink : public Link, public std::enable_shared_from_this<OutgoingLink> {
 public:
  OutgoingLink(ReplicationContext& context, std::string server);

  // Returns the read lease if the replica had the feed open at some time during the call. Each
  // event loop has its own stream, so the requests of one loop iteration share a write, wake no
  // other thread and never queue behind records.
  std::optional<Duration> confirm_feed(FeedId id, TimePoint deadline);
  // Fails the waiting confirmations. Requires: the link has failed.
  void close_confirmation_streams();

 private:
  struct Request {
    Event answered;
    std::optional<Duration> lease;
  };

  struct alignas(64) Channel {
    SpinLock lock;                           // Guards the members below.
    std::shared_ptr<net::RpcStream> stream;  // Opened on demand, and closed when idle.
    std::uint64_t request_count = 0;
    absl::btree_map<std::uint64_t, Request*> requests;  // The unanswered ones of `stream`.
  };

  // Does nothing if the link has failed, or if another task has opened the stream meanwhile.
  void open_stream(Channel& channel);
  void receive_answers(Channel& channel, net::RpcStream& stream);

  ReplicationContext& context_;
  const std::string server_;
  std::vector<Channel> channels_;  // By loop index.
};

}  // namespace tenantdb::cluster
