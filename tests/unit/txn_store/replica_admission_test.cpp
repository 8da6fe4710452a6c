#include "txn/store/replica_admission.h"

#include <gtest/gtest.h>

namespace tenantdb::txn {
namespace {

TEST(ReplicaAdmissionTest, BackpressureOfALaggingSpillTimesOut) {
  ReplicaAdmission admission;
  const TimePoint start_time;
  const TimePoint deadline = start_time + ReplicaAdmission::kCheckpointTimeout;
  EXPECT_EQ(admission.update_spill_backpressure(start_time, true), Backpressure::kLargeCommits);
  EXPECT_EQ(admission.update_spill_backpressure(deadline - 1ms, true), Backpressure::kLargeCommits);
  EXPECT_EQ(admission.update_spill_backpressure(deadline, true), Backpressure::kNone);
  EXPECT_EQ(admission.update_spill_backpressure(deadline + 1s, false), Backpressure::kNone);
  EXPECT_EQ(admission.update_spill_backpressure(deadline + 2s, true), Backpressure::kLargeCommits);
}

}  // namespace
}  // namespace tenantdb::txn
