#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <functional>

#include "base/sync.h"
#include "engine/engine.h"
#include "txn/commit_pipeline.h"
#include "txn/transaction/catalog_versions.h"
#include "txn/transaction/counters.h"
#include "txn/transaction/export_throttle.h"
#include "txn/transaction/gate.h"
#include "txn/transaction/lock_table.h"
#include "txn/transaction/receipts.h"
#include "txn/transaction/replacement_record.h"
#include "txn/transaction/replay_validator.h"
#include "txn/transaction/watcher_list.h"
#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

class LocalTransaction;

// The part of a TransactionManager that its transactions use.
struct SharedState {
  explicit SharedState(const TransactionManager::Dependencies& dependencies)
      : engine(dependencies.engine),
        pipeline(dependencies.pipeline),
        memory_budget(dependencies.limits.account_memory_bytes),
        write_sets{dependencies.runtime,
                   dependencies.file_system,
                   dependencies.spill_directory,
                   dependencies.limits,
                   memory_budget,
                   dependencies.runtime.generate_random()},
        receipts(dependencies.pipeline),
        export_throttle(dependencies.runtime),
        locks(dependencies.runtime, dependencies.limits.lock_escalation_count,
              dependencies.limits.lock_escalation_bytes, memory_budget,
              [this] { replacement_record.schedule_update(); }),
        counters(this),
        last_transaction_number(dependencies.runtime.generate_random()) {
    reset_sequences();
  }

  void reset_sequences() {
    replay_validator.reset_sequences();
    catalog_versions.reset(engine.get_published_sequence());
  }

  TransactionId allocate_transaction_id() {
    return TransactionId{last_transaction_number.fetch_add(1, std::memory_order_relaxed) + 1};
  }

  engine::Engine& engine;
  CommitPipeline& pipeline;
  // Runs a function at a low priority, and keeps this state and the account alive meanwhile.
  std::function<void(TaskFunction)> spawn_background_task;
  MemoryBudget memory_budget;
  const WriteSetEnvironment write_sets;
  CatalogVersions catalog_versions;
  WatcherList watchers;
  std::atomic<Sequence> budgeted_flush{};  // See enforce_snapshot_budget().
  // Spilled transactions whose commit has begun. A new owner would start each of them again.
  std::atomic<std::size_t> large_commit_count = 0;
  ReceiptIndex receipts;
  ExportThrottle export_throttle;
  Gate gate;
  ReplacementRecord replacement_record{*this};
  alignas(64) std::atomic<std::uint64_t> open_count = 0;
  alignas(64) LockTable locks;
  alignas(64) Counters counters;
  // Starts at a random value, so that periods of ownership almost surely use disjoint ranges.
  alignas(64) std::atomic<std::uint64_t> last_transaction_number;
  alignas(64) ReplayValidator replay_validator{*this};  // It allocates an identifier.

  // The open transactions that a move carries. A transaction leaves before it releases its locks,
  // so that an export, which holds `registry_lock`, never shows two conflicting holders.
  alignas(64) SpinLock registry_lock;
  absl::btree_map<TransactionId, LocalTransaction*> registered_transactions;
};

}  // namespace tenantdb::txn
