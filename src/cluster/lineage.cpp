#include "cluster/lineage.h"

#include <limits>

#include "cluster/epoch.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kMaxRecoveries = 4;

}  // namespace

// Between two recoveries, a log with no earlier epoch and no lower sequence than another has all
// acknowledged commits of that one.
Lineage classify_lineage(const AccountRecord& record, const LogEnd& end) {
  Epoch epoch = record.epoch;
  if (!is_recovered_between(end.epoch, epoch)) {
    return Lineage::kCurrent;
  }
  for (auto recovery = record.recoveries.rbegin(); recovery != record.recoveries.rend();
       ++recovery) {
    if (recovery->number != split_epoch(epoch).recovery_count) {
      continue;
    }
    epoch = recovery->kept_end.epoch;
    if (end.epoch > epoch || end.sequence > recovery->kept_end.sequence) {
      return Lineage::kAbandoned;
    }
    if (!is_recovered_between(end.epoch, epoch)) {
      // A rebuild can undo a recovery, whose number is then used again.
      return is_rebuilt_between(end.epoch, epoch) ? Lineage::kUnknown : Lineage::kInherited;
    }
  }
  return Lineage::kUnknown;
}

LogEnd make_lossless_end(const AccountRecord& record) {
  return {record.epoch, Sequence{std::numeric_limits<std::uint64_t>::max()}};
}

void add_recovery(AccountRecord& record, const LogEnd& kept_end) {
  if (record.recoveries.size() >= kMaxRecoveries) {
    record.recoveries.erase(record.recoveries.begin());
  }
  record.recoveries.push_back({split_epoch(record.epoch).recovery_count, kept_end});
}

}  // namespace tenantdb::cluster
