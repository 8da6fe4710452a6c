#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/sync.h"
#include "base/task_group.h"
#include "engine/environment.h"
#include "engine/range_cache.h"
#include "engine/row_cache.h"

namespace rocksdb {
class Cache;
}

namespace tenantdb::engine {

// Limits how many compactions run at once. Unlike a Semaphore's, its waits can be cancelled.
class CompactionLimiter {
 public:
  explicit CompactionLimiter(std::size_t permit_count) : permit_count_(permit_count) {}

  // Returns false, without a permit, if `cancelled` is true; set it before wake_waiters().
  bool acquire(const std::atomic<bool>& cancelled);
  void release();
  void wake_waiters();

 private:
  SpinLock lock_;
  std::size_t permit_count_;
  WaitQueue waiters_;
};

// The contents of an Environment.
struct SharedResources {
  SharedResources(Runtime& runtime, FileSystem& file_system, const EnvironmentOptions& options);

  const std::shared_ptr<rocksdb::Cache> block_cache;
  RowCache row_cache;
  RangeCache range_cache;
  Runtime& runtime;
  FileSystem& file_system;
  const EnvironmentOptions options;
  const std::uint64_t hash_seed;
  CompactionBudget* compaction_budget = nullptr;
  // Of instances whose get_backlog_file_count() is not 0. Every commit reads it.
  std::atomic<int> backlogged_instance_count = 0;

  alignas(64) Semaphore flush_permits;
  CompactionLimiter compaction_limiter;
  std::atomic<std::size_t> unflushed_bytes = 0;
  std::atomic<std::size_t> retired_bytes = 0;
  std::atomic<std::uint64_t> flush_count = 0;
  std::atomic<std::uint64_t> compaction_count = 0;
  std::atomic<std::uint64_t> disk_read_count = 0;
  TaskGroup release_tasks;  // Last, since they use the other members.
};

}  // namespace tenantdb::engine
