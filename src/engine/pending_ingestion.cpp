#include "engine/pending_ingestion.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::engine {

const OwnedKeyRange* PendingIngestion::find_range_ending_after(std::string_view key) const {
  const auto range = std::ranges::upper_bound(ranges_, key, {}, &OwnedKeyRange::upper);
  return range == ranges_.end() ? nullptr : &*range;
}

bool PendingIngestion::contains_key(std::string_view key) const {
  const OwnedKeyRange* next = find_range_ending_after(key);
  return next != nullptr && next->lower <= key;
}

bool PendingIngestion::overlaps_range(KeyRange range) const {
  const OwnedKeyRange* next = find_range_ending_after(range.lower);
  return next != nullptr && range.is_below_upper(next->lower);
}

Result<std::shared_ptr<const Generation>> PendingIngestion::wait_for_generation() {
  if (!has_outcome_.is_set()) {
    TDB_PROBE("engine.read_waited_for_ingestion");
    has_outcome_.wait();
  }
  const std::lock_guard guard(lock_);
  return outcome_;
}

void PendingIngestion::set_outcome(Result<std::shared_ptr<const Generation>> outcome) {
  {
    const std::lock_guard guard(lock_);
    outcome_ = std::move(outcome);
  }
  has_outcome_.set();
}

}  // namespace tenantdb::engine
