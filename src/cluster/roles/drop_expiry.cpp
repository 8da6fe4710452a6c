#include "cluster/roles/drop_expiry.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// A restart or a new owner prolongs a grace period by at most this much, besides the downtime.
constexpr Duration kWriteInterval = 1h;

}  // namespace

Duration DropExpiry::get_check_interval(const ClusterOptions& options) {
  return std::clamp<Duration>(options.drop_grace_period / 4, 100ms, 60s);
}

void DropExpiry::advance_grace_periods(
    const std::vector<std::shared_ptr<AccountController>>& controllers) {
  const auto previous_countdowns = std::exchange(countdowns_, {});
  for (const auto& controller : controllers) {
    yield_if_due();
    const CopyStatus status = controller->get_state().status;
    const AccountRecord& record = status.record;
    if (!record.drop || status.role != CopyRole::kOwner) {
      continue;
    }
    const auto previous = previous_countdowns.find(record.id);
    const bool is_running =
        previous != previous_countdowns.end() && previous->second.drop == record.drop;
    const Countdown& countdown = countdowns_[record.id] =
        is_running ? previous->second : Countdown{*record.drop, runtime_.now()};
    const auto elapsed_time =
        std::chrono::floor<std::chrono::milliseconds>(runtime_.now() - countdown.start_time);
    // The next call repeats a command that fails.
    if (elapsed_time >= record.drop->remaining_time) {
      if (controller->run_command({.kind = Command::Kind::kPurge, .expected_drop = record.drop})) {
        TDB_PROBE("cluster.drop_expired");
        log_info("purged a dropped account after its grace period: account={}", record.name);
      }
    } else if (elapsed_time >= kWriteInterval) {
      DropState drop = *record.drop;
      drop.remaining_time -= elapsed_time;
      std::ignore = controller->run_command({.kind = Command::Kind::kRename,
                                             .expected_drop = record.drop,
                                             .name = record.name,
                                             .drop = drop});
    }
  }
}

}  // namespace tenantdb::cluster
