#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/resources/resource_governor.h"
#include "cluster/node.h"
#include "mysql/gateway/buffer_budget.h"
#include "mysql/gateway/deferred_statements.h"
#include "mysql/gateway/handover_tracker.h"
#include "mysql/gateway/loop_balancer.h"
#include "mysql/login_queue.h"
#include "mysql/owner/session_registry.h"
#include "mysql/server.h"

namespace tenantdb::mysql {

// Totals of ServerStatistics, kept per event loop so that counting shares no cache line.
class Counters {
 public:
  using Field = std::uint64_t ServerStatistics::*;

  explicit Counters(const Runtime& runtime)
      : runtime_(runtime), shards_(runtime.get_loop_count()) {}

  void increment(Field field) {
    std::atomic_ref(shards_[runtime_.get_current_loop_index()].*field)
        .fetch_add(1, std::memory_order_relaxed);
  }

  std::uint64_t get_total(Field field) const {
    std::uint64_t total = 0;
    for (Shard& shard : shards_) {
      total += std::atomic_ref(shard.*field).load(std::memory_order_relaxed);
    }
    return total;
  }

 private:
  struct alignas(64) Shard : ServerStatistics {};

  const Runtime& runtime_;
  mutable std::vector<Shard> shards_;  // std::atomic_ref needs a mutable object.
};

// What the connections and sessions of one Server share.
struct Context : Server::Dependencies {
  const ServerOptions options;
  const sql::SqlOptions sql_options;
  const TimePoint start_time = runtime.now();
  Counters counters{runtime};
  SessionRegistry registry{runtime};
  cluster::ParallelConfirmer confirmer{runtime, rpc,
                                       node ? node->get_local_feed_finder() : nullptr};
  HandoverTracker handovers{runtime, rpc, registry};
  LoginQueue login_queue{runtime, options.max_login_backlog};
  SetResultCache set_results;
  LoopBalancer loop_balancer{runtime.get_loop_count()};
  BufferBudget buffer_budget{std::max<std::size_t>(512 << 20, 8 * sql_options.max_allowed_packet)};
  ResourceGovernor governor{runtime.get_loop_count(), options.max_process_bytes};
  std::atomic<std::size_t> connection_count = 0;
  std::atomic<std::size_t> forwarded_session_count = 0;
  BufferBudget journal_budget{64 << 20};  // See ReplayJournal.
  BufferBudget cursor_memory_budget{64 << 20};
  BufferBudget cursor_disk_budget{std::size_t{4} << 30};
  std::atomic<std::uint64_t> last_backend_number = 0;  // See SessionHeader.
  std::atomic<std::size_t> extra_fiber_count = 0;      // See LoopAffinity.
  std::atomic<bool> is_stopping = false;
};

}  // namespace tenantdb::mysql
