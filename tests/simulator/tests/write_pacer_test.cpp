#include "cluster/directory/write_pacer.h"

#include <gmock/gmock.h>

#include "simulator/environment/scheduler.h"

namespace tenantdb::simulator {
namespace {

using cluster::Urgency;
using cluster::WritePacer;

constexpr Duration kSecondBurstDelay = 3s;

// Serves one put at a time, at the rate that a saturated etcd has shown.
class QueueingDirectory final : public cluster::Directory {
 public:
  static constexpr Duration kPutDuration = 120us;

  explicit QueueingDirectory(Runtime& runtime) : runtime_(runtime) {}

  void put_key() {
    const TimePoint now = runtime_.now();
    end_time_ = std::max(end_time_, now) + kPutDuration;
    const Duration delay = end_time_ - now;
    max_delay = std::max(max_delay, delay);
    runtime_.sleep_for(delay);
    latest_delay_ = delay;
  }
  Duration get_queueing_delay() const override { return latest_delay_; }

  Result<std::vector<cluster::DirectoryEntry>> get_entries(const std::vector<std::string>&,
                                                           TimePoint) override {
    return Error{ErrorCode::kInternal, "unused"};
  }
  Result<cluster::DirectoryPage> get_range(const std::string&, const std::string&, std::size_t,
                                           TimePoint) override {
    return Error{ErrorCode::kInternal, "unused"};
  }
  Result<cluster::DirectoryOutcome> commit(const cluster::DirectoryTransaction&,
                                           TimePoint) override {
    return Error{ErrorCode::kInternal, "unused"};
  }

  Duration max_delay{};

 private:
  Runtime& runtime_;
  TimePoint end_time_ = TimePoint::min();
  Duration latest_delay_{};
};

void run_script(const std::function<void(Runtime&, QueueingDirectory&)>& script) {
  Scheduler scheduler(1);
  QueueingDirectory directory(scheduler.get_root());
  scheduler.run([&] { script(scheduler.get_root(), directory); }, 10min);
}

// Without pacing, the queue would hold all writes, for 2.5 s.
TEST(WritePacerTest, ManyServersKeepTheQueueShortAndTheDirectoryBusy) {
  run_script([](Runtime& runtime, QueueingDirectory& directory) {
    constexpr int kServerCount = 80;
    constexpr int kWriteCount = 256;
    const TimePoint start_time = runtime.now();
    run_in_parallel(runtime, kServerCount, kServerCount, [&](std::size_t) {
      WritePacer pacer(runtime, directory);
      pacer.postpone_writes(kSecondBurstDelay);
      run_in_parallel(runtime, kWriteCount, kWriteCount, [&](std::size_t) {
        pacer.run_write([] { return Urgency::kIdle; }, [&] { directory.put_key(); });
      });
    });
    EXPECT_LT(directory.max_delay, 250ms);
    EXPECT_LT(runtime.now() - start_time,
              2 * kServerCount * kWriteCount * QueueingDirectory::kPutDuration);
  });
}

TEST(WritePacerTest, SecondBurstIsPostponedToo) {
  run_script([](Runtime& runtime, QueueingDirectory& directory) {
    WritePacer pacer(runtime, directory);
    pacer.postpone_writes(kSecondBurstDelay);
    runtime.sleep_for(kSecondBurstDelay);
    const TimePoint start_time = runtime.now();
    pacer.run_write([] { return Urgency::kIdle; }, [] {});
    EXPECT_GE(runtime.now() - start_time, 250ms);
  });
}

TEST(WritePacerTest, AClientEndsTheDelayOfItsAccountsWrite) {
  run_script([](Runtime& runtime, QueueingDirectory& directory) {
    WritePacer pacer(runtime, directory);
    pacer.postpone_writes(kSecondBurstDelay);
    std::array urgencies{Urgency::kIdle, Urgency::kRecent, Urgency::kIdle, Urgency::kInUse};
    std::vector<std::size_t> order;
    TaskGroup tasks(runtime);
    for (std::size_t index = 0; index < urgencies.size(); ++index) {
      tasks.spawn("write", [&, index] {
        pacer.run_write([&] { return urgencies[index]; }, [&] { order.push_back(index); });
      });
    }
    runtime.sleep_for(50ms);
    urgencies[2] = Urgency::kInUse;
    runtime.sleep_for(50ms);
    EXPECT_THAT(order, testing::ElementsAre(3, 2));
    pacer.stop();
    runtime.sleep_for(50ms);
    EXPECT_EQ(order.size(), urgencies.size());
  });
}

}  // namespace
}  // namespace tenantdb::simulator
