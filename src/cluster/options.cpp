#include "cluster/options.h"

#include <array>
#include <string_view>

namespace tenantdb::cluster {

// With the defaults, a cutover meets P3 even if the source's sync is slow, the hand-over is lost,
// and the read and the write that take the account back are slow too.
static_assert([](const ClusterOptions options) {
  return options.fence_drain_timeout + options.handover_timeout + options.get_decision_timeout();
}({}) < 2s);

Result<void> check_timers(const ClusterOptions& options) {
  struct Timer {
    std::string_view name;
    Duration duration;
  };
  struct Relation {
    Timer shorter;
    Timer longer;
    std::string_view consequence;
  };
  const Timer standby_timeout{"replication.standby_timeout", options.standby_timeout};
  const std::array relations = {
      Relation{{"replication.heartbeat_interval", options.heartbeat_interval},
               standby_timeout,
               "owners would remove healthy standbys"},
      Relation{standby_timeout,
               {"replication.lease_duration", options.lease_duration},
               "a partition between two servers would cause failovers"},
      Relation{{"the retry interval", options.retry_interval},
               {"4 * replication.standby_timeout", options.get_feed_timeout()},
               "one refused attach would remove a standby"}};
  for (const auto& [shorter, longer, consequence] : relations) {
    if (shorter.duration >= longer.duration) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expected {} < {}, found {:g} ms and {:g} ms: {}", shorter.name,
                        longer.name, to_milliseconds(shorter.duration),
                        to_milliseconds(longer.duration), consequence);
    }
  }
  return {};
}

}  // namespace tenantdb::cluster
