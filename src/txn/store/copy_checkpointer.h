#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "txn/store/account_log.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/storage_manager.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Makes one copy independent of the WAL. Used by one task at a time.
class CopyCheckpointer {
 public:
  CopyCheckpointer(StoreContext& context, AccountLog& log, StorageManager& storage_manager)
      : context_(context), log_(log), storage_manager_(storage_manager) {}

  // Whether a checkpoint would flush the copy, or write or release a backlog file.
  bool has_work();
  // Returns an image that reflects all of the copy's earlier WAL entries, and whose chunks may go
  // to a shared file, or nullopt if the copy needs run().
  std::optional<AccountLog::Capture> capture_small_tail();
  // Returns the disk space for a flush if the small tail in `capture` is due for one by its age,
  // and the disk has room. Otherwise nullptr.
  std::unique_ptr<DiskReservation> reserve_for_expired_tail(const AccountLog::Capture& capture);
  // Call it once the chunks of `capture` that are in the shared file `path` are durable.
  void adopt_parts(const AccountLog::Capture& capture, const ScratchSpace::Path& path);
  // Returns an image that reflects all of the copy's earlier WAL entries. Applied commits are
  // flushed. The others, and those that cannot be flushed, are copied to backlog files. A full
  // disk is an error, unless `tolerates_full_disk` and the tail is small. Suspends.
  Result<CopyImage> run(bool tolerates_full_disk);
  // The first step of run(). It leaves a closed copy closed. Suspends.
  Result<void> flush_applied();
  // As flush_applied(), but a small tail takes one of `remaining_tail_count`, and needs room for
  // its files. Returns false otherwise. The next checkpoint repeats a flush that has failed.
  bool try_flush_applied(std::atomic<std::int64_t>& remaining_tail_count);

 private:
  bool is_backlog_image_current() const;
  bool is_tail_expired(const AccountLog::Capture& capture);
  Result<std::vector<Chunk>> copy_from_change_logs(Sequence after, Sequence through);
  void move_parts_to_backlog(const AccountLog::Capture& capture, std::span<Chunk> chunks);
  Result<void> append_backlog(std::span<const Chunk> chunks, std::vector<Chunk>& backlog);

  StoreContext& context_;
  AccountLog& log_;
  StorageManager& storage_manager_;
  // The last image if it has a backlog, so that a copy that stays in doubt writes it only once.
  std::optional<CopyImage> backlog_image_;
  Sequence backlog_applied_{};
  // When a capture first had applied commits after `tail_start_`.
  std::optional<Sequence> tail_start_;
  TimePoint tail_time_;
};

}  // namespace tenantdb::txn
