#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/file_system.h"
#include "base/runtime.h"

namespace tenantdb::engine {

struct SharedResources;

// Lends disk space to running compactions, and recalls it when other writers need it. Thread-safe.
class CompactionBudget {
 public:
  // Negative if the compactions must stop and remove their output.
  virtual std::int64_t get_spare_compaction_bytes() const = 0;
  // Counts output that is being written or, if negative, that of a compaction which has ended.
  virtual void add_compaction_bytes(std::int64_t byte_count) = 0;

 protected:
  ~CompactionBudget() = default;
};

struct EnvironmentOptions {
  std::size_t block_cache_bytes = std::size_t{512} << 20;
  std::size_t row_cache_bytes = std::size_t{256} << 20;
  std::size_t range_cache_bytes = std::size_t{256} << 20;
  std::size_t sst_file_bytes = std::size_t{64} << 20;
  std::size_t max_concurrent_flushes = 4;
  std::size_t max_concurrent_compactions = 2;
};

struct EnvironmentStatistics {
  std::uint64_t memtable_bytes = 0;
  std::uint64_t retired_memtable_bytes = 0;
  std::uint64_t block_cache_bytes = 0;
  std::uint64_t row_cache_bytes = 0;
  std::uint64_t range_cache_bytes = 0;
  std::uint64_t flush_count = 0;
  std::uint64_t compaction_count = 0;
  std::uint64_t disk_read_count = 0;  // Reads that left the event loop.
};

// The caches, memory budget and background work that all engines of a server share. Thread-safe.
// It must outlive every Engine, Snapshot and Cursor.
class Environment {
 public:
  Environment(Runtime& runtime, FileSystem& file_system, const EnvironmentOptions& options = {});
  ~Environment();

  // Without one, compactions are unlimited. Requires: no engine is open.
  void set_compaction_budget(CompactionBudget& budget);
  // Runs `function` with `permit_count` more concurrent flushes. Suspends.
  void run_with_flush_permits(std::size_t permit_count, absl::FunctionRef<void()> function);
  EnvironmentStatistics get_statistics() const;
  // The memtables of the engines' current states.
  std::uint64_t get_unflushed_bytes() const;
  // The memtables that only snapshots keep alive.
  std::uint64_t get_retired_bytes() const;
  SharedResources& get_resources() { return *resources_; }

 private:
  std::unique_ptr<SharedResources> resources_;
};

}  // namespace tenantdb::engine
