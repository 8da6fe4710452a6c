#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "simulator/environment/disk.h"
#include "txn/store.h"

namespace tenantdb::simulator {
namespace {

constexpr txn::Space kTable{DatabaseId{1}, SpaceId{1}};
constexpr Duration kCheckpointInterval = 200ms;

// One store whose copies each insert the keys 1, 2, 3, one for each commit.
class SharedCheckpointTest : public testing::Test {
 protected:
  void run_script(const std::function<void()>& script) {
    spdlog::set_level(spdlog::level::off);
    scheduler_.run([&] { script(); }, 10h);
  }

  void create_copies(std::size_t copy_count) {
    acknowledged_counts_.assign(copy_count, 0);
    run_store([&](Process& process, txn::Store& store) {
      run_in_parallel(process, copy_count, copy_count,
                      [&](std::size_t index) { store.create_copy(get_key(index), {}).value(); });
    });
  }

  // Returns false if the process was killed.
  bool run_store(const std::function<void(Process&, txn::Store&)>& function) {
    Process& process = scheduler_.create_process("store");
    process.on_failure = [&process](std::string_view) { process.kill(); };
    const bool has_returned = process.call("main", [&] {
      const auto store = txn::Store::open(process, *file_system_, options_).value();
      for (const auto& copy : store->list_copies()) {
        copy->become_owner({.epoch = Epoch{1}}).value();
      }
      function(process, *store);
    });
    disk_.on_change = nullptr;
    disk_.set_error_probability(0);
    disk_.limit_free_bytes(std::nullopt);
    disk_.close_all_files();
    return has_returned;
  }

  // Commits once to each copy, all at the same time.
  void commit_wave(Process& process, txn::Store& store, std::size_t value_bytes = 8) {
    const std::size_t copy_count = acknowledged_counts_.size();
    run_in_parallel(process, copy_count, copy_count, [&](std::size_t index) {
      const auto manager = store.find_copy(get_key(index))->get_transactions().value();
      const auto transaction = manager->begin();
      transaction->begin_statement({}).value();
      const std::string key = std::to_string(acknowledged_counts_[index] + 1);
      std::string buffer;
      ASSERT_FALSE(transaction->get(kTable, key, buffer, {txn::LockMode::kExclusive}).value());
      transaction->write(kTable, key, std::nullopt, std::string(value_bytes * (index % 5 + 1), 'v'))
          .value();
      transaction->commit().value();
      ++acknowledged_counts_[index];
    });
  }

  // Each copy has its acknowledged commits and at most one more, in its data and its change log.
  void check_copies(txn::Store& store) {
    for (std::size_t index = 0; index < acknowledged_counts_.size(); ++index) {
      const auto copy = store.find_copy(get_key(index));
      copy->get_transactions().value();
      const std::uint64_t commit_count = to_number(copy->verify_contents().value().head.sequence);
      ASSERT_GE(commit_count, acknowledged_counts_[index]) << "index=" << index;
      ASSERT_LE(commit_count, acknowledged_counts_[index] + 1) << "index=" << index;
      acknowledged_counts_[index] = commit_count;
      const auto reader = copy->open_log(kTable.database, LogPosition{1}).value();
      for (std::uint64_t position = 1; position <= commit_count; ++position) {
        ASSERT_EQ(to_number(reader->read_next().value().value().header.position), position);
      }
      ASSERT_FALSE(reader->read_next().value());
    }
  }

  // Calls `inject` at each change of the disk in turn, in the checkpoint that follows a wave. Tails
  // grow meanwhile, so the checkpoints also merge files and flush copies.
  void inject_at_each_step(const std::function<void(Process&)>& inject, bool loses_power) {
    create_copies(5);
    for (int round = 0; round < 4; ++round) {
      for (int fault_index = 1, is_injected = true; is_injected; ++fault_index) {
        is_injected = false;
        run_store([&](Process& process, txn::Store& store) {
          check_copies(store);
          commit_wave(process, store, 100);
          disk_.on_change = [&, change_count = 0]() mutable {
            disk_.set_error_probability(0);
            if (++change_count == fault_index) {
              is_injected = true;
              inject(process);
            }
          };
          process.sleep_for(3 * kCheckpointInterval);
          disk_.on_change = nullptr;
          disk_.set_error_probability(0);
          disk_.limit_free_bytes(std::nullopt);
          process.sleep_for(fault_index % 2 * 5 * kCheckpointInterval);  // A retry in every other.
        });
        if (loses_power) {
          disk_.lose_power();
        }
        ASSERT_FALSE(HasFailure()) << "round=" << round << " fault_index=" << fault_index;
      }
    }
    run_store([&](Process&, txn::Store& store) { check_copies(store); });
  }

  static txn::CopyKey get_key(std::size_t index) { return {AccountId{index + 1}, CopyId{1}}; }

  Scheduler scheduler_{1};
  // A killed process's objects still refer to it.
  Disk& disk_ = *new Disk(scheduler_, {});
  const std::unique_ptr<FileSystem> file_system_ = make_file_system(disk_);
  txn::StoreOptions options_{.directory = "/data",
                             .wal_segment_bytes = 256 << 10,
                             .checkpoint_interval = kCheckpointInterval,
                             .account_min_flush_bytes = 16 << 10,
                             .min_free_bytes = 1 << 20};
  std::vector<std::uint64_t> acknowledged_counts_;
};

TEST_F(SharedCheckpointTest, SurvivesAPowerLossAtEachStep) {
  run_script([&] { inject_at_each_step([](Process& process) { process.kill(); }, true); });
}

TEST_F(SharedCheckpointTest, SurvivesAKillAtEachStep) {
  run_script([&] { inject_at_each_step([](Process& process) { process.kill(); }, false); });
}

TEST_F(SharedCheckpointTest, SurvivesAnIoErrorAtEachStepAndThenAPowerLoss) {
  run_script([&] { inject_at_each_step([&](Process&) { disk_.set_error_probability(1); }, true); });
}

TEST_F(SharedCheckpointTest, SurvivesAFullDiskAtEachStepAndThenAPowerLoss) {
  run_script([&] { inject_at_each_step([&](Process&) { disk_.limit_free_bytes(0); }, true); });
}

TEST_F(SharedCheckpointTest, PowerLossesWithACommitInFlightOnEachOf2500DatabasesLoseNothing) {
  run_script([&] {
    create_copies(2500);
    for (int round = 0; round < 4; ++round) {
      EXPECT_FALSE(run_store([&](Process& process, txn::Store& store) {
        EXPECT_EQ(store.get_statistics().open_count, 0);
        check_copies(store);
        commit_wave(process, store);
        // The next checkpoint and the next wave overlap.
        const std::uint64_t checkpoint_count = store.get_statistics().checkpoint_count;
        while (store.get_statistics().checkpoint_count == checkpoint_count) {
          commit_wave(process, store);
          process.sleep_for(kCheckpointInterval / 4);
        }
        process.sleep_for(kCheckpointInterval / 2);
        disk_.on_change = [&, count = scheduler_.get_random().draw_below(30)]() mutable {
          if (count-- == 0) {
            process.kill();
          }
        };
        while (true) {
          commit_wave(process, store);
        }
      }));
      disk_.lose_power();
    }
    run_store([&](Process&, txn::Store& store) { check_copies(store); });
  });
}

}  // namespace
}  // namespace tenantdb::simulator
