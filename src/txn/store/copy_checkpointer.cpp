#include "txn/store/copy_checkpointer.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "changelog/log_readers.h"

namespace tenantdb::txn {
namespace {

// Commits in flight are normally applied within this time, which saves a backlog file.
constexpr Duration kApplyTimeout = 100ms;
constexpr std::size_t kBacklogFileBytes = std::size_t{4} << 20;

}  // namespace

bool CopyCheckpointer::is_backlog_image_current() const {
  return backlog_image_.has_value() && backlog_image_->entry_number == log_.get_entry_number() &&
         backlog_applied_ == log_.get_applied_head().sequence &&
         (backlog_image_->storage.flushed.sequence >= backlog_applied_ ||
          !log_.check_health().ok());
}

bool CopyCheckpointer::has_work() {
  if (backlog_image_.has_value()) {
    return !is_backlog_image_current();
  }
  const std::optional<AccountLog::Capture> capture = capture_small_tail();
  return !capture || reserve_for_expired_tail(*capture) != nullptr;
}

std::optional<AccountLog::Capture> CopyCheckpointer::capture_small_tail() {
  std::optional<AccountLog::Capture> capture = storage_manager_.capture_deferrable_tail();
  if (!capture || storage_manager_.is_retention_due()) {
    return std::nullopt;
  }
  capture->image.age_marks = storage_manager_.get_retention().get_age_marks();
  return capture;
}

// Retention sees a closed copy's commits only once they are flushed.
bool CopyCheckpointer::is_tail_expired(const AccountLog::Capture& capture) {
  if (capture.applied <= capture.start) {
    return false;
  }
  const TimePoint now = context_.runtime.now();
  if (std::exchange(tail_start_, capture.start) != capture.start) {
    tail_time_ = now;
  }
  return now - tail_time_ >=
             std::min(context_.options.idle_timeout, context_.get_max_segment_age()) &&
         log_.check_health().ok();
}

std::unique_ptr<DiskReservation> CopyCheckpointer::reserve_for_expired_tail(
    const AccountLog::Capture& capture) {
  return is_tail_expired(capture)
             ? context_.disk_budget.reserve_for_optional_flush(capture.image.chunks)
             : nullptr;
}

void CopyCheckpointer::adopt_parts(const AccountLog::Capture& capture,
                                   const ScratchSpace::Path& path) {
  backlog_image_.reset();
  for (const Chunk& chunk : capture.image.chunks) {
    if (chunk.path == path) {
      log_.replace_chunks(capture, chunk);
    }
  }
}

Result<CopyImage> CopyCheckpointer::run(bool tolerates_full_disk) {
  if (is_backlog_image_current()) {
    return *backlog_image_;
  }
  AccountLog::Capture capture = log_.capture_image(storage_manager_.get_summary().flushed.sequence);
  CopyImage& image = capture.image;
  if (!image.is_awaiting_snapshot) {
    std::ignore = log_.wait_for_progress(&Progress::applied, image.end.head.sequence,
                                         context_.runtime.now() + kApplyTimeout);
  }
  const Result<void> flush_result = flush_applied();
  image.storage = storage_manager_.get_summary();
  image.age_marks = storage_manager_.get_retention().get_age_marks();
  const Sequence flushed = image.storage.flushed.sequence;
  if (flush_result.has_error(ErrorCode::kNoSpace) &&
      (!tolerates_full_disk || flushed < capture.start)) {
    return flush_result.error();
  }
  if (!flush_result.ok()) {
    log_warning("cannot flush an account: {}", flush_result.error().message);
  }
  log_.mark_flushed(flushed);

  std::vector<Chunk> queued = std::move(image.chunks);
  TDB_ASSIGN(image.chunks, copy_from_change_logs(flushed, capture.start));
  std::erase_if(queued, [flushed](const Chunk& chunk) {
    return chunk.end <= RecordIndex::get_first_after(flushed);
  });
  if (image.is_awaiting_snapshot || !log_.check_health().ok()) {
    move_parts_to_backlog(capture, queued);
  }
  const auto is_on_disk = [](const Chunk& chunk) { return chunk.bytes == nullptr; };
  // Records that are about to be applied stay in memory. A witness's would be written again and
  // again.
  const bool releases_memory = log_.get_applied_head().sequence == capture.applied &&
                               flushed >= capture.applied &&
                               count_chunk_bytes(queued) > context_.get_max_tail_bytes();
  for (auto chunk = queued.begin(); chunk != queued.end();) {
    const auto first_on_disk = std::find_if(chunk, queued.end(), is_on_disk);
    const std::size_t first_written = image.chunks.size();
    TDB_TRY(append_backlog({chunk, first_on_disk}, image.chunks));
    if (releases_memory) {
      for (const Chunk& written : std::span(image.chunks).subspan(first_written)) {
        log_.replace_chunks(capture, written);
      }
    }
    chunk = std::find_if_not(first_on_disk, queued.end(), is_on_disk);
    image.chunks.insert(image.chunks.end(), first_on_disk, chunk);
  }

  backlog_image_ = image.chunks.empty() ? std::nullopt : std::optional(image);
  backlog_applied_ = capture.applied;
  return std::move(image);
}

Result<void> CopyCheckpointer::flush_applied() {
  const bool was_open = storage_manager_.get_if_open() != nullptr;
  if (storage_manager_.get_summary().flushed.sequence >= log_.get_applied_head().sequence &&
      !storage_manager_.is_retention_due()) {
    return {};
  }
  if (was_open) {
    return storage_manager_.flush();
  }
  if (!log_.check_health().ok()) {
    return {};
  }
  Result<void> result = storage_manager_.open_and_flush();
  storage_manager_.try_close();
  return result;
}

bool CopyCheckpointer::try_flush_applied(std::atomic<std::int64_t>& remaining_tail_count) {
  std::unique_ptr<DiskReservation> reservation;
  if (const auto tail = capture_small_tail(); tail && tail->applied > tail->start) {
    reservation = context_.disk_budget.reserve_for_optional_flush(tail->image.chunks);
    if (reservation == nullptr || --remaining_tail_count < 0) {
      return false;
    }
  }
  std::ignore = flush_applied();
  return true;
}

Result<std::vector<Chunk>> CopyCheckpointer::copy_from_change_logs(Sequence after,
                                                                   Sequence through) {
  std::vector<Chunk> backlog;
  if (after >= through) {
    return backlog;
  }
  TDB_PROBE("checkpoint.unflushed_commits_copied");
  const std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open();
  if (storage == nullptr) {
    return make_error(ErrorCode::kCancelled, "the account has closed: directory={}",
                      storage_manager_.get_directory());
  }
  std::string records;
  TDB_TRY(changelog::visit_merged(
      storage->share_logs(), after, through, [&](const changelog::Record& record) -> Result<void> {
        std::shared_ptr<const std::string> buffer;
        TDB_ASSIGN(const auto complete,
                   changelog::attach_payload(storage->get_logs(), record, buffer));
        records.append(complete.bytes);
        if (records.size() < kBacklogFileBytes &&
            record.header.get_next_index().sequence <= through) {
          return {};
        }
        const Chunk chunk =
            Chunk::from_records(std::exchange(records, {}), record.header.get_next_index());
        return append_backlog({&chunk, 1}, backlog);
      }));
  return backlog;
}

// A part would keep its whole shared file, with the data of deleted copies. One that cannot be
// copied stays there.
void CopyCheckpointer::move_parts_to_backlog(const AccountLog::Capture& capture,
                                             std::span<Chunk> chunks) {
  for (Chunk& chunk : chunks) {
    if (!chunk.is_shared()) {
      continue;
    }
    const Result<Chunk> copied = context_.runtime.run_blocking(
        [&] { return copy_to_backlog_file(context_.file_system, context_.scratch, chunk); });
    if (copied.ok()) {
      chunk = *copied;
      log_.replace_chunks(capture, chunk);
    }
  }
}

Result<void> CopyCheckpointer::append_backlog(std::span<const Chunk> chunks,
                                              std::vector<Chunk>& backlog) {
  if (chunks.empty()) {
    return {};
  }
  TDB_ASSIGN(const std::vector<Chunk> written, context_.runtime.run_blocking([&] {
    return write_backlog_file(context_.file_system, context_.scratch, chunks);
  }));
  backlog.insert(backlog.end(), written.begin(), written.end());
  return {};
}

}  // namespace tenantdb::txn
