#include "txn/store/checkpointer.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "txn/store/fair_share.h"
#include "txn/store/image_rebuild.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kPacedConcurrency = 4;
// An orderly stop may flush thousands of small copies, which mostly wait for their syncs.
constexpr std::size_t kFullSpeedConcurrency = 32;
// A checkpoint spreads its flushes over this part of the time or WAL size between checkpoints. It
// must end before the WAL has twice that size, at which large commits wait.
constexpr double kSpreadFraction = 0.9;
constexpr Duration kMaxFlushSpacing = 50ms;
constexpr Duration kPollInterval = 10ms;
// For this long after a start, the WAL may grow further, which leaves the CPUs to redo.
constexpr Duration kRedoTime = 2s;
constexpr Duration kRetryInterval = 500ms;
// From this many consecutive failures on, any cause other than a full disk counts as a write error.
constexpr int kPersistentFailureCount = 5;

}  // namespace

Checkpointer::Checkpointer(StoreContext& context, CopyTable& copies, const Checkpoint& checkpoint)
    : context_(context),
      copies_(copies),
      header_{checkpoint.store_id, checkpoint.incarnation, checkpoint.wal_checksum_seed,
              checkpoint.wal_segment_bytes},
      shared_(context, checkpoint),
      durable_(checkpoint),
      start_time_(context.runtime.now()),
      next_time_(start_time_ + context.options.checkpoint_interval) {
  const std::lock_guard guard(mutex_);
  retain_files(checkpoint);
}

void Checkpointer::retain_files(const Checkpoint& checkpoint) {
  for (const CopyImage& image : checkpoint.copies) {
    for (const Chunk& chunk : image.chunks) {
      retained_files_.try_emplace(*chunk.path, chunk.path);
    }
  }
}

void Checkpointer::run_if_due() {
  const std::lock_guard guard(mutex_);
  if (!is_due()) {
    return;
  }
  if (const Result<void> result = run(/*shares_tails=*/true);
      !result.ok() && !context_.is_stopping) {
    TDB_PROBE("checkpoint.failed");
    context_.replica_admission.record_checkpoint_failure();
    const bool is_persistent =
        !result.has_error(ErrorCode::kNoSpace) && ++failure_count_ >= kPersistentFailureCount;
    context_.write_error_count += is_persistent || result.has_error(ErrorCode::kIoError) ? 1 : 0;
    log_warning("checkpoint failed, will retry: {}", result.error().message);
    retry_time_ = context_.runtime.now() + kRetryInterval;
  }
}

Result<void> Checkpointer::run_now(TimePoint flush_deadline) {
  ++waiter_count_;
  const std::lock_guard guard(mutex_);
  divide_log_budget();
  Result<void> result;
  context_.engine_environment.run_with_flush_permits(
      kFullSpeedConcurrency, [&]() TDB_REQUIRES(mutex_) {
        result =
            run(/*shares_tails=*/flush_deadline != kNoDeadline && !flush_tails(flush_deadline));
      });
  --waiter_count_;
  return result;
}

bool Checkpointer::flush_tails(TimePoint deadline) {
  const CopyTable::Copies copies = copies_.list();
  std::atomic<std::size_t> skipped_count = 0;
  std::atomic<std::int64_t> remaining_tail_count = SharedCheckpoint::kMaxOptionalFlushCount;
  run_in_parallel(
      context_.runtime, copies.size(), kFullSpeedConcurrency,
      [&](std::size_t index) {
        if (context_.runtime.now() >= deadline ||
            (!context_.is_stopping && !copies[index]->get_log().is_deleted() &&
             !copies[index]->get_checkpointer().try_flush_applied(remaining_tail_count))) {
          ++skipped_count;
        }
      },
      Placement::kBulkLoop);
  if (skipped_count > 0) {
    log_info("small changes stay in a shared checkpoint file: skipped_copy_count={}",
             skipped_count.load());
  }
  return skipped_count == 0;
}

// A checkpoint frees the room that the disk budget keeps for it, and WAL segments.
bool Checkpointer::is_disk_short() const {
  const DiskBudget& budget = context_.disk_budget;
  const std::uint64_t wal_bytes = budget.get_wal_bytes_since_checkpoint();
  return wal_bytes > 0 && (context_.wal.lacks_space() ||
                           budget.get_usable_bytes() < static_cast<std::int64_t>(wal_bytes));
}

bool Checkpointer::is_due() {
  const TimePoint now = context_.runtime.now();
  const std::uint64_t wal_bytes = context_.disk_budget.get_wal_bytes_since_checkpoint();
  const std::uint64_t limit =
      context_.get_checkpoint_wal_bytes() * (now < start_time_ + kRedoTime ? 2 : 1);
  const bool is_urgent = wal_bytes >= limit || is_disk_short();
  if (now < retry_time_ || (now < next_time_ && !is_urgent)) {
    return false;
  }
  next_time_ = now + context_.options.checkpoint_interval;
  divide_log_budget();
  return wal_bytes > 0 || shared_.has_work() ||
         std::ranges::any_of(copies_.list(), [](const auto& copy) {
           yield_if_due();
           return copy->get_checkpointer().has_work();
         });
}

