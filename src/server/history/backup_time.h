#pragma once

#include <atomic>
#include <string>

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb::server {

// When the latest complete backup of this server's accounts began, kept in a file for the metrics.
// Thread-safe.
class BackupTime {
 public:
  // Blocks. A missing or unreadable file counts as no backup, which raises the alert.
  BackupTime(Runtime& runtime, FileSystem& file_system, std::string path);

  // The epoch if there has been no backup.
  WallTime get_time() const { return time_; }
  Result<void> set_time(WallTime time);

 private:
  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string path_;
  Mutex file_mutex_;
  std::atomic<WallTime> time_{};
};

}  // namespace tenantdb::server
