#include "txn/store/snapshot_expiry.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::txn {
namespace {

// Short statements that merely overlap a flush never fail.
constexpr Duration kMinSnapshotAge = 1s;

struct Holder {
  std::uint64_t byte_count;
  CopyKey key;
  std::shared_ptr<AccountStorage> storage;
};

}  // namespace

void expire_largest_snapshots(StoreContext& context, const CopyTable::Copies& open_copies) {
  const TimePoint flush_time = context.runtime.now() - kMinSnapshotAge;
  std::vector<Holder> holders;
  std::uint64_t total_bytes = 0;
  for (const std::shared_ptr<AccountCopy>& copy : open_copies) {
    yield_if_due();
    std::shared_ptr<AccountStorage> storage = copy->get_storage_if_open();
    if (const std::uint64_t byte_count =
            storage != nullptr ? storage->get_engine().get_old_snapshot_bytes(flush_time) : 0;
        byte_count > 0) {
      holders.push_back({byte_count, copy->get_key(), std::move(storage)});
      total_bytes += byte_count;
    }
  }
  std::ranges::stable_sort(holders, std::greater(), &Holder::byte_count);
  for (const Holder& holder : holders) {
    if (std::cmp_less_equal(total_bytes, context.disk_budget.get_usable_bytes())) {
      break;
    }
    TDB_PROBE("store.snapshots_expired");
    log_warning("ending old snapshots for lack of disk space: copy={} version_bytes={}",
                get_copy_name(holder.key), holder.byte_count);
    holder.storage->get_engine().expire_old_snapshots(flush_time);
    total_bytes -= holder.byte_count;
  }
}

}  // namespace tenantdb::txn
