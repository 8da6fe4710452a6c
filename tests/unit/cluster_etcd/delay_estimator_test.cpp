#include "cluster/etcd/delay_estimator.h"

#include <gtest/gtest.h>

namespace tenantdb::cluster::etcd {
namespace {

TEST(DelayEstimatorTest, ABurstIsAQueueAndALastingLatencyIsNot) {
  DelayEstimator estimator;
  TimePoint now;
  const auto record_latencies = [&](std::size_t count, Duration interval, Duration latency) {
    for (std::size_t index = 0; index < count; ++index) {
      estimator.record_latency(now += interval, latency);
    }
  };
  record_latencies(DelayEstimator::kSampleCount, 20s, 40ms);
  EXPECT_EQ(estimator.get_queueing_delay(), 0ms);
  record_latencies(1000, 10ms, 300ms);
  EXPECT_EQ(estimator.get_queueing_delay(), 260ms);
  record_latencies(DelayEstimator::kSampleCount, DelayEstimator::kSampleInterval, 300ms);
  EXPECT_EQ(estimator.get_queueing_delay(), 0ms);
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
