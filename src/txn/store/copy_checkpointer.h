#pragma once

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

  // Whether run() would write to disk or release a backlog file.
  bool has_work() const;
  // Returns an image that reflects all of the copy's earlier WAL entries. Applied commits are
  // flushed. The others, and those that cannot be flushed, are copied to backlog files. Suspends.
  Result<CopyImage> run();

 private:
  bool is_backlog_image_current() const;
  Result<void> flush_applied();
  Result<std::vector<Chunk>> copy_from_change_logs(Sequence after, Sequence through);
  Result<void> append_backlog(std::span<const Chunk> chunks, std::vector<Chunk>& backlog);

  StoreContext& context_;
  AccountLog& log_;
  StorageManager& storage_manager_;
  // The last image if it has a backlog, so that a copy that stays in doubt writes it only once.
  std::optional<CopyImage> backlog_image_;
  Sequence backlog_applied_{};
};

}  // namespace tenantdb::txn
