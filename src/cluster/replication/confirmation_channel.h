#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/replication/feed_ids.h"
#include "net/rpc.h"

namespace tenantdb::cluster {

// Asks a replica's server whether the feeds of one link are open. Its stream opens on demand and
// closes when idle, and the queries of one loop iteration share a write. Thread-safe.
class ConfirmationChannel : public std::enable_shared_from_this<ConfirmationChannel> {
 public:
  struct Parameters {
    Runtime& runtime;
    net::RpcNode& rpc;
    TaskGroup& tasks;
    net::Lane lane;
    std::string owner;  // The server at the link's other end.
    LinkId link_id;
  };

  // Sends itself when constructed. It need not be awaited.
  class Query {
   public:
    // `get_address` returns that of the replica's server. `deadline` limits the wait for credit.
    Query(std::shared_ptr<ConfirmationChannel> channel,
          absl::FunctionRef<std::string()> get_address, FeedId feed, TimePoint deadline);
    Query(const Query&) = delete;
    ~Query();

    // Returns false after `deadline` or a failure of the stream.
    bool wait_for_answer(TimePoint deadline);
    // After an answer. Set if the feed was open at some time since the query's construction.
    std::optional<Duration> get_lease() const { return lease_; }

   private:
    friend class ConfirmationChannel;

    const std::shared_ptr<ConfirmationChannel> channel_;
    std::uint64_t id_ = 0;
    Event finished_;
    bool has_answer_ = false;
    std::optional<Duration> lease_;
  };

  explicit ConfirmationChannel(Parameters parameters) : parameters_(std::move(parameters)) {}

  // False from a failed wait until the next answer.
  bool is_responsive() const { return is_responsive_.load(std::memory_order_relaxed); }
  bool has_stream() const;
  // Fails all current and later queries.
  void close();

 private:
  void send_query(Query& query, absl::FunctionRef<std::string()> get_address, FeedId feed,
                  TimePoint deadline);
  // Does nothing after close(), or if another task has opened the stream meanwhile.
  void open_stream(const std::string& address);
  void receive_answers(net::RpcStream& stream);

  const Parameters parameters_;
  std::atomic<bool> is_responsive_ = true;
  mutable SpinLock lock_;
  bool is_closed_ TDB_GUARDED_BY(lock_) = false;
  std::shared_ptr<net::RpcStream> stream_ TDB_GUARDED_BY(lock_);
  std::uint64_t query_count_ TDB_GUARDED_BY(lock_) = 0;
  absl::btree_map<std::uint64_t, Query*> unanswered_queries_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
