#include <gtest/gtest.h>

#include <algorithm>

#include "engine/engine.h"
#include "simulator/environment/disk.h"

namespace tenantdb::simulator {
namespace {

constexpr std::uint64_t kRowBytes = 1000;
constexpr std::uint64_t kRowCount = 4000;
constexpr std::uint64_t kFreeBytes = kRowCount * kRowBytes / 2;

class FixedMarginBudget final : public engine::CompactionBudget {
 public:
  explicit FixedMarginBudget(const Disk& disk) : disk_(disk) {}

  std::int64_t get_spare_compaction_bytes() const override {
    return static_cast<std::int64_t>(disk_.get_space().available_bytes - kFreeBytes / 2);
  }
  void add_compaction_bytes(std::int64_t /*byte_count*/) override {
    min_free_bytes = std::min(min_free_bytes, disk_.get_space().available_bytes);
  }

  std::uint64_t min_free_bytes = kFreeBytes;

 private:
  const Disk& disk_;
};

// The parameter says whether the compactions have a budget, or run until the disk is full.
class CompactionSpaceTest : public testing::TestWithParam<bool> {
 protected:
  void run_script(Process& process) {
    const auto file_system = make_file_system(disk_);
    engine::Environment environment(process, *file_system, {.sst_file_bytes = 64 << 10});
    FixedMarginBudget budget(disk_);
    if (GetParam()) {
      environment.set_compaction_budget(budget);
    }
    const auto engine = engine::Engine::open(environment, "/engine").value();
    const auto flush_commit = [&](std::uint64_t row_count,
                                  absl::FunctionRef<void(engine::Writer&)> fill) {
      const Sequence sequence = get_successor(engine->get_staged_sequence());
      engine->stage(sequence, fill);
      engine->publish(sequence);
      engine->flush(sequence, "").value();
      engine->reclaim_space(row_count * kRowBytes);
      while (engine->is_compacting()) {
        process.sleep_for(1ms);
      }
    };
    const auto keep_rows = [&](std::uint64_t row_count) {
      flush_commit(row_count, [&](engine::Writer& writer) {
        for (std::uint64_t index = row_count; index < kRowCount; ++index) {
          writer.write(fmt::format("{:04}", index), std::nullopt);
        }
      });
    };
    flush_commit(kRowCount, [&](engine::Writer& writer) {
      std::string value(kRowBytes, '\0');
      for (std::uint64_t index = 0; index < kRowCount; ++index) {
        std::ranges::generate(value, [&] { return scheduler_.get_random().draw(); });
        writer.write(fmt::format("{:04}", index), value);
      }
    });

    disk_.limit_free_bytes(kFreeBytes);
    engine::Snapshot snapshot = expires_snapshot_ ? engine->get_snapshot() : engine::Snapshot();
    keep_rows(kRowCount * 3 / 4);
    if (expires_snapshot_) {
      const auto wait_until_old = [&] {
        process.sleep_for(1s);
        return process.now();
      };
      ASSERT_GT(engine->get_old_snapshot_bytes(wait_until_old()), 0);
      engine->expire_old_snapshots(process.now());
      // The compaction is cancelled and repeated in a new instance, with no flush.
      snapshot = engine->get_snapshot();
      engine->expire_old_snapshots(wait_until_old());
      EXPECT_EQ(engine->get_old_snapshot_bytes(wait_until_old()), 0);
      snapshot = {};
    }
    ASSERT_GT(engine->get_disk_bytes(), kRowCount * kRowBytes);
    ASSERT_GT(disk_.get_space().available_bytes, kFreeBytes * 9 / 10);
    keep_rows(kRowCount / 10);
    EXPECT_GT(disk_.get_space().available_bytes, 2 * kFreeBytes);
    EXPECT_GT(budget.min_free_bytes, kFreeBytes / 4);
  }

  void run_simulation() {
    scheduler_.run(
        [&] {
          Process& process = scheduler_.create_process("engine");
          process.call("main", [&] { run_script(process); });
        },
        1h);
  }

  bool expires_snapshot_ = false;
  Scheduler scheduler_{1};
  Disk disk_{scheduler_, {}};
};

TEST_P(CompactionSpaceTest, CompactionThatDoesNotFitLeavesNoOutputAndIsRepeated) {
  run_simulation();
}

TEST_P(CompactionSpaceTest, RepeatedCompactionMakesNoSnapshotAHolderOfSpace) {
  expires_snapshot_ = GetParam();  // Only a budget cancels a compaction.
  run_simulation();
}

INSTANTIATE_TEST_SUITE_P(HasBudget, CompactionSpaceTest, testing::Bool());

}  // namespace
}  // namespace tenantdb::simulator
