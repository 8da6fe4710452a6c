#pragma once

#include <cstdint>

#include "base/ids.h"

namespace tenantdb::cluster {

// The counters of which an Epoch consists, the most significant first. Records and change logs
// store them as the decimal digits of one number. A counter that overflows carries into the next,
// which only makes copies compare their logs without need.
struct EpochFields {
  static constexpr std::uint64_t kRebuildUnit = 1'000'000;
  static constexpr std::uint64_t kRecoveryUnit = 1'000 * kRebuildUnit;

  // Of `account recover`. Only it chooses an owner that may lack acknowledged commits.
  std::uint64_t recovery_count = 0;
  // Of `directory rebuild`, whose result must outrank any change that an absent server has made.
  std::uint64_t rebuild_count = 0;
  // Of changes and restarts of the members.
  std::uint64_t change_count = 0;

  bool operator==(const EpochFields&) const = default;
};

constexpr EpochFields split_epoch(Epoch epoch) {
  const std::uint64_t number = to_number(epoch);
  return {.recovery_count = number / EpochFields::kRecoveryUnit,
          .rebuild_count = number % EpochFields::kRecoveryUnit / EpochFields::kRebuildUnit,
          .change_count = number % EpochFields::kRebuildUnit};
}

constexpr Epoch advance_epoch(Epoch epoch, const EpochFields& increments) {
  return Epoch{to_number(epoch) + increments.recovery_count * EpochFields::kRecoveryUnit +
               increments.rebuild_count * EpochFields::kRebuildUnit + increments.change_count};
}

constexpr bool is_recovered_between(Epoch earlier, Epoch later) {
  return split_epoch(earlier).recovery_count < split_epoch(later).recovery_count;
}

constexpr bool is_rebuilt_between(Epoch earlier, Epoch later) {
  return split_epoch(earlier).rebuild_count != split_epoch(later).rebuild_count;
}

}  // namespace tenantdb::cluster
