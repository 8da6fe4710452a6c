#pragma once

#include <absl/container/btree_map.h>

#include <forward_list>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/replication/confirmation_channel.h"
#include "cluster/replication/term_table.h"

// A gateway's part in a read: it asks the replicas while the owner runs the statement. The reply
// may be used if the owner's ticket was still that one when the request began, and the confirmation
// succeeds. See journal/parallel-confirmation.md.
namespace tenantdb::cluster {

// Tells whether a feed to this process is open.
using LocalFeedCheck = std::function<bool()>;

// From txn::OwnershipConfirmer::export_ticket(). Immutable.
struct ConfirmationTicket {
  struct Feed {
    std::string address;  // Of the replica's server.
    LinkId link_id{};
    FeedId id{};
    LocalFeedCheck local_check;  // Set if that server is this process.
  };

  txn::TicketId id{};
  TermId term_id{};
  std::string owner;
  std::vector<Feed> feeds;
};

// Thread-safe.
class ParallelConfirmer {
 public:
  // Returns an empty function unless the link leads to this process.
  using LocalFeedFinder = std::function<LocalFeedCheck(const std::string& owner, LinkId, FeedId)>;

  // For one request. Construct it after the client's request has arrived.
  class Confirmation {
   public:
    // `owner_address` is that to which the request goes.
    Confirmation(ParallelConfirmer& confirmer, std::shared_ptr<const ConfirmationTicket> ticket,
                 std::string_view owner_address);

    // For the request. 0 if the owner must confirm by itself, because a replica does not answer.
    txn::TicketId get_ticket_id() const { return is_usable_ ? ticket_->id : txn::TicketId{}; }
    // Call it if the reply relies on the ticket. Unless all replicas confirm promptly, it asks the
    // owner. After kTimeout it may be called again; any other error is final.
    Result<void> wait_for_proof(TimePoint deadline);

   private:
    bool wait_for_replicas();

    ParallelConfirmer& confirmer_;
    const std::shared_ptr<const ConfirmationTicket> ticket_;
    const std::string_view owner_address_;
    bool is_usable_ = true;
    bool is_proven_ = false;
    std::forward_list<ConfirmationChannel::Query> queries_;
    std::unique_ptr<net::RpcStream> owner_stream_;
  };

  ParallelConfirmer(Runtime& runtime, net::RpcNode& rpc, LocalFeedFinder find_local_feed = {});
  ~ParallelConfirmer();

  // Returns null if `bytes` is malformed.
  std::shared_ptr<const ConfirmationTicket> import_ticket(std::string_view bytes) const;

 private:
  struct Entry {
    std::shared_ptr<ConfirmationChannel> channel;
    TimePoint next_probe_time = TimePoint::min();
  };
  struct alignas(64) Shard {
    SpinLock lock;
    // Ordered, because a stop wakes their tasks, and the simulator must repeat that order.
    absl::btree_map<LinkId, Entry> entries TDB_GUARDED_BY(lock);
    std::size_t next_cleanup_size TDB_GUARDED_BY(lock) = 0;
  };

  // Returns null if the channel is unresponsive, and no probe of it is due.
  std::shared_ptr<ConfirmationChannel> select_channel(const std::string& owner, LinkId link_id);

  Runtime& runtime_;
  net::RpcNode& rpc_;
  const LocalFeedFinder find_local_feed_;
  std::vector<Shard> shards_;  // By loop index.
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster
