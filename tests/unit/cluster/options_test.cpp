#include "cluster/options.h"

#include <gmock/gmock.h>

namespace tenantdb::cluster {
namespace {

using testing::HasSubstr;

TEST(TimersTest, RefusesTimersOutOfOrderAndNamesThem) {
  EXPECT_TRUE(check_timers({}).ok());
  EXPECT_THAT(check_timers({.heartbeat_interval = 2s}).error().message,
              HasSubstr("heartbeat_interval < replication.standby_timeout, found 2000 ms"));
  EXPECT_THAT(check_timers({.standby_timeout = 1min}).error().message,
              HasSubstr("standby_timeout < replication.lease_duration"));
  EXPECT_THAT(check_timers({.heartbeat_interval = 1ms, .standby_timeout = 10ms}).error().message,
              HasSubstr("retry interval"));
}

}  // namespace
}  // namespace tenantdb::cluster
