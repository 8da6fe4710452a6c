#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/sync.h"
#include "cluster/replication/context.h"
#include "cluster/replication/failure_detector.h"
#include "cluster/replication/outgoing_link.h"

namespace tenantdb::cluster {

// What the answered heartbeats tell the feeds of their link. A feed gets it at its request, up to
// ten times a second, and whenever one of the flags changes.
struct Heartbeat {
  Duration round_trip;
  bool is_peer_draining = false;
  bool is_peer_disk_confirmed = false;
};

// The only kind of endpoint on an outgoing link.
class OutgoingEndpoint : public Link::Endpoint {
 public:
  using Endpoint::Endpoint;
  // Runs on the control loop.
  virtual void handle_heartbeat(const Heartbeat& heartbeat) = 0;
};

// The links to the servers that hold replicas of this server's accounts, one for each. A link sends
// heartbeats, fails when they go unanswered, and closes when it
// has had no feeds for a while. Thread-safe.
class OutgoingLinks {
 public:
  OutgoingLinks(ReplicationContext& context, FailureDetector& detector)
      : context_(context), detector_(detector) {}

  // Never suspends: messages queue while the link connects.
  std::shared_ptr<OutgoingLink> open_link(const std::string& server);
  FeedId allocate_feed_id() { return FeedId{++feed_count_}; }
  std::size_t get_link_count() const;
  // Fails all current and later links.
  void stop();

 private:
  Result<void> run_link(const std::string& server, OutgoingLink& link);
  // Returns only with the error that ends the link.
  Result<void> exchange_heartbeats(const std::string& server, const std::string& address,
                                   OutgoingLink& link, const net::RpcStream& link_stream,
                                   Event& answered);
  // Whether the link has had no feeds, and has not been asked for, for a while.
  bool check_idle(const std::string& server, bool has_feeds);

  struct Entry {
    std::shared_ptr<OutgoingLink> link;
    TimePoint use_time;
  };

  ReplicationContext& context_;
  FailureDetector& detector_;
  std::atomic<std::uint64_t> feed_count_ = 0;
  mutable ThreadMutex mutex_;
  std::map<std::string, Entry> links_ TDB_GUARDED_BY(mutex_);
  bool is_stopped_ TDB_GUARDED_BY(mutex_) = false;
};

}  // namespace tenantdb::cluster
