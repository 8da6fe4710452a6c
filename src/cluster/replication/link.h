#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/peer.pb.h"
#include "cluster/replication/context.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

// One end of the stream that carries all feeds from one server to another. Whatever the feeds have
// to send while a batch is on its way goes into the next batch. A link fails once and for good.
// Thread-safe; only serve_stream(), fail() and the functions with a deadline suspend.
class Link {
 public:
  // One feed's end. Calls may still arrive shortly after it has been removed.
  class Endpoint {
   public:
    explicit Endpoint(FeedId id) : id_(id) {}
    virtual ~Endpoint() = default;

    FeedId get_id() const { return id_; }
    // Called by the sending task after request_fill(). Returns whether it has set any field.
    virtual bool fill_message(wire::FeedMessage& message) = 0;
    // Called by the receiving task, in order.
    virtual void handle_message(wire::FeedMessage& message) = 0;
    virtual void handle_link_failure(const Error& error) = 0;

   private:
    friend class Link;
    const FeedId id_;
    std::atomic<bool> is_fill_requested_ = false;
    std::atomic<std::uint64_t> use_number_ = 0;
  };

  Link(Runtime& runtime, LinkId id) : runtime_(runtime), id_(id) {}

  LinkId get_id() const { return id_; }
  // Fails if the link has failed.
  Result<void> add_endpoint(std::shared_ptr<Endpoint> endpoint);
  void remove_endpoint(FeedId id);
  std::shared_ptr<Endpoint> find_endpoint(FeedId id) const;
  std::vector<FeedId> list_feeds() const;
  bool has_feeds() const;

  // Queues `message` ahead of whatever is filled later.
  void send_message(FeedId id, wire::FeedMessage message);
  // Safe under an account's spin lock.
  void request_fill(Endpoint& endpoint);
  // If the link fails, it first tells the endpoints that have sent or called this most recently.
  void record_use(Endpoint& endpoint) {
    endpoint.use_number_.store(++use_count_, std::memory_order_relaxed);
  }
  // Succeeds once the other end has answered a batch that was sent after this call.
  Result<void> check_round_trip(TimePoint deadline);

  // Sends and receives until the link fails. `open_endpoint` gets the messages of unknown feeds.
  void serve_stream(net::RpcStream& stream,
                    absl::FunctionRef<void(wire::FeedMessage&)> open_endpoint);
  // Closes the stream and tells every endpoint, unless the link has failed before.
  void fail(Error error);
  bool has_failed() const { return failed_.is_set(); }
  // Returns whether the link has failed.
  bool wait_for_failure(TimePoint deadline) { return failed_.wait_until(deadline); }

 private:
  Result<void> send_batches(net::RpcStream& stream);
  Result<void> receive_batches(net::RpcStream& stream,
                               absl::FunctionRef<void(wire::FeedMessage&)> open_endpoint);

  Runtime& runtime_;
  const LinkId id_;
  Event failed_;
  std::atomic<std::uint64_t> use_count_ = 0;

  mutable SpinLock lock_;  // Taken under account locks, never around one.
  ConditionVariable has_work_;
  Result<void> status_ TDB_GUARDED_BY(lock_);
  std::map<FeedId, std::shared_ptr<Endpoint>> endpoints_ TDB_GUARDED_BY(lock_);
  std::vector<wire::FeedMessage> queued_messages_ TDB_GUARDED_BY(lock_);
  std::vector<FeedId> fill_requests_ TDB_GUARDED_BY(lock_);
  std::uint64_t ping_count_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t unsent_ping_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t unsent_pong_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t received_pong_ TDB_GUARDED_BY(lock_) = 0;
  ConditionVariable pong_received_;
};

}  // namespace tenantdb::cluster
