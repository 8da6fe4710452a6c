#include "txn/store/commit_applier.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/probe.h"
#include "base/resources/allocation_sampler.h"
#include "txn/store/queue_reader.h"

namespace tenantdb::txn {
namespace {

// Small enough that a batch does not hold up its event loop noticeably.
constexpr std::size_t kBatchBytes = std::size_t{32} << 10;
// Longer redo or replay leaves the event loops, where short requests would starve it.
constexpr std::uint64_t kOwnThreadBytes = std::uint64_t{256} << 10;
// Fragments are synced in the background at this fraction of the size at which an account flushes.
constexpr std::uint64_t kFragmentSyncsPerFlush = 16;
constexpr std::uint64_t kSmallCommitBytes = std::uint64_t{16} << 10;
// A shorter queue is not worth the syncs for which its link would wait.
constexpr std::uint64_t kMinForcedSpillBytes = std::uint64_t{128} << 10;
constexpr Duration kRetryInterval = 200ms;

// Committed records are in the queue until they are applied, so a missing one is damage.
Result<std::optional<changelog::Record>> read_committed(QueueReader& reader, Sequence last) {
  Result<std::optional<changelog::Record>> record = reader.read_next(last);
  if (record.has_error(ErrorCode::kNotFound)) {
    return Error{ErrorCode::kCorruption, record.error().message};
  }
  return record;
}

}  // namespace

void CommitApplier::apply_inline() {
  if (apply_committed(false).ok()) {
    log_.finish_applying();
  } else {
    apply_in_background();
  }
}

// The wait for a batch stays on the caller's loop, so that no other thread wakes only to wait.
void CommitApplier::apply_in_background() {
  context_.tasks.spawn(
      "collect batch",
      [this, owner = owner_.lock()] {
        log_.wait_for_batch();
        context_.tasks.spawn("apply", [this, owner] { run_background(); });
      },
      Placement::kCurrentLoop);
}

void CommitApplier::run_background() {
  retry_while_healthy([this] {
    const auto apply = [this] { return apply_committed(true); };
    if (log_.get_unapplied_bytes() < kOwnThreadBytes) {
      return apply();
    }
    context_.apply_thread_permits.acquire();
    const absl::Cleanup release_permit = [this] { context_.apply_thread_permits.release(); };
    return context_.runtime.run_blocking(apply);
  });
  log_.finish_applying();
}

void CommitApplier::retry_while_healthy(absl::FunctionRef<Result<void>()> step) {
  while (true) {
    const Result<void> result = storage_manager_.report_corruption(step());
    if (result.ok() || !log_.check_health().ok()) {
      return;
    }
    TDB_PROBE("store.apply_retried");
    log_warning("cannot apply commits, will retry: {}", result.error().message);
    context_.runtime.sleep_for(kRetryInterval);
  }
}

Result<void> CommitApplier::apply_committed(bool may_wait) {
  const UnchargedScope uncharged;
  TDB_ASSIGN(const auto storage, storage_manager_.open());
  const Progress progress = log_.get_progress();
  QueueReader reader(context_, log_, RecordIndex::get_first_after(progress.applied));
  std::string batch;
  while (true) {
    if (may_wait && batch.empty()) {
      TDB_TRY(log_.check_health());
      TDB_TRY(wait_for_flush_capacity(*storage, /*commit_bytes=*/0));
      yield_if_due();
    }
    TDB_ASSIGN(const auto record, read_committed(reader, progress.committed));
    if (!record.has_value()) {
      return apply_batch(*storage, batch);
    }
    if (record->header.is_staged() || record->header.is_bulk()) {
      TDB_TRY(apply_batch(*storage, batch));
      return apply_large_commit(storage, record->header);
    }
    batch.append(record->bytes);
    if (record->header.is_fragment()) {
      TDB_TRY(apply_batch(*storage, batch));
      TDB_TRY(process_fragments(storage));
    } else if (record->header.is_last_part() && batch.size() >= kBatchBytes) {
      TDB_TRY(apply_batch(*storage, batch));
    }
  }
}

Result<void> CommitApplier::apply_batch(AccountStorage& storage, std::string& batch) {
  if (batch.empty()) {
    return {};
  }
  TDB_ASSIGN(const Head head, storage.commit(batch));
  log_.mark_applied(head, batch.size());
  batch.clear();
  if (storage.get_unflushed_bytes() >= context_.account_flush_bytes) {
    start_flush();
  }
  return {};
}

void CommitApplier::start_flush() {
  start_once(is_flushing_, "flush", [this] { return storage_manager_.flush(); });
}

Result<void> CommitApplier::process_fragments(const std::shared_ptr<AccountStorage>& storage) {
  has_unprepared_fragments_ = true;
  start_once(
      is_preparing_, "prepare-files",
      [this, storage]() -> Result<void> {
        while (has_unprepared_fragments_.exchange(false)) {
          TDB_TRY(storage->get_preparer().advance_all());
        }
        return {};
      },
      Placement::kBulkLoop);
  const std::uint64_t unsynced_bytes = storage->get_logs().get_fragments().get_unsynced_bytes();
  if (unsynced_bytes >= context_.options.account_flush_bytes) {
    return storage->sync_fragments();
  }
  if (unsynced_bytes >= context_.options.account_flush_bytes / kFragmentSyncsPerFlush) {
    start_once(is_syncing_fragments_, "sync-fragments",
               [storage] { return storage->sync_fragments(); });
  }
  return {};
}

Result<void> CommitApplier::apply_large_commit(const std::shared_ptr<AccountStorage>& storage,
                                               const changelog::RecordHeader& first) {
  const auto visit_parts = [&](RecordVisitor visitor) -> Result<void> {
    QueueReader reader(context_, log_, first.get_index());
    while (true) {
      TDB_TRY(log_.check_health());
      TDB_ASSIGN(const auto record, read_committed(reader, first.sequence));
      if (!record.has_value()) {
        return {};
      }
      TDB_TRY(visitor(*record));
    }
  };
  std::string records;
  if (first.is_staged()) {
    TDB_TRY(visit_parts([&](const changelog::Record& record) {
      records.append(record.bytes);
      return Result<void>();
    }));
  }
  TDB_ASSIGN(const Head head, first.is_staged() ? storage->commit_staged(records)
                                                : storage->commit_bulk(visit_parts));
  context_.tasks.spawn("ingest", [this, storage, owner = owner_.lock()] {
    retry_while_healthy([&] {
      return context_.runtime.run_blocking([&] { return storage->complete_ingestion(); });
    });
  });
  log_.mark_applied(head, 0);
  return {};
}

Result<void> CommitApplier::wait_for_flush_capacity(AccountStorage& storage,
                                                    std::uint64_t commit_bytes) {
  const std::uint64_t limit_bytes =
      (commit_bytes < kSmallCommitBytes ? 3 : 2) * context_.account_flush_bytes;
  if (storage.get_unflushed_bytes() < limit_bytes) {
    return {};
  }
  TDB_PROBE("store.waited_for_flush");
  const std::lock_guard guard(flush_waiters_mutex_);
  return storage.get_unflushed_bytes() < limit_bytes ? Result<void>() : storage_manager_.flush();
}

Result<void> CommitApplier::limit_queue() {
  const std::uint64_t limit = context_.options.account_queue_bytes;
  const std::uint64_t memory_bytes = log_.get_queue_memory_bytes();
  if (memory_bytes > 4 * limit) {
    return log_.spill_queue(limit);
  }
  // Records arrive faster than spill_largest_queues() writes them.
  if (const QueueBudget& budget = context_.unapplied_budget;
      memory_bytes > kMinForcedSpillBytes &&
      budget.get_used_bytes() > 2 * budget.get_limit_bytes()) {
    return log_.spill_queue(kMinForcedSpillBytes);
  }
  if (memory_bytes > 2 * limit) {
    start_once(is_spill_lagging_, "spill", [this, limit] {
      ++context_.lagging_spill_count;
      const absl::Cleanup end_backpressure = [this] { --context_.lagging_spill_count; };
      return log_.spill_queue(limit);
    });
  } else if (memory_bytes > limit) {
    start_once(is_spilling_, "spill", [this, limit] { return log_.spill_queue(limit); });
  }
  return {};
}

void CommitApplier::start_once(std::atomic<bool>& is_running, const char* name,
                               absl::AnyInvocable<Result<void>()> work, Placement placement) {
  if (is_running || context_.is_stopping || is_running.exchange(true)) {
    return;
  }
  context_.tasks.spawn(
      name,
      [this, &is_running, name, work = std::move(work), owner = owner_.lock()]() mutable {
        if (const Result<void> result = work(); !result.ok() && !context_.is_stopping) {
          log_warning("background {} failed: {}", name, result.error().message);
          context_.runtime.sleep_for(kRetryInterval);
        }
        is_running = false;
      },
      placement);
}

}  // namespace tenantdb::txn
