#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/sync.h"
#include "cluster/directory/registration.h"
#include "cluster/replication/failure_detector.h"
#include "cluster/replication/incoming_feed.h"
#include "cluster/replication/parallel_confirmer.h"

namespace tenantdb::cluster {

// Serves the links, heartbeats and bulk streams of the owners that replicate to this server. Each
// owner's server has at most one link, so all that it says about an account arrives in order.
class ReplicaService {
 public:
  // Opens the feed that `attach` asks for, on `link`. Never suspends.
  using AttachHandler = std::function<void(const std::shared_ptr<IncomingLink>& link, FeedId id,
                                           wire::Attach attach)>;

  // Registers the RPC handlers.
  ReplicaService(ReplicationContext& context, const Registration& registration,
                 FailureDetector& detector, AttachHandler handle_attach);

  // Links are refused before start() and after stop(), which also fails the open ones.
  void start();
  void stop();

  // Call it when a router cannot reach `server`. An owner's heartbeats use its own connections, so
  // they continue although its port is blocked. If this server cannot reach that port either, it
  // ends the link and gives the owner up. Never suspends.
  void check_owner(const std::string& server);
  // See ParallelConfirmer::LocalFeedFinder.
  LocalFeedCheck find_local_feed(const std::string& owner, LinkId link_id, FeedId feed_id);

 private:
  void run_owner_check(const std::string& server);
  bool is_port_blocked(const std::string& server);
  Result<void> serve_link(net::RpcStream& stream);
  Result<void> serve_heartbeats(net::RpcStream& stream);
  // Returns only with the error that ends the link.
  Result<void> monitor_heartbeats(net::RpcStream& stream, IncomingLink& link,
                                  wire::Heartbeat heartbeat);
  Result<void> answer_heartbeat(net::RpcStream& stream, const wire::Heartbeat& heartbeat,
                                bool is_link_open);
  Result<void> serve_confirmations(net::RpcStream& stream);
  // Reads the FeedAddress that starts a bulk stream.
  Result<std::shared_ptr<IncomingFeed>> find_feed(net::RpcStream& stream);
  std::shared_ptr<IncomingLink> find_link(const std::string& server, LinkId id);

  ReplicationContext& context_;
  const Registration& registration_;
  FailureDetector& detector_;
  const AttachHandler handle_attach_;
  ThreadMutex mutex_;
  std::map<std::string, std::shared_ptr<IncomingLink>> links_ TDB_GUARDED_BY(mutex_);
  std::set<std::string> checked_owners_ TDB_GUARDED_BY(mutex_);  // Each has a task.
  std::set<std::string> refused_owners_ TDB_GUARDED_BY(mutex_);
  bool is_running_ TDB_GUARDED_BY(mutex_) = false;
};

}  // namespace tenantdb::cluster
