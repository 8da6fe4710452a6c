#include "engine/pending_ingestion.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::engine {

bool PendingIngestion::contains_key(std::string_view key) const {
  const auto next = std::ranges::upper_bound(ranges_, key, {}, &OwnedKeyRange::upper);
  return next != ranges_.end() && next->lower <= key;
}

std::optional<std::string_view> PendingIngestion::find_last_key(KeyRange range) const {
  const auto end = std::ranges::partition_point(
      ranges_, [&](const OwnedKeyRange& written) { return range.is_below_upper(written.lower); });
  if (end == ranges_.begin() || std::prev(end)->upper <= range.lower) {
    return std::nullopt;
  }
  const std::string_view upper = std::prev(end)->upper;
  return upper.substr(0, upper.size() - 1);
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
