#include "cluster/etcd/restore_detection.h"

#include <gmock/gmock.h>

#include "cluster/etcd/methods.h"

namespace tenantdb::cluster::etcd {
namespace {

TEST(RestoreDetectionTest, DeniedStatusCallFailsTheCheck) {
  const auto is_restored = std::make_shared<std::atomic<bool>>(false);
  const auto call = [](std::string_view method, const std::string&) -> Result<std::string> {
    if (method == kStatusMethod) {
      return Error{ErrorCode::kOutcomeUnknown, "etcdserver: permission denied"};
    }
    return std::string();
  };
  const Result<void> result = make_restore_check("key", is_restored).run(call);
  ASSERT_FALSE(result.ok());
  EXPECT_THAT(result.error().message, testing::HasSubstr("grant-role server root"));
  EXPECT_FALSE(*is_restored);
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
