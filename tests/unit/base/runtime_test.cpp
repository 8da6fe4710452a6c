#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <atomic>
#include <stdexcept>
#include <thread>

#include "base/event_loop.h"
#include "base/sync.h"
#include "base/system_runtime.h"
#include "base/task_group.h"

namespace tenantdb {
namespace {

class RuntimeTest : public testing::Test {
 protected:
  SystemRuntime runtime_{4};
  TaskGroup tasks_{runtime_};
};

TEST(PinningTest, BindsEachLoopButNotTheThreadsThatItStarts) {
  const std::vector<int> cpus = list_usable_cpus();
  const auto count_thread_cpus = [] {
    cpu_set_t affinity;
    sched_getaffinity(0, sizeof affinity, &affinity);
    return static_cast<std::size_t>(CPU_COUNT(&affinity));
  };
  for (const bool pins_loops : {true, false}) {
    SystemRuntime runtime(0, pins_loops);
    TaskGroup(runtime).spawn_on_loop(cpus.size() - 1, "check", [&] {
      EXPECT_EQ(count_thread_cpus(), pins_loops ? 1 : cpus.size());
      EXPECT_TRUE(!pins_loops || sched_getcpu() == cpus.back());
      EXPECT_EQ(runtime.run_blocking(count_thread_cpus), cpus.size());
    });
  }
}

TEST_F(RuntimeTest, MutexExcludesFibersAndThreadsAcrossSuspension) {
  Mutex mutex;
  int counter = 0;
  for (int index = 0; index < 20; ++index) {
    const auto increment = [&] {
      for (int iteration = 0; iteration < 200; ++iteration) {
        const std::lock_guard guard(mutex);
        const int value = counter;
        get_current_task().yield();
        counter = value + 1;
      }
    };
    tasks_.spawn("increment", increment, index < 2 ? Placement::kOwnThread : Placement::kAnyLoop);
  }
  tasks_.join();
  EXPECT_EQ(counter, 4000);
}

TEST_F(RuntimeTest, ConditionVariableLosesNoNotification) {
  Mutex mutex;
  ConditionVariable changed;
  int turn = 0;
  for (int index = 0; index < 8; ++index) {
    tasks_.spawn("alternate", [&, index] {
      for (int round = 0; round < 200; ++round) {
        std::unique_lock lock(mutex);
        changed.wait(lock, [&] { return turn % 8 == index; });
        ++turn;
        changed.notify_all();
      }
    });
  }
  tasks_.join();
  EXPECT_EQ(turn, 1600);
}

TEST_F(RuntimeTest, WaitTimesOutAtItsOwnDeadlineAfterAnEarlierTimerWasArmed) {
  tasks_.spawn("wait", [&] {
    Event first;
    tasks_.spawn(
        "set", [&] { first.set(); }, Placement::kCurrentLoop);
    first.wait_until(runtime_.now() + 5ms);
    first.wait();
    Event never_set;
    const TimePoint deadline = runtime_.now() + 30ms;
    EXPECT_FALSE(never_set.wait_until(deadline));
    EXPECT_GE(runtime_.now(), deadline);
  });
}

TEST_F(RuntimeTest, DeadlinesOfFinishedWaitsDoNotWakeTheLoop) {
  constexpr int kFiberCount = 100;
  const auto count_sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  tasks_.spawn("count", [&] {
    Event first;
    Event second;
    TaskGroup waiters(runtime_);
    for (int index = 0; index < kFiberCount; ++index) {
      const auto wait_twice = [&, index] {
        first.wait_until(runtime_.now() + 20ms + index * 1ms);
        second.wait();
      };
      waiters.spawn("wait", wait_twice, Placement::kCurrentLoop);
    }
    get_current_task().yield();
    first.set();
    const auto initial_count = count_sleeps();
    runtime_.sleep_for(150ms);
    EXPECT_LT(count_sleeps() - initial_count, kFiberCount / 10);
    second.set();
  });
}

TEST_F(RuntimeTest, SemaphoreLimitsConcurrency) {
  Semaphore semaphore(3);
  std::atomic<int> holder_count = 0;
  run_in_parallel(runtime_, 100, 20, [&](std::size_t) {
    semaphore.acquire();
    EXPECT_LE(++holder_count, 3);
    runtime_.sleep_for(100us);
    --holder_count;
    semaphore.release();
  });
}

TEST_F(RuntimeTest, BlockingWorkLeavesTheLoopRunningAndRethrows) {
  Event neighbour_ran;
  tasks_.spawn("block", [&] {
    tasks_.spawn(
        "neighbour", [&] { neighbour_ran.set(); }, Placement::kCurrentLoop);
    EXPECT_TRUE(runtime_.run_blocking([&] { return neighbour_ran.wait_until(kNoDeadline); }));
    EXPECT_THROW(runtime_.run_blocking([] { throw std::runtime_error("failed"); }),
                 std::runtime_error);
  });
  tasks_.join();
}

TEST_F(RuntimeTest, OnlyBulkWorkRunsAtALowerPriority) {
  const int process_nice = getpriority(PRIO_PROCESS, 0);
  const auto expect_priority = [&](bool is_bulk) {
    EXPECT_EQ(sched_getscheduler(0) == SCHED_BATCH, is_bulk);
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), std::min(19, process_nice + (is_bulk ? 5 : 0)));
  };
  for (const Placement placement : {Placement::kBulkLoop, Placement::kAnyLoop}) {
    tasks_.spawn(
        "check",
        [&, is_bulk = placement == Placement::kBulkLoop] {
          expect_priority(is_bulk);
          runtime_.run_blocking([&] { expect_priority(is_bulk); });
        },
        placement);
    tasks_.join();
  }
}

