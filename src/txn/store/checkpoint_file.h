#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "txn/account.h"
#include "txn/store.h"
#include "txn/store/account_state.h"
#include "txn/store/history_age.h"
#include "txn/store/record_queue.h"
#include "txn/store/scratch_space.h"

namespace tenantdb::txn {

// What is known about a copy's files without opening them.
struct StorageSummary {
  Head flushed;  // The engine and the change logs are durable through this commit.
  std::uint64_t data_bytes = 0;
  std::uint64_t engine_bytes = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t largest_log_bytes = 0;  // Of one database.
  WallTime oldest_log_time = WallTime::max();
  std::uint64_t schedule_key_count = 0;  // In kScheduleSpace. It may be too high.

  bool operator==(const StorageSummary&) const = default;
};

// One copy as of one of its WAL entries: enough to rebuild it with its files and its later entries.
struct CopyImage {
  CopyKey key;
  std::uint64_t entry_number = 0;
  std::string metadata;
  bool is_awaiting_snapshot = false;
  LogEnd end;
  Sequence decided{};  // Commits through this one are final if they are durable.
  StorageSummary storage;
  std::vector<HistoryAge::Mark> age_marks;
  std::vector<Chunk> chunks;  // The records from `storage.flushed` to `end`.
};

// The root of a store's durable state. The file is replaced atomically.
struct Checkpoint {
  std::uint64_t store_id = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t wal_checksum_seed = 0;
  std::uint64_t wal_segment_bytes = 0;
  Lsn lsn{};                      // `copies` reflects every entry before it.
  std::vector<CopyImage> copies;  // Their chunks are on disk.
};

// Both block. Without a file the result is nullopt. `scratch` takes over the chunks' files.
Result<std::optional<Checkpoint>> read_checkpoint(FileSystem& file_system,
                                                  const StoreOptions& options,
                                                  ScratchSpace& scratch);
Result<void> write_checkpoint(FileSystem& file_system, const std::string& directory,
                              const Checkpoint& checkpoint);

}  // namespace tenantdb::txn
