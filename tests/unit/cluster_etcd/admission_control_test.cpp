#include "cluster/etcd/admission_control.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace tenantdb::cluster::etcd {
namespace {

class AdmissionControlTest : public testing::Test {
 protected:
  std::size_t fill_window() {
    std::size_t admitted_count = 0;
    while (admission_.admit_request(Priority::kNormal, runtime_.now())) {
      ++admitted_count;
    }
    return admitted_count;
  }

  SystemRuntime runtime_{1};
  AdmissionControl admission_{runtime_};
};

TEST_F(AdmissionControlTest, AnUrgentRequestPassesAFullWindow) {
  EXPECT_EQ(fill_window(), AdmissionControl::kMaxWindow);
  admission_.finish_request(Priority::kNormal, /*was_answered=*/true);
  EXPECT_EQ(fill_window(), 1);
  EXPECT_TRUE(admission_.admit_request(Priority::kUrgent, runtime_.now()));
}

TEST_F(AdmissionControlTest, AnUrgentRequestDoesNotOccupyTheWindow) {
  ASSERT_TRUE(admission_.admit_request(Priority::kUrgent, runtime_.now()));
  EXPECT_EQ(fill_window(), AdmissionControl::kMaxWindow);
}

TEST_F(AdmissionControlTest, SlowAnswersShrinkTheWindowAndDelayResends) {
  EXPECT_LT(admission_.draw_resend_delay(), 120ms);
  admission_.record_latency(60s);
  EXPECT_EQ(fill_window(), 1);
  EXPECT_GT(admission_.draw_resend_delay(), 1s);
}

TEST_F(AdmissionControlTest, AFailureDelaysTheNextRequestButLengthensNoTimeout) {
  ASSERT_TRUE(admission_.admit_request(Priority::kNormal, kNoDeadline));
  const TimePoint failure_time = runtime_.now();
  admission_.finish_request(Priority::kNormal, /*was_answered=*/false);
  ASSERT_TRUE(admission_.admit_request(Priority::kNormal, kNoDeadline));
  EXPECT_GE(runtime_.now() - failure_time, 10ms);
  EXPECT_EQ(admission_.get_latency(), Duration::zero());
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
