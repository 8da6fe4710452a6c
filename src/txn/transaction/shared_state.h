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
#include "txn/transaction/watcher_list.h"
#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

class LocalTransaction;

// Each commit whose receipt has aborts raises this counter above every sequence that the aborted
// transactions have seen. Unlike the receipts, it outlasts the change logs' retention.
inline constexpr Space kAbortCounterSpace{kSystemDatabase, kReservationSpace};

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
    lock_losses.replace_losses({.last_lost_id = allocate_transaction_id()});
    lock_aborts.replace_losses(lock_losses.get_losses());
  }

  void reset_sequences() {
    lock_history_start = engine.get_published_sequence();
    initial_abort_counter = Sequence{pipeline.get_stored_counter(kAbortCounterSpace)};
    catalog_versions.reset(lock_history_start);
  }

  // Call it after reading the aborts that the commit records.
  CounterValue make_abort_counter() const {
    return {kAbortCounterSpace, to_number(engine.get_latest().get_sequence()) + 1};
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
  // Of the last commit before the LockHistory began, here or on a move's source.
  Sequence lock_history_start{};
  Sequence initial_abort_counter{};  // Of kAbortCounterSpace, at `lock_history_start`.
  ExportThrottle export_throttle;
  Gate gate;
  ReplacementRecord replacement_record{*this};
  alignas(64) std::atomic<std::uint64_t> open_count = 0;
  alignas(64) LockTable locks;
  alignas(64) Counters counters;
  // Starts at a random value, so that periods of ownership almost surely use disjoint ranges.
  alignas(64) std::atomic<std::uint64_t> last_transaction_number;
  alignas(64) PendingLockLosses lock_losses{256};
  // The losses that no client has requested. A receipt records them before their locks are used.
  PendingLockLosses lock_aborts{4096};

  // The open transactions that a move carries. A transaction leaves before it releases its locks,
  // so that an export, which holds `carried_lock`, never shows two conflicting holders.
  alignas(64) SpinLock carried_lock;
  absl::btree_map<TransactionId, LocalTransaction*> carried;
};

}  // namespace tenantdb::txn
