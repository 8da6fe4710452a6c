#pragma once

#include <map>

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "server/admin/protocol.h"

namespace tenantdb::server {

// JSON objects in a directory, one on each line of a file for each day and shard. A crash of the
// machine may lose the latest ones. Thread-safe; every call suspends.
class DailyLog {
 public:
  struct Options {
    std::string directory;
    std::chrono::days retention{};
    std::uint64_t max_file_bytes = 0;
    // Entries are spread by their member "account", so that one account's are read quickly.
    std::size_t shard_count = 1;
  };

  DailyLog(Runtime& runtime, FileSystem& file_system, Options options)
      : runtime_(runtime), file_system_(file_system), options_(std::move(options)) {}

  // Each entry has "time_us". It also removes the files beyond the retention. Fails with kNoSpace
  // if it has dropped entries because their file is full.
  Result<void> append_entries(const std::vector<json::object>& entries);
  // The newest `limit` entries from `since` on, the oldest first. `account` selects those that name
  // it, and is required if there are several shards.
  Result<json::array> read_entries(const std::optional<std::string>& account, WallTime since,
                                   std::size_t limit);

 private:
  std::size_t get_shard(const std::optional<std::string>& account) const;
  Result<void> append_text(const std::string& path, std::string_view text);
  // The days of the files, by their names, in ascending order.
  Result<std::map<std::string, std::chrono::days>> list_files();

  Runtime& runtime_;
  FileSystem& file_system_;
  const Options options_;
  Mutex mutex_;  // Held during an append.
  std::chrono::days last_day_ TDB_GUARDED_BY(mutex_){};
};

}  // namespace tenantdb::server
