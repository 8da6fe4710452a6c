#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/replication/confirmation_channel.h"
#include "cluster/replication/link.h"
#include "cluster/replication/link_window.h"

namespace tenantdb::cluster {

// The owner's end of a link. Thread-safe.
class OutgoingLink : public Link, public std::enable_shared_from_this<OutgoingLink> {
 public:
  // Asks the replica about a feed, from its construction on. Each event loop has its own stream, so
  // queries wake no other thread and never queue behind records. While those streams get no answer,
  // the link's own connection carries the queries.
  class Confirmation {
   public:
    Confirmation(OutgoingLink& link, FeedId feed, TimePoint deadline);

    // Returns the read lease if the replica has had the feed open since the construction.
    std::optional<Duration> wait_for_lease();

   private:
    void send_query(const std::shared_ptr<ConfirmationChannel>& channel);

    OutgoingLink& link_;
    const FeedId feed_;
    const TimePoint start_time_;
    const TimePoint deadline_;
    const bool starts_with_fallback_;
    std::optional<ConfirmationChannel::Query> query_;
  };

  OutgoingLink(ReplicationContext& context, std::string server);

  // Of the replica's server. Requires: the link has been opened.
  std::string get_address() const { return context_.addresses.find_address(server_).value(); }
  // Fails all confirmations. Requires: the link has failed.
  void close_confirmation_streams();
  // Asks for one call of OutgoingEndpoint::handle_heartbeat(). Safe under an account's spin lock.
  void request_heartbeat(FeedId id);
  std::vector<FeedId> take_heartbeat_requests();

  const TimePoint open_time;
  const std::shared_ptr<LinkWindow> window;
  // Of the process at the other end, from its first heartbeat on.
  std::atomic<Incarnation> peer_incarnation{};
  // Of the latest heartbeat. A new feed starts with these.
  std::atomic<Duration> round_trip{};
  std::atomic<bool> is_peer_draining = false;

 private:
  std::shared_ptr<ConfirmationChannel> make_channel(net::Lane lane) const;

  ReplicationContext& context_;
  const std::string server_;
  std::vector<std::shared_ptr<ConfirmationChannel>> channels_;  // By loop index.
  const std::shared_ptr<ConfirmationChannel> fallback_channel_;
  SpinLock heartbeat_lock_;
  std::vector<FeedId> heartbeat_requests_ TDB_GUARDED_BY(heartbeat_lock_);
  std::atomic<TimePoint> fallback_deadline_ = TimePoint::min();
};

}  // namespace tenantdb::cluster
