#include "txn/store/memtable_budget.h"

#include <algorithm>
#include <vector>

#include "txn/store/fair_share.h"

namespace tenantdb::txn {

void flush_largest_memtables(StoreContext& context, const CopyTable& copies) {
  const StoreOptions& options = context.options;
  // The change logs' buffers hold about what the WAL has got since the last checkpoint, at most.
  if (context.engine_environment.get_unflushed_bytes() +
          context.disk_budget.get_wal_bytes_since_checkpoint() <=
      options.unflushed_memory_bytes) {
    if (context.account_flush_bytes != options.account_flush_bytes) {
      context.account_flush_bytes = options.account_flush_bytes;
    }
    return;
  }
  // Smaller tails count against StoreOptions::open_memory_bytes.
  const std::uint64_t min_bytes = 2 * context.get_max_tail_bytes();
  CopyTable::Copies large_copies;
  std::vector<std::uint64_t> sizes;
  for (const std::shared_ptr<AccountCopy>& copy : copies.list()) {
    yield_if_due();
    if (const std::uint64_t size = copy->get_unflushed_bytes(); size > min_bytes) {
      large_copies.push_back(copy);
      sizes.push_back(size);
    }
  }
  const std::uint64_t share =
      std::max(min_bytes, compute_fair_share(sizes, options.unflushed_memory_bytes));
  context.account_flush_bytes = std::min(share, options.account_flush_bytes);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index] > share) {
      large_copies[index]->start_flush();
    }
  }
}

void detach_largest_snapshots(StoreContext& context, const CopyTable& copies) {
  const std::uint64_t budget_bytes = context.options.idle_snapshot_memory_bytes;
  if (context.engine_environment.get_retired_bytes() <= budget_bytes) {
    return;
  }
  CopyTable::Copies holders;
  std::vector<std::uint64_t> sizes;
  for (const std::shared_ptr<AccountCopy>& copy : copies.list()) {
    yield_if_due();
    if (const std::uint64_t size = copy->limit_idle_snapshots(UINT64_MAX); size > 0) {
      holders.push_back(copy);
      sizes.push_back(size);
    }
  }
  const std::uint64_t share = compute_fair_share(sizes, budget_bytes);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index] > share) {
      holders[index]->limit_idle_snapshots(share);
      yield_if_due();
    }
  }
}

}  // namespace tenantdb::txn
