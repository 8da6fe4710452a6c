#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <thread>

#include "base/resources/account_usage.h"
#include "base/resources/preemption_ticker.h"
#include "base/resources/request_workers.h"
#include "base/resources/session_evictor.h"
#include "base/resources/statement_quarantine.h"
#include "base/sync.h"

namespace tenantdb {

class SessionMeter;

// One account's use of this process. The rates are means over the last few seconds.
struct UsageReport {
  double cpu_count = 0;  // CPU seconds per second.
  double read_bytes_per_second = 0;
  double written_bytes_per_second = 0;
  std::int64_t memory_bytes = 0;
};

struct ResourceStatistics {
  std::int64_t memory_bytes = 0;
  std::int64_t peak_memory_bytes = 0;
  std::int64_t memory_budget_bytes = 0;
  std::uint64_t eviction_count = 0;
  std::size_t worker_count = 0;
};

// Shares a process's CPUs and memory among the sessions that SessionMeters measure. When their
// memory, with the retired memory that their statements pin, exceeds the budget, it evicts
// sessions. While the CPUs are busy, it marks the accounts that use more than an equal share of
// them. Thread-safe.
class ResourceGovernor {
 public:
  // Sessions get half of `max_process_bytes`, and less while the rest of the process needs more.
  ResourceGovernor(std::size_t cpu_count, std::uint64_t max_process_bytes);
  // Requires: no SessionMeter refers to it.
  ~ResourceGovernor();

  UsageReport get_usage(const std::string& account_name) const;
  ResourceStatistics get_statistics() const;
  StatementQuarantine& get_quarantine() { return quarantine_; }

  // The rest is for SessionMeter.

  std::shared_ptr<AccountUsage> open_account(const std::string& name);
  void add_session(SessionMeter& session);
  void remove_session(SessionMeter& session);
  PreemptionTicker& get_ticker() { return ticker_; }
  RequestWorkers& get_workers() { return workers_; }

  std::int64_t get_memory_budget() const { return memory_budget_; }
  bool is_small_account(const AccountUsage& account, std::int64_t added_bytes) const;
  // An account that uses little may exceed the budget, so that it does not wait for an eviction.
  bool has_memory_for(const AccountUsage& account, std::int64_t byte_count) const;
  // For a request that is never refused. False unless an eviction can be expected to end the wait.
  bool must_delay_small_request(const AccountUsage& account, std::int64_t byte_count) const;
  // Asks for an eviction, unless the budget has room for `byte_count` by then.
  void request_memory(std::int64_t byte_count);

 private:
  struct Account {
    std::shared_ptr<AccountUsage> usage;
    SessionEvictor::AccountSessions sessions;
    std::unique_ptr<MemoryCharge> pinned_charge;  // Null unless its sessions pin retired memory.
    UsageReport rates;
    TimePoint last_use_time;
    double latest_cpu_count = 0;  // Over the last interval alone.
  };

  void run_monitor();
  void update_memory_budget();
  void charge_pinned_memory();
  void evict_sessions(TimePoint now, std::int64_t excess_bytes);
  void update_rates(TimePoint now, Duration interval);
  void update_cpu_shares() TDB_REQUIRES(mutex_);

  const double cpu_count_;
  const std::int64_t max_process_bytes_;
  std::atomic<std::int64_t> memory_budget_;
  std::atomic<std::int64_t> requested_bytes_ = 0;
  std::atomic<std::uint64_t> eviction_count_ = 0;
  std::atomic<bool> lacks_victims_ = false;  // The budget is exceeded, and nothing can be evicted.
  bool has_pinned_charges_ = false;          // Only the monitor uses it.
  PreemptionTicker ticker_;
  RequestWorkers workers_;
  StatementQuarantine quarantine_;

  mutable Mutex mutex_;
  absl::flat_hash_map<std::string, Account> accounts_ TDB_GUARDED_BY(mutex_);
  SessionEvictor evictor_ TDB_GUARDED_BY(mutex_);

  Event is_stopping_;
  std::thread monitor_;
};

}  // namespace tenantdb
