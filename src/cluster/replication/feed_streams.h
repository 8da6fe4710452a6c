#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/peer.pb.h"
#include "cluster/replication/context.h"

namespace tenantdb::cluster {

// The bulk streams of one outgoing feed, which end together. Thread-safe.
class FeedStreams {
 public:
  FeedStreams(ReplicationContext& context, std::string server, LinkId link_id, FeedId feed_id);

  // Opens a stream to the replica's server and names the feed on it.
  Result<std::shared_ptr<net::RpcStream>> open_stream(std::string_view method);
  // Makes all current and later calls fail, on this object and on its streams.
  void cancel();
  // Fails at once with kCancelled after cancel().
  Result<void> sleep_for(Duration duration);

 private:
  ReplicationContext& context_;
  const std::string server_;
  wire::FeedAddress address_;
  Event cancelled_;
  ThreadMutex mutex_;
  std::vector<std::weak_ptr<net::RpcStream>> streams_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
