#include "base/suspension_check.h"

#include <gmock/gmock.h>

#include <functional>
#include <mutex>

#include "base/fiber.h"
#include "base/sync.h"

namespace tenantdb {
namespace {

bool is_reported(const std::function<void()>& function) {
  testing::internal::CaptureStderr();
  function();
  return testing::internal::GetCapturedStderr().find("suspension under a thread lock") !=
         std::string::npos;
}

TEST(SuspensionCheckTest, ReportsAnUncontendedMutexUnderAThreadMutex) {
  ThreadMutex outer;
  Mutex inner;
  EXPECT_TRUE(is_reported([&] {
    const std::lock_guard outer_guard(outer);
    const std::lock_guard inner_guard(inner);
  }));
}

TEST(SuspensionCheckTest, ReportsAFiberThatSuspendsUnderASpinLock) {
  SpinLock lock;
  Fiber fiber([&] {
    const std::lock_guard guard(lock);
    fiber.suspend();
  });
  EXPECT_TRUE(is_reported([&] { fiber.resume(); }));
  EXPECT_FALSE(fiber.resume());
}

TEST(SuspensionCheckTest, AcceptsAThreadMutexUnderAMutexAndAWaitThatReleasesIt) {
  Mutex outer;
  ThreadMutex inner;
  ConditionVariable condition;
  EXPECT_FALSE(is_reported([&] {
    const std::lock_guard outer_guard(outer);
    std::unique_lock inner_lock(inner);
    condition.wait_until(inner_lock, std::chrono::steady_clock::now());
  }));
  EXPECT_FALSE(is_reported([] { check_suspension(); }));
}

}  // namespace
}  // namespace tenantdb
