#include "txn/history_backfill.h"

#include "base/direct_writer.h"
#include "changelog/block_writer.h"
#include "txn/store/history.h"

namespace tenantdb::txn {
namespace {

using changelog::HistoryFile;
using PieceReader = absl::FunctionRef<Result<std::string>()>;

class LocalBackfill final : public HistoryBackfill {
 public:
  LocalBackfill(History history, std::shared_ptr<AccountStorage> storage)
      : history_(std::move(history)),
        context_(history_.context),
        storage_(std::move(storage)),
        log_directory_(
            fmt::format("{}/{}", history_.storage_manager.get_directory(), kLogDirectory)) {}

  changelog::MissingFiles& get_missing_files() override {
    return storage_->get_logs().get_missing_files();
  }

  // The file gets its name only when it is whole and synced, so a restart knows what has arrived.
  Result<void> store_file(const HistoryFile& file, PieceReader read_piece,
                          bool tolerates_damage) override {
    const ScratchSpace::Path path = context_.scratch.allocate_path();
    Result<void> contents_result;
    TDB_TRY(context_.runtime.run_blocking([&]() -> Result<void> {
      TDB_ASSIGN(
          const auto output,
          context_.file_system.open_file(
              *path, {.mode = OpenMode::kTruncate, .direct = true, .priority = IoPriority::kBulk}));
      contents_result = write_contents(file, read_piece, *output);
      if (!tolerates_damage || !contents_result.has_error(ErrorCode::kCorruption)) {
        TDB_TRY(contents_result);
      } else {
        TDB_TRY(output->truncate(file.range.size));
      }
      TDB_TRY(output->sync());
      return context_.file_system.rename_path(*path, log_directory_ + "/" + file.name);
    }));
    std::ignore = history_.storage_manager.report_log_damage(contents_result);
    get_missing_files().remove_file(file.name);
    return {};
  }

  void expire_file(const HistoryFile& file) override {
    storage_->get_logs().expire_file(file);
    has_expired_files_ = true;
  }

  Result<bool> try_complete() override {
    TDB_TRY(context_.runtime.run_blocking(
        [&] { return changelog::sync_log_directory(context_.file_system, log_directory_); }));
    if (has_expired_files_.exchange(false)) {
      TDB_TRY(history_.storage_manager.flush());
    }
    if (get_missing_files().get_byte_count() > 0) {
      return false;
    }
    // No durable manifest may list a file that retention removed before it arrived.
    TDB_TRY(storage_->flush_retention());
    TDB_TRY(context_.runtime.run_blocking([&] {
      return remove_history_sources(context_.file_system, history_.storage_manager.get_directory());
    }));
    return true;
  }

 private:
  // Writes damaged contents too, before it reports them. Blocks.
  Result<void> write_contents(const HistoryFile& file, PieceReader read_piece, File& output) {
    DirectWriter writer(output);
    changelog::HistoryFileChecker checker(file);
    Result<void> checked;
    for (std::uint64_t size = 0; size < file.range.size;) {
      TDB_TRY(history_.log.check_health());
      TDB_ASSIGN(const std::string piece, read_piece());
      checked = checked.ok() ? checker.check_bytes(piece) : checked;
      TDB_TRY(writer.append(piece));
      size += piece.size();
      get_missing_files().record_progress();
    }
    TDB_TRY(writer.flush());
    TDB_TRY(checked);
    return checker.check_end();
  }

  const History history_;
  StoreContext& context_;
  const std::shared_ptr<AccountStorage> storage_;
  const std::string log_directory_;
  std::atomic<bool> has_expired_files_ = false;
};

}  // namespace

Result<std::unique_ptr<HistoryBackfill>> open_backfill(const History& history) {
  TDB_ASSIGN(auto storage, history.storage_manager.open());
  return std::make_unique<LocalBackfill>(history, std::move(storage));
}

}  // namespace tenantdb::txn
