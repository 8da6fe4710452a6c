#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/heap_trimmer.h"
#include "base/resources/process_memory.h"
#include "base/resources/resource_governor.h"
#include "base/resources/session_meter.h"
#include "base/system_runtime.h"
#include "support/temporary_directory.h"

namespace tenantdb {
namespace {

constexpr std::int64_t kMebibyte = 1 << 20;

// Returns the previous size.
std::size_t set_default_stack_size(std::size_t byte_count) {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  std::size_t previous_bytes = 0;
  pthread_attr_getstacksize(&attributes, &previous_bytes);
  pthread_attr_setstacksize(&attributes, byte_count);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return previous_bytes;
}

TEST(SystemLimitsTest, WorkWaitsWhileThreadsAreRefused) {
  SystemRuntime runtime(1);
  TaskGroup(runtime).spawn_thread("first", [] {});
  const std::size_t stack_bytes = set_default_stack_size(std::size_t{1} << 60);
  std::atomic<int> done_count = 0;
  TaskGroup tasks(runtime);
  tasks.spawn_thread("own thread", [&] { ++done_count; });
  tasks.spawn("pool", [&] { runtime.run_blocking([&] { ++done_count; }); });
  runtime.sleep_for(100ms);
  EXPECT_EQ(done_count, 0);
  set_default_stack_size(stack_bytes);
  tasks.join();
  EXPECT_EQ(done_count, 2);
}

TEST(SystemLimitsTest, LongRequestsTakeAThirdOfTheThreads) {
  rlimit original{};
  getrlimit(RLIMIT_NPROC, &original);
  const rlimit lowered{30, original.rlim_max};
  setrlimit(RLIMIT_NPROC, &lowered);
  RequestWorkers workers(1);
  setrlimit(RLIMIT_NPROC, &original);
  while (workers.try_reserve_thread() != nullptr) {
  }
  EXPECT_EQ(workers.get_thread_count(), 10);
}

TEST(SystemLimitsTest, ThreadLimitComesFromAncestorCgroups) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = directory.get_path();
  create_directories(root / "proc/self");
  create_directories(root / "sys/fs/cgroup/system/database");
  std::ofstream(root / "proc/self/cgroup") << "0::/system/database\n";
  std::ofstream(root / "sys/fs/cgroup/system/pids.max") << "77\n";
  std::ofstream(root / "sys/fs/cgroup/system/database/pids.max") << "max\n";
  EXPECT_EQ(read_max_thread_count(root), 77);
}

TEST(SystemLimitsTest, FreedPagesAreReleasedWhileSessionsAreLarge) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers replace the allocator";
#endif
  SystemRuntime runtime(1);
  ResourceGovernor governor(1, UINT64_MAX);
  SessionMeter meter(governor, "shop", [] {});
  MemoryCharge other_sessions(meter.get_account());
  other_sessions.add_bytes(1000 * kMebibyte);
  std::int64_t peak_bytes = 0;
  TaskGroup(runtime).spawn("request", [&] {
    const SessionMeter::Request request(meter);
    meter.continue_on_worker();
    const std::vector<std::string> blocks(200, std::string(kMebibyte, 'x'));
    peak_bytes = read_resident_bytes();
  });
  EXPECT_LT(read_resident_bytes(), peak_bytes - 100 * kMebibyte);
  other_sessions.add_bytes(-1000 * kMebibyte);
}

TEST(SystemLimitsTest, FreePagesLeaveRoomForTheWholeSessionBudget) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers replace the allocator";
#endif
  HeapTrimmer::release_free_pages();
  const std::int64_t initial_bytes = read_resident_bytes();
  { const std::vector<std::string> blocks(200, std::string(kMebibyte, 'x')); }
  ASSERT_GT(read_resident_bytes(), initial_bytes + 100 * kMebibyte);
  const ResourceGovernor governor(1, 2 * read_resident_bytes());
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  while (read_resident_bytes() > initial_bytes + 100 * kMebibyte) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(10ms);
  }
}

TEST(StatementQuarantineTest, RefusesOneStatementOfOneAccountForALimitedTime) {
  StatementQuarantine quarantine;
  quarantine.add_statement(/*fingerprint=*/1, {});
  EXPECT_TRUE(quarantine.contains_statement(1, {}));
  EXPECT_FALSE(quarantine.contains_statement(2, {}));
  EXPECT_FALSE(quarantine.contains_statement(1, TimePoint(StatementQuarantine::kDuration)));
  EXPECT_TRUE(quarantine.is_empty());
}

}  // namespace
}  // namespace tenantdb
