#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "txn/store/copy_table.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Tracks the open copies, and closes the least recently used ones when they exceed the budget for
// memory or for descriptors. Its work does not grow with the closed copies. Thread-safe.
class CopyEvictor {
 public:
  CopyEvictor(StoreContext& context, const CopyTable& copies)
      : context_(context), copies_(copies) {}

  void record_open(CopyKey key);
  void request_scan() { scan_requested_.set(); }
  // Returns once the store is stopping and request_scan() has been called. Suspends.
  void run();
  // Those that were open at the last scan, ascending by key.
  CopyTable::Copies list_copies() const;
  std::uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  struct Entry {
    std::shared_ptr<AccountCopy> copy;
    TimePoint use_time;          // Of the first scan after its last use.
    bool has_been_used = false;  // Since it opened. See StorageManager::open_temporarily().
    bool has_released_reservations = false;
    OpenCost cost;
  };

  void scan_copies();
  void add_opened_copies();
  // Returns whether the copy is still open.
  bool update_entry(Entry& entry, TimePoint now);
  // Returns how many more copies can probably open within the budgets.
  std::size_t enforce_budgets();

  StoreContext& context_;
  const CopyTable& copies_;
  Event scan_requested_;
  std::map<CopyKey, Entry> entries_;  // Used by run() only.
  bool is_over_budget_ = false;       // Likewise.
  bool has_new_unused_copy_ = false;  // Likewise.
  std::atomic<std::uint64_t> eviction_count_ = 0;

  mutable SpinLock lock_;
  std::vector<CopyKey> opened_keys_ TDB_GUARDED_BY(lock_);
  std::shared_ptr<const CopyTable::Copies> open_copies_ TDB_GUARDED_BY(lock_);
  // This many `opened_keys_` start a scan.
  std::size_t scan_key_count_ TDB_GUARDED_BY(lock_) = 1;
};

}  // namespace tenantdb::txn
