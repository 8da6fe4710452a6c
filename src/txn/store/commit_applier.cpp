#include "txn/store/commit_applier.h"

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

void CommitApplier::apply_in_background() {
  context_.tasks.spawn("apply", [this, owner = owner_.lock()] { run_background(); });
}

void CommitApplier::run_background() {
  log_.wait_for_batch();
  while (true) {
    const auto apply = [this] { return apply_committed(true); };
    const Result<void> result = storage_manager_.report_corruption(
        log_.get_unapplied_bytes() < kOwnThreadBytes ? apply()
                                                     : context_.runtime.run_blocking(apply));
    if (result.ok() || !log_.check_health().ok()) {
      break;
    }
    TDB_PROBE("store.apply_retried");
    log_warning("cannot apply commits, will retry: {}", result.error().message);
    context_.runtime.sleep_for(kRetryInterval);
  }
  log_.finish_applying();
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
      TDB_TRY(wait_for_flush_capacity(*storage));
      yield_if_due();
    }
    TDB_ASSIGN(const auto record, read_committed(reader, progress.committed));
    if (!record.has_value()) {
      return apply_batch(*storage, batch);
    }
    if (record->header.is_bulk() && record->header.part == 0) {
      TDB_TRY(apply_batch(*storage, batch));
      return apply_bulk(*storage, record->header.sequence);
    }
    batch.append(record->bytes);
    if (record->header.is_last_part() && batch.size() >= kBatchBytes) {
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
  if (storage.get_unflushed_bytes() >= context_.options.account_flush_bytes) {
    start_once(is_flushing_, "flush", [this] { return storage_manager_.flush(); });
  }
  return {};
}

Result<void> CommitApplier::apply_bulk(AccountStorage& storage, Sequence sequence) {
  TDB_ASSIGN(const Head head, storage.commit_bulk([&](RecordVisitor visitor) -> Result<void> {
    QueueReader reader(context_, log_, {sequence, 0});
    while (true) {
      TDB_TRY(log_.check_health());
      TDB_ASSIGN(const auto record, read_committed(reader, sequence));
      if (!record.has_value()) {
        return {};
      }
      TDB_TRY(visitor(*record));
    }
  }));
  log_.mark_applied(head, 0);
  return {};
}

Result<void> CommitApplier::wait_for_flush_capacity(AccountStorage& storage) {
  if (storage.get_unflushed_bytes() < 2 * context_.options.account_flush_bytes) {
    return {};
  }
  TDB_PROBE("store.waited_for_flush");
  const std::lock_guard guard(flush_waiters_mutex_);
  return storage.get_unflushed_bytes() < 2 * context_.options.account_flush_bytes
             ? Result<void>()
             : storage_manager_.flush();
}

Result<void> CommitApplier::limit_queue() {
  const std::uint64_t limit = context_.options.account_queue_bytes;
  const std::uint64_t memory_bytes = log_.get_queue_memory_bytes();
  if (memory_bytes > 4 * limit) {
    return log_.spill_queue();
  }
  if (memory_bytes > limit) {
    start_once(is_spilling_, "spill", [this] { return log_.spill_queue(); });
  }
  return {};
}

void CommitApplier::start_once(std::atomic<bool>& is_running, const char* name,
                               absl::AnyInvocable<Result<void>()> work) {
  if (is_running || context_.is_stopping || is_running.exchange(true)) {
    return;
  }
  context_.tasks.spawn(
      name, [this, &is_running, name, work = std::move(work), owner = owner_.lock()]() mutable {
        if (const Result<void> result = work(); !result.ok() && !context_.is_stopping) {
          log_warning("background {} failed: {}", name, result.error().message);
          context_.runtime.sleep_for(kRetryInterval);
        }
        is_running = false;
      });
}

}  // namespace tenantdb::txn
