#include "cluster/replication/transfer_scheduler.h"

#include <gtest/gtest.h>

namespace tenantdb::cluster {
namespace {

TEST(TransferRateTest, FallsToAShareOfItsPeak) {
  EXPECT_DOUBLE_EQ(reduce_transfer_rate(/*actual_rate=*/1e9, /*peak_rate=*/1e9), 0.7e9);
  EXPECT_DOUBLE_EQ(reduce_transfer_rate(/*actual_rate=*/1e8, /*peak_rate=*/1e9), 0.3e9);
}

TEST(TransferRateTest, ASampleOfOneSmallFileDoesNotStopTransfers) {
  EXPECT_GE(reduce_transfer_rate(/*actual_rate=*/16, /*peak_rate=*/16), 1 << 20);
}

}  // namespace
}  // namespace tenantdb::cluster
