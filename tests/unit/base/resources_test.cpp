#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <list>

#include <filesystem>
#include <fstream>
#include "base/event_loop.h"
#include "base/file_system.h"
#include "base/resources/process_memory.h"
#include "base/system_runtime.h"
#include "support/isolation_checker.h"
#include "support/temporary_directory.h"

namespace tenantdb {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::int64_t kMebibyte = 1 << 20;

void use_cpu_time(Duration duration) {
  for (const Duration end = read_thread_cpu_time() + duration; read_thread_cpu_time() < end;) {
  }
}

class ResourcesTest : public testing::Test {
 protected:
  void run_request(absl::FunctionRef<void()> function) {
    TaskGroup(runtime_).spawn("request", [&] {
      const EventLoop* loop = EventLoop::get_current();
      {
        const SessionMeter::Request request(meter_);
        function();
      }
      EXPECT_EQ(EventLoop::get_current(), loop);
    });
  }

  std::int64_t get_charged_bytes() const { return governor_.get_usage("shop").memory_bytes; }

  SystemRuntime runtime_{1};
  ResourceGovernor governor_{1, UINT64_MAX};
  SessionMeter meter_{governor_, "shop", [] {}};
};

TEST_F(ResourcesTest, AllocationsAreChargedUntilAnyThreadFreesThem) {
  std::list<std::string> strings;
  run_request([&] { strings.assign(64 << 10, std::string(1000, 'x')); });
  EXPECT_NEAR(get_charged_bytes(), 64 * kMebibyte, 8 * kMebibyte);
  strings.clear();
  EXPECT_EQ(get_charged_bytes(), 0);

  run_request([&] {
    runtime_.run_blocking([&] { strings.emplace_back(5 * kMebibyte, 'x'); });
    const UnchargedScope uncharged;
    get_current_task().yield();
    strings.emplace_back(7 * kMebibyte, 'x');
  });
  EXPECT_NEAR(get_charged_bytes(), 5 * kMebibyte, 2 * kSampleBytes);
}

TEST_F(ResourcesTest, OtherFibersOfTheLoopAreNotCharged) {
  std::string text;
  run_request([&] { TaskGroup(runtime_).spawn("other", [&] { text.resize(8 * kMebibyte); }); });
  EXPECT_LE(get_charged_bytes(), kSampleBytes);
}

TEST_F(ResourcesTest, ALongRequestLeavesItsLoopWhichKeepsRunning) {
  run_request([&] {
    for (TickObserver ticks; EventLoop::get_current() != nullptr;) {
      if (ticks.has_advanced()) {
        meter_.admit_work().value();
      }
    }
    std::atomic<bool> has_run = false;
    TaskGroup other(runtime_);
    other.spawn("other", [&] { has_run = true; });
    while (!has_run) {
    }
  });
  EXPECT_EQ(governor_.get_statistics().worker_count, 0);
}

TEST_F(ResourcesTest, ARequestBeyondItsAccountsLimitFailsWithoutWaitingForASlot) {
  struct Limits final : StatementLimits {
    std::uint64_t get_max_statement_bytes() const override { return UINT64_MAX; }
    std::uint64_t get_max_account_bytes() const override { return 4 * kMebibyte; }
    bool is_interrupted() const override { return has_waited = true; }

    mutable bool has_waited = false;
  } limits;
  while (governor_.get_workers().acquire_slot(*meter_.get_account(), [] { return true; })) {
  }
  run_request([&] {
    meter_.set_limits(&limits);
    EXPECT_TRUE(meter_.admit_work(8 * kMebibyte).has_error(ErrorCode::kResourceExhausted));
  });
  EXPECT_FALSE(limits.has_waited);
}

TEST_F(ResourcesTest, ACaughtExceptionSurvivesTheChangeOfThread) {
  const auto rethrow_on_worker = [&] {
    try {
      throw std::range_error("thrown on the loop");
    } catch (...) {
      leave_loop_if_large(kLargeInputBytes);
      throw;
    }
  };
  run_request([&] {
    EXPECT_THROW(rethrow_on_worker(), std::range_error);
    EXPECT_EQ(EventLoop::get_current(), nullptr);
  });
}

TEST_F(ResourcesTest, TheCheckerDetectsABlockedLoopAndTheLogNamesItsAccount) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(16);
  spdlog::default_logger()->sinks().push_back(sink);
  enable_iteration_log();
  IsolationChecker checker(runtime_, {});
  const Result<void> result = checker.run_request([] { use_cpu_time(150ms); });
  ASSERT_FALSE(result.ok());
  EXPECT_THAT(result.error().message, HasSubstr("blocked its event loop"));
  EXPECT_THAT(sink->last_formatted(), Contains(HasSubstr("account=checked")));
  const auto compute_on_worker = [] {
    leave_loop_if_large(kLargeInputBytes);
    use_cpu_time(150ms);
  };
  EXPECT_TRUE(checker.run_request(compute_on_worker).ok());
}

TEST_F(ResourcesTest, TheCheckerDetectsUnchargedAndExcessiveMemory) {
  IsolationChecker checker(runtime_, {1h, 32 * kMebibyte, 32 * kMebibyte});
  const auto allocate = [] { EXPECT_EQ(std::string(256 * kMebibyte, 'x').back(), 'x'); };
  const auto allocate_uncharged = [&] {
    const UnchargedScope uncharged;
    allocate();
  };
  EXPECT_FALSE(checker.run_request(allocate_uncharged).ok());
  EXPECT_FALSE(checker.run_request(allocate).ok());
  EXPECT_TRUE(checker.run_request([] {}).ok());
}

TEST(RequestWorkersTest, OnlyAnAccountThatHasASlotWaitsForAnother) {
  RequestWorkers workers(2);
  AccountUsage busy("busy");
  AccountUsage quiet("quiet");
  const auto is_interrupted = [] { return true; };
  EXPECT_TRUE(workers.acquire_slot(busy, is_interrupted));
  EXPECT_TRUE(workers.acquire_slot(busy, is_interrupted));
  EXPECT_FALSE(workers.acquire_slot(busy, is_interrupted));
  EXPECT_TRUE(workers.acquire_slot(quiet, is_interrupted));
  workers.release_slot(busy);
  EXPECT_FALSE(workers.acquire_slot(busy, is_interrupted));
  EXPECT_TRUE(workers.acquire_slot(busy, [&] {
    workers.release_slot(quiet);
    return true;
  }));
}

TEST(ProcessMemoryTest, TheLowestLimitOfTheCgroupAndItsAncestorsApplies) {
  const TemporaryDirectory root;
  const auto write_text = [&](const std::string& name, const char* text) {
    const std::filesystem::path path = root.get_path() + "/" + name;
    create_directories(path.parent_path());
    std::ofstream(path) << text;
  };
  EXPECT_GT(read_available_memory_bytes(root.get_path()), 5000);
  write_text("proc/self/cgroup", "0::/system.slice/tenantdb.service\n");
  write_text("sys/fs/cgroup/system.slice/memory.max", "5000\n");
  write_text("sys/fs/cgroup/system.slice/tenantdb.service/memory.max", "max\n");
  EXPECT_EQ(read_available_memory_bytes(root.get_path()), 5000);
  // A container with version 1 sees its own cgroup as the root.
  write_text("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/1f\n");
  write_text("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n");
  EXPECT_EQ(read_available_memory_bytes(root.get_path()), 3000);
}

}  // namespace
}  // namespace tenantdb
