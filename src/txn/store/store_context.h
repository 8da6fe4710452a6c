#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/task_group.h"
#include "engine/environment.h"
#include "txn/store.h"
#include "txn/store/disk_budget.h"
#include "txn/store/scratch_space.h"
#include "wal/wal.h"

namespace tenantdb::txn {

// What a store shares with its account copies.
struct StoreContext {
  Runtime& runtime;
  FileSystem& file_system;
  const StoreOptions& options;
  wal::Wal& wal;
  engine::Environment& engine_environment;
  ScratchSpace& scratch;
  DiskBudget& disk_budget;
  TaskGroup& tasks;
  std::function<void(CopyKey)> on_quarantine;
  // What each account may retain so that all of them stay within the change log budget.
  std::atomic<std::uint64_t> max_account_log_bytes = std::numeric_limits<std::uint64_t>::max();

  // The WAL size at which a checkpoint starts.
  std::uint64_t get_checkpoint_wal_bytes() const {
    return std::min(options.checkpoint_wal_bytes, disk_budget.get_total_bytes() / 32);
  }
};

inline std::string get_copies_directory(const StoreOptions& options) {
  return options.directory + "/accounts";
}

inline std::string get_copy_name(CopyKey key) {
  return fmt::format("{:016x}-{:016x}", to_number(key.account), to_number(key.copy));
}

}  // namespace tenantdb::txn
