#include "engine/environment.h"

#include <rocksdb/cache.h>

#include <mutex>

#include "engine/rocksdb/block_allocator.h"
#include "engine/shared_resources.h"

namespace tenantdb::engine {

bool CompactionLimiter::acquire(const std::atomic<bool>& cancelled) {
  const std::lock_guard guard(lock_);
  while (permit_count_ == 0 && !cancelled) {
    waiters_.wait(lock_, kNoDeadline);
  }
  if (cancelled) {
    waiters_.wake_one();  // This waiter may have consumed the wake-up of a release().
    return false;
  }
  --permit_count_;
  return true;
}

void CompactionLimiter::release() {
  const std::lock_guard guard(lock_);
  ++permit_count_;
  waiters_.wake_one();
}

void CompactionLimiter::wake_waiters() {
  const std::lock_guard guard(lock_);
  waiters_.wake_all();
}

SharedResources::SharedResources(Runtime& runtime, FileSystem& file_system,
                                 const EnvironmentOptions& options)
    : block_cache(rocksdb::NewLRUCache(options.block_cache_bytes, /*num_shard_bits=*/-1,
                                       /*strict_capacity_limit=*/false, /*high_pri_pool_ratio=*/0.5,
                                       make_block_allocator())),
      // With no account open, the blocks would only duplicate the page cache.
      row_cache(runtime, options.row_cache_bytes, [this] { block_cache->EraseUnRefEntries(); }),
      range_cache(runtime, options.range_cache_bytes),
      runtime(runtime),
      file_system(file_system),
      options(options),
      hash_seed(runtime.generate_random()),
      flush_permits(options.max_concurrent_flushes),
      compaction_limiter(options.max_concurrent_compactions),
      release_tasks(runtime) {}

Environment::Environment(Runtime& runtime, FileSystem& file_system,
                         const EnvironmentOptions& options)
    : resources_(std::make_unique<SharedResources>(runtime, file_system, options)) {}

Environment::~Environment() = default;

void Environment::set_compaction_budget(CompactionBudget& budget) {
  resources_->compaction_budget = &budget;
}

void Environment::run_with_flush_permits(std::size_t permit_count,
                                         absl::FunctionRef<void()> function) {
  for (std::size_t index = 0; index < permit_count; ++index) {
    resources_->flush_permits.release();
  }
  function();
  for (std::size_t index = 0; index < permit_count; ++index) {
    resources_->flush_permits.acquire();
  }
}

std::uint64_t Environment::get_unflushed_bytes() const {
  return resources_->unflushed_bytes;
}

std::uint64_t Environment::get_retired_bytes() const {
  return resources_->retired_bytes;
}

EnvironmentStatistics Environment::get_statistics() const {
  return {.memtable_bytes = resources_->unflushed_bytes,
          .retired_memtable_bytes = resources_->retired_bytes,
          .block_cache_bytes = resources_->block_cache->GetUsage(),
          .row_cache_bytes = resources_->row_cache.get_used_bytes(),
          .range_cache_bytes = resources_->range_cache.get_used_bytes(),
          .flush_count = resources_->flush_count,
          .compaction_count = resources_->compaction_count,
          .disk_read_count = resources_->disk_read_count};
}

}  // namespace tenantdb::engine
