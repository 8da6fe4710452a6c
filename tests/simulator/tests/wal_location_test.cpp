#include <gtest/gtest.h>

#include "simulator/environment/disk.h"
#include "txn/store.h"

namespace tenantdb::simulator {
namespace {

class WalLocationTest : public testing::Test {
 protected:
  void run_script(const std::function<void()>& script) {
    scheduler_.run(
        [&] {
          for (const char* path : {"/first", "/second"}) {
            create_directories(*file_system_, path).value();
          }
          script();
        },
        1h);
  }

  // Opens the store, checks the copies, and adds one that only the WAL records. The power fails
  // afterwards, or at the `crash_index`-th change of the disk while the store opens.
  Result<void> run_store(const std::string& wal_directory, int crash_index = 0) {
    Process& process = scheduler_.create_process("store");
    disk_.on_change = [&] {
      if (--crash_index == 0) {
        process.kill();
      }
    };
    Result<void> result = Error{ErrorCode::kCancelled, "the power has failed"};
    process.call("main", [&] {
      const auto store = txn::Store::open(process, *file_system_,
                                          {.directory = "/data",
                                           .wal_directory = wal_directory,
                                           .wal_segment_bytes = segment_bytes_});
      disk_.on_change = nullptr;
      result = store.ok() ? Result<void>() : store.error();
      if (store.ok()) {
        EXPECT_EQ((*store)->list_copies().size(), copy_count_);
        (*store)->create_copy({AccountId{++copy_count_}}, {}).value();
      }
    });
    disk_.on_change = nullptr;
    disk_.lose_power();
    return result;
  }

  Scheduler scheduler_{1};
  // A killed process's objects still refer to it.
  Disk& disk_ = *new Disk(scheduler_, {});
  const std::unique_ptr<FileSystem> file_system_ = make_file_system(disk_);
  std::uint64_t copy_count_ = 0;
  std::uint64_t segment_bytes_ = 8192;
};

TEST_F(WalLocationTest, MovesTheWalDespiteAPowerLossAtAnyStep) {
  run_script([&] {
    run_store("").value();
    for (const std::string wal_directory : {"/first", "/second", "", "/first", ""}) {
      for (int crash_index = 1; !run_store(wal_directory, crash_index).ok(); ++crash_index) {
        ASSERT_LT(crash_index, 1000);
      }
      EXPECT_EQ(read_file(*file_system_, "/data/wal-location")->substr(0, 6),
                wal_directory.substr(0, 6));
    }
  });
}

TEST_F(WalLocationTest, InterruptedMovesLeaveNoCopy) {
  segment_bytes_ = 256 << 10;  // Each round lengthens the WAL, but not the move.
  run_script([&] {
    run_store("/first").value();
    for (int crash_index = 1; !run_store("/second", crash_index).ok(); ++crash_index) {
      ASSERT_LT(crash_index, 1000);
      run_store("/first").value();
      ASSERT_EQ(file_system_->list_directory("/first")->size(), 1) << crash_index;
      ASSERT_EQ(file_system_->list_directory("/second")->size(), 0) << crash_index;
    }
  });
}

TEST_F(WalLocationTest, MovesTheWalIntoItsOwnDirectoryAndBack) {
  run_script([&] {
    for (const char* wal_directory : {"", "/data/wal", "/data/wal", "", "/first"}) {
      run_store(wal_directory).value();
    }
    run_store(read_file(*file_system_, "/data/wal-location").value()).value();
    EXPECT_TRUE(run_store("/data/spool").has_error(ErrorCode::kInvalidArgument));
    EXPECT_TRUE(run_store("").ok());
  });
}

TEST_F(WalLocationTest, RefusesToStartWithoutTheWalOrItsNewDirectory) {
  run_script([&] {
    run_store("/first").value();
    EXPECT_TRUE(run_store("/absent").has_error(ErrorCode::kNotFound));
    file_system_->rename_path("/first", "/unmounted").value();
    file_system_->sync_directory("/").value();
    for (const char* wal_directory : {"/first", "/second", ""}) {
      EXPECT_TRUE(run_store(wal_directory).has_error(ErrorCode::kFailedPrecondition));
    }
    file_system_->rename_path("/unmounted", "/first").value();
    EXPECT_TRUE(run_store("/first").ok());
  });
}

}  // namespace
}  // namespace tenantdb::simulator
