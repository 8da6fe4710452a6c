#include "cluster/lineage.h"

#include <limits>

#include "cluster/epoch.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kMaxRecoveries = 4;

bool is_beyond(const LogEnd& end, const LogEnd& limit) {
  return end.epoch > limit.epoch || end.sequence > limit.sequence;
}

}  // namespace

// Between two recoveries, a log with no earlier epoch and no lower sequence than another has all
// acknowledged commits of that one.
Lineage classify_lineage(const AccountRecord& record, const LogEnd& end) {
  Epoch epoch = record.epoch;
  if (!is_recovered_between(end.epoch, epoch)) {
    return Lineage::kCurrent;
  }
  Lineage lineage = Lineage::kInherited;
  for (auto recovery = record.recoveries.rbegin(); recovery != record.recoveries.rend();
       ++recovery) {
    if (recovery->number != split_epoch(epoch).recovery_count) {
      continue;
    }
    epoch = recovery->kept_end.epoch;
    if (is_beyond(end, recovery->kept_end)) {
      return Lineage::kAbandoned;
    }
    if (recovery->actual_end && is_beyond(end, *recovery->actual_end)) {
      lineage = Lineage::kUnverified;
    }
    if (!is_recovered_between(end.epoch, epoch)) {
      // A rebuild can undo a recovery, whose number is then used again.
      return is_rebuilt_between(end.epoch, epoch) ? Lineage::kUnknown : lineage;
    }
  }
  return Lineage::kUnknown;
}

LogEnd make_lossless_end(const AccountRecord& record) {
  return {record.epoch, Sequence{std::numeric_limits<std::uint64_t>::max()}};
}

void add_recovery(AccountRecord& record, const LogEnd& kept_end,
                  const std::optional<LogEnd>& actual_end) {
  if (record.recoveries.size() >= kMaxRecoveries) {
    record.recoveries.erase(record.recoveries.begin());
  }
  record.recoveries.push_back({split_epoch(record.epoch).recovery_count, kept_end, actual_end});
}

}  // namespace tenantdb::cluster
