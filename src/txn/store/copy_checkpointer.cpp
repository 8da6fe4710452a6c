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

bool CopyCheckpointer::has_work() const {
  if (backlog_image_.has_value()) {
    return !is_backlog_image_current();
  }
  return storage_manager_.get_summary().flushed != log_.get_end().head ||
         storage_manager_.is_retention_due();
}

Result<CopyImage> CopyCheckpointer::run() {
  if (is_backlog_image_current()) {
    return *backlog_image_;
  }
  Sequence applied{};
  CopyImage image = log_.capture_image(applied);
  if (!image.is_awaiting_snapshot) {
    std::ignore = log_.wait_for_progress(&Progress::applied, image.end.head.sequence,
                                         context_.runtime.now() + kApplyTimeout);
  }
  if (const Result<void> flushed = flush_applied(); !flushed.ok()) {
    if (flushed.has_error(ErrorCode::kNoSpace)) {
      return flushed.error();
    }
    log_warning("cannot flush an account: {}", flushed.error().message);
  }
  image.storage = storage_manager_.get_summary();
  image.age_marks = storage_manager_.get_retention().get_age_marks();

  const Sequence flushed = image.storage.flushed.sequence;
  std::vector<Chunk> unapplied = std::move(image.chunks);
  TDB_ASSIGN(image.chunks, copy_from_change_logs(flushed, applied));
  std::erase_if(unapplied, [flushed](const Chunk& chunk) {
    return chunk.end <= RecordIndex::get_first_after(flushed);
  });
  const auto first_in_memory =
      std::ranges::find_if(unapplied, [](const Chunk& chunk) { return chunk.bytes != nullptr; });
  image.chunks.insert(image.chunks.end(), unapplied.begin(), first_in_memory);
  TDB_TRY(append_backlog({first_in_memory, unapplied.end()}, image.chunks));

  backlog_image_ = image.chunks.empty() ? std::nullopt : std::optional(image);
  backlog_applied_ = applied;
  return image;
}

Result<void> CopyCheckpointer::flush_applied() {
  if (storage_manager_.is_retention_due()) {
    TDB_ASSIGN(const auto storage, storage_manager_.open());
    return storage_manager_.flush();
  }
  const std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open();
  return storage == nullptr || storage->is_flushed() ? Result<void>() : storage_manager_.flush();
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
