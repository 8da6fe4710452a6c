#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "base/task_group.h"
#include "wal/options.h"

namespace tenantdb::wal {

std::string get_segment_path(const WalOptions& options, std::uint64_t index);
// Whether the WAL creates a file of this name in its directory.
bool is_wal_file_name(std::string_view name);
// Ascending.
Result<std::vector<std::uint64_t>> list_segments(FileSystem& file_system,
                                                 const WalOptions& options);
// Uses direct I/O where the file system has it.
Result<std::unique_ptr<File>> open_segment_file(FileSystem& file_system, const std::string& path,
                                                OpenMode mode);

// Keeps segment files ready ahead of the writer. Their blocks have been written before and their
// names are durable, so a group's sync changes no file system metadata. Thread-safe.
class SegmentPool {
 public:
  // Keeps the run of segments from `first_index` on and removes all other files. Blocks.
  static Result<std::unique_ptr<SegmentPool>> open(Runtime& runtime, FileSystem& file_system,
                                                   WalOptions options, std::uint64_t first_index);
  SegmentPool(Runtime& runtime, FileSystem& file_system, WalOptions options,
              std::uint64_t first_index, std::uint64_t end_index);
  ~SegmentPool() { stop(); }

  // Opens the segment for writing. Waits until it exists, also while the disk is full. Blocks.
  Result<std::unique_ptr<File>> acquire_segment(std::uint64_t index, bool is_unused);
  // Whether the segment exists, or its space is allocated and the disk has room for a spare. If
  // not, the pool makes an attempt to prepare it. Suspends unless it exists.
  bool request_segment(std::uint64_t index);
  // Recycles or removes the segments below `index`, in the background.
  void release_before(std::uint64_t index);
  // Whether a full disk keeps the pool from preparing the next segment.
  bool lacks_space() const { return lacks_space_.load(std::memory_order_relaxed); }
  void stop();

 private:
  // Repeats `operation` for as long as the process has no free file descriptor.
  auto run_with_descriptor(auto operation);
  // Whether the spare segment should be one that the next checkpoint releases.
  bool should_wait_for_release() const TDB_REQUIRES(mutex_);
  void run_maintenance();
  // Allocates the temporary files of the segments through `index`. Blocks.
  Result<void> allocate_segments(std::uint64_t index);
  // Turns the file `path` into the segment `index`, in place of its temporary file.
  Result<void> recycle_segment(const std::string& path, std::uint64_t index);
  Result<void> create_segment(std::uint64_t index);
  // Replaces an unused segment that has been removed or truncated since it was prepared.
  Result<void> restore_segment(std::uint64_t index);
  Result<void> write_zeros(const std::string& path);

  Runtime& runtime_;
  FileSystem& file_system_;
  const WalOptions options_;
  std::atomic<bool> lacks_space_ = false;

  Mutex allocation_mutex_;
  // The segments in [end_index_, allocated_end_index_) have a temporary file of their full size.
  std::uint64_t allocated_end_index_ TDB_GUARDED_BY(allocation_mutex_);

  Mutex mutex_;
  ConditionVariable changed_;
  // The segments in [first_index_, end_index_) exist.
  std::uint64_t first_index_ TDB_GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> end_index_;  // Written under `mutex_`.
  std::uint64_t requested_end_index_ TDB_GUARDED_BY(mutex_) = 0;
  std::uint64_t released_index_ TDB_GUARDED_BY(mutex_);
  std::uint64_t active_index_ TDB_GUARDED_BY(mutex_);
  bool is_stopped_ TDB_GUARDED_BY(mutex_) = false;

  TaskGroup tasks_;
};

}  // namespace tenantdb::wal