TEST_F(RuntimeTest, BurstContinuesFibersTogetherAndBoundsTheirWait) {
  constexpr int kFiberCount = 100;
  int started_count = 0;
  std::vector<int> started_counts;  // As each fiber saw it after its wait.
  tasks_.spawn("parent", [&] {
    for (int index = 0; index < kFiberCount; ++index) {
      const auto wait = [&] {
        ++started_count;
        EventLoop::wait_for_burst();
        started_counts.push_back(started_count);
      };
      tasks_.spawn("wait", wait, Placement::kCurrentLoop);
    }
  });
  EventLoop::wait_for_burst();  // Returns on a plain thread.
  tasks_.join();
  ASSERT_EQ(started_counts.size(), kFiberCount);
  EXPECT_GT(started_counts.front(), 1);
  EXPECT_LT(started_counts.front(), kFiberCount);
}

TEST_F(RuntimeTest, PrioritizedFiberRunsBetweenBursts) {
  constexpr int kFiberCount = 200;
  int finished_count = 0;
  Event first_has_run;
  tasks_.spawn("prioritized", [&] {
    EventLoop::prioritize_fiber();
    const auto finish = [&] {
      ++finished_count;
      first_has_run.set();
    };
    for (int index = 0; index < kFiberCount; ++index) {
      tasks_.spawn("ordinary", finish, Placement::kCurrentLoop);
    }
    first_has_run.wait();
    EXPECT_LT(finished_count, kFiberCount / 4);
  });
  tasks_.join();
  EXPECT_EQ(finished_count, kFiberCount);
}

TEST_F(RuntimeTest, PrioritizedFibersDoNotStarveOthers) {
  bool is_done = false;
  std::array<Semaphore, 2> turns{Semaphore(1), Semaphore(0)};
  for (const std::size_t index : {0, 1}) {
    tasks_.spawn_on_loop(0, "prioritized", [&, index] {
      EventLoop::prioritize_fiber();
      while (!is_done) {
        turns[index].acquire();
        turns[1 - index].release();
      }
    });
  }
  tasks_.spawn_on_loop(0, "finish", [&] {
    runtime_.sleep_for(5ms);
    is_done = true;
  });
  tasks_.join();
  EXPECT_TRUE(is_done);
}

TEST_F(RuntimeTest, AdmissionFinishesStartedWorkFirstAndKeepsGroupsTogether) {
  constexpr std::uint64_t kFiberCount = 400;
  constexpr std::uint64_t kGroupCount = 10;
  Event has_work;
  int running_count = 0;
  int max_running_count = 0;
  std::vector<std::uint64_t> started_groups;
  const auto run_work = [&](std::uint64_t group) {
    {
      const EventLoop::AdmissionScope admission(group);
      has_work.wait();
    }
    started_groups.push_back(group);
    max_running_count = std::max(max_running_count, ++running_count);
    for (int step = 0; step < 4; ++step) {
      get_current_task().yield();
    }
    --running_count;
  };
  // A fiber that has waited for 10 ms needs no admission, so a round with a slower start is void.
  for (Duration wait_time = Duration::max(); wait_time >= 10ms;) {
    has_work.reset();
    started_groups.clear();
    max_running_count = 0;
    const TimePoint start_time = runtime_.now();
    for (std::uint64_t index = 0; index < kFiberCount; ++index) {
      tasks_.spawn_on_loop(0, "work", [&, index] { run_work(index % kGroupCount); });
    }
    tasks_.spawn_on_loop(0, "start", [&] {
      has_work.set();
      wait_time = runtime_.now() - start_time;
    });
    tasks_.join();
  }
  EXPECT_EQ(started_groups.size(), kFiberCount);
  EXPECT_TRUE(std::ranges::is_sorted(started_groups));
  EXPECT_LT(max_running_count, kFiberCount / 4);
}

TEST_F(RuntimeTest, StartedWorkDoesNotStarveNewWork) {
  bool is_admitted = false;
  for (int index = 0; index < 100; ++index) {
    tasks_.spawn_on_loop(0, "started", [&] {
      while (!is_admitted) {
        get_current_task().yield();
      }
    });
  }
  tasks_.spawn_on_loop(0, "new", [&] {
    const EventLoop::AdmissionScope admission(1);
    runtime_.sleep_for(1ms);
    is_admitted = true;
  });
  tasks_.join();
  EXPECT_TRUE(is_admitted);
}

TEST_F(RuntimeTest, LongComputationYieldsToOtherFibers) {
  std::atomic<bool> is_done = false;
  tasks_.spawn_on_loop(0, "compute", [&] {
    while (!is_done) {
      yield_if_due();
    }
  });
  tasks_.spawn_on_loop(0, "finish", [&] { is_done = true; });
  tasks_.join();
  EXPECT_TRUE(is_done);
}

TEST_F(RuntimeTest, FiberKeepsItsExceptionWhileSuspendedInACatchBlock) {
  for (int index = 0; index < 4; ++index) {
    tasks_.spawn_on_loop(0, "catch", [this, index] {
      try {
        try {
          throw int{index};
        } catch (int) {
          runtime_.sleep_for(1ms);
          throw;
        }
      } catch (int rethrown) {
        EXPECT_EQ(rethrown, index);
      }
    });
  }
}

}  // namespace
}  // namespace tenantdb