Result<void> Checkpointer::run(bool shares_tails) {
  Checkpoint checkpoint = header_;
  checkpoint.lsn = context_.wal.get_durable_lsn();
  const std::uint64_t link_bytes = context_.replica_admission.get_link_bytes();
  CopyTable::Copies copies = copies_.list();
  SharedCheckpoint::Reservations reservations;
  if (shares_tails) {
    TDB_ASSIGN(copies, context_.runtime.run_blocking([&] {
      return shared_.write_tails(copies, checkpoint.copies, reservations);
    }));
  }
  TDB_TRY(flush_copies(copies, /*tolerates_full_disk=*/shares_tails, checkpoint));
  // The images may reflect entries that are still queued, deletions among them.
  TDB_TRY(context_.wal.sync());

  const Result<void> written = context_.runtime.run_blocking([&] {
    return write_checkpoint(context_.file_system, context_.options.directory, checkpoint);
  });
  if (written.ok()) {
    retained_files_.clear();
  }
  retain_files(checkpoint);
  TDB_TRY(written);
  context_.wal.release_before(checkpoint.lsn);
  shared_.record_checkpoint(checkpoint.copies);
  context_.disk_budget.set_checkpoint_lsn(checkpoint.lsn);
  context_.replica_admission.record_checkpoint(link_bytes);
  durable_ = std::move(checkpoint);
  failure_count_ = 0;
  ++checkpoint_count_;
  return {};
}

Result<void> Checkpointer::flush_copies(const CopyTable::Copies& copies, bool tolerates_full_disk,
                                        Checkpoint& checkpoint) {
  const Pace pace{.start_time = context_.runtime.now(),
                  .start_wal_bytes = context_.disk_budget.get_wal_bytes_since_checkpoint(),
                  .turn_count = std::max<std::size_t>(copies.size(), 1)};

  std::vector<Result<CopyImage>> results(copies.size(), Error{ErrorCode::kCancelled, "stopping"});
  run_in_parallel(
      context_.runtime, copies.size(),
      waiter_count_ > 0 ? kFullSpeedConcurrency : kPacedConcurrency,
      [&](std::size_t index) TDB_REQUIRES(mutex_) {
        wait_for_turn(pace, index);
        if (!context_.is_stopping && !copies[index]->get_log().is_deleted()) {
          results[index] = copies[index]->get_checkpointer().run(tolerates_full_disk);
        }
      },
      Placement::kBulkLoop);

  std::vector<AccountCopy*> failed_copies;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    Result<CopyImage>& result = results[index];
    if (copies[index]->get_log().is_deleted()) {
      continue;
    }
    if (result.ok() || result.has_error(ErrorCode::kNoSpace) || context_.is_stopping) {
      TDB_ASSIGN(checkpoint.copies.emplace_back(), std::move(result));
    } else {
      log_warning("the checkpoint takes an account's commits from the WAL: copy={} error={}",
                  get_copy_name(copies[index]->get_key()), result.error().message);
      failed_copies.push_back(copies[index].get());
    }
  }
  if (!failed_copies.empty()) {
    TDB_ASSIGN(std::vector<CopyImage> images, context_.runtime.run_blocking([&] {
      return rebuild_images(context_, durable_, checkpoint.lsn, failed_copies);
    }));
    std::ranges::move(images, std::back_inserter(checkpoint.copies));
  }
  return {};
}

void Checkpointer::wait_for_turn(const Pace& pace, std::size_t turn) const {
  const double progress =
      kSpreadFraction * static_cast<double>(turn) / static_cast<double>(pace.turn_count);
  const TimePoint turn_time =
      pace.start_time + std::min(std::chrono::duration_cast<Duration>(
                                     context_.options.checkpoint_interval * progress),
                                 kMaxFlushSpacing * static_cast<std::int64_t>(turn));
  const std::uint64_t limit = context_.get_checkpoint_wal_bytes();
  const std::uint64_t turn_wal_bytes =
      std::min(pace.start_wal_bytes, limit) +
      static_cast<std::uint64_t>(static_cast<double>(limit) * progress);
  while (context_.runtime.now() < turn_time &&
         context_.disk_budget.get_wal_bytes_since_checkpoint() < turn_wal_bytes &&
         waiter_count_ == 0 && !is_disk_short() && !context_.is_stopping) {
    context_.runtime.sleep_until(std::min(turn_time, context_.runtime.now() + kPollInterval));
  }
}

void Checkpointer::divide_log_budget() {
  const std::uint64_t configured_bytes = context_.options.log_budget_bytes;
  const std::uint64_t budget_bytes =
      configured_bytes != 0 ? configured_bytes : context_.disk_budget.get_total_bytes() / 4;
  std::vector<std::uint64_t> sizes;
  for (const std::shared_ptr<AccountCopy>& copy : copies_.list()) {
    yield_if_due();
    sizes.push_back(copy->get_statistics().log_bytes);
  }
  context_.max_account_log_bytes = compute_fair_share(std::move(sizes), budget_bytes);
}

}  // namespace tenantdb::txn
