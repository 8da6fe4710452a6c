#include <filesystem>

#include "store_fixture.h"
#include "txn/replay.h"

namespace tenantdb::txn {
namespace {

using DiskFaultTest = StoreTest;

TEST_F(DiskFaultTest, AHungReadCountsAsADiskDelay) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "key", 3);
  server.get_store().run_checkpoint().value();
  server.get_file_system().set_read_hook([&](const std::string& path) {
    if (path.ends_with(".sst")) {
      server.get_file_system().set_read_hook(nullptr);
      wait_until([&] { return server.get_store().get_disk_delay() > 200ms; });
    }
    return Result<void>();
  });
  const TimePoint start_time = runtime_.now();
  server.get_copy().verify_contents().value();
  EXPECT_GT(runtime_.now() - start_time, 200ms);
  wait_until([&] { return server.get_store().get_disk_delay() == 0ms; });
}

TEST_F(DiskFaultTest, DiskAdmissionCountsTheDatabaseListOfEachRecord) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  server.get_file_system().set_disk_space(DiskSpace{1000 << 20, 102 << 20});
  wait_until([&] { return server.get_store().get_statistics().disk_usable_bytes <= 2 << 20; });
  const Result<void> result =
      run_transaction(account, [](Transaction& transaction) -> Result<void> {
        for (std::uint32_t number = 1; number <= 2000; ++number) {
          TDB_TRY(write_row(transaction, {DatabaseId{number}, kShop.id}, "key", "value"));
        }
        return {};
      });
  EXPECT_TRUE(result.has_error(ErrorCode::kNoSpace));
}

TEST_F(DiskFaultTest, AMissingOrUnusableChangeLogFailsNoCheckpoint) {
  for (const bool is_missing : {true, false}) {
    TestServer server(runtime_);
    Account& account = server.create_owner();
    commit_rows(account, "old", 3);
    server.get_store().run_checkpoint().value();
    const std::string path = server.find_files("2-1.log").at(0);
    std::filesystem::remove_all(is_missing ? get_parent_path(path) : path);
    if (!is_missing) {
      std::filesystem::create_directory(path);
    }
    commit_row(account, "only in the first database").value();
    commit_rows(account, "new", 1);
    ASSERT_TRUE(server.get_store().run_checkpoint().ok()) << is_missing;
    EXPECT_TRUE(account.get_tolerated_damage());
    server.crash();
    std::filesystem::remove(path);
    EXPECT_EQ(read_rows(server.restart_as_owner()).size(), 5);
  }
}

TEST_F(DiskFaultTest, ACheckpointTakesUnreadableUnflushedCommitsFromTheWal) {
  constexpr int kRowCount = 40;  // Several WAL segments, and more than a small tail.
  constexpr std::size_t kValueBytes = 10'000;
  TestServer server(runtime_);
  Account& account = server.create_owner();
  Account& neighbour = server.create_owner(kOtherKey);
  commit_rows(account, "flushed", 1);
  server.get_store().run_checkpoint().value();
  // A flush now writes the change logs and then fails, and the change logs cannot be read.
  const std::string directory =
      get_parent_path(get_parent_path(server.find_files("2-1.log").at(0)));
  server.get_file_system().fail_syncs(directory + "/engine");
  server.get_file_system().set_read_hook([&](const std::string& path) -> Result<void> {
    return path.starts_with(directory + "/log/") ? Error{ErrorCode::kIoError, "injected"}
                                                 : Result<void>();
  });
  for (const std::string prefix : {"first", "second"}) {
    commit_rows(account, prefix, kRowCount, kValueBytes);
    // The second checkpoint has no new entry of `account`.
    for (const std::string suffix : {"a", "b"}) {
      commit_rows(neighbour, prefix + suffix, kRowCount, kValueBytes);
      const Result<void> result = server.get_store().run_checkpoint();
      ASSERT_TRUE(result.ok()) << result.error().message;
    }
  }
  commit_rows(account, "last", 1);
  server.crash();
  server.get_file_system().fail_syncs("");
  server.get_file_system().set_read_hook(nullptr);
  Account& restarted = server.restart_as_owner();
  EXPECT_EQ(read_rows(restarted).size(), 2 * kRowCount + 2);
  verify_history(server.get_store(), restarted).value();
}

TEST_F(DiskFaultTest, TheLastDescriptorsAreKeptForTheWalAndCheckpoints) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_rows(account, "old", 1);
  server.get_file_system().set_descriptor_reserve(0.25);
  EXPECT_TRUE(
      commit_row(server.create_owner(kOtherKey), "key").has_error(ErrorCode::kResourceExhausted));
  commit_rows(account, "new", 1);
  server.get_store().run_checkpoint().value();
  EXPECT_THAT(server.find_files(".sst"), testing::IsEmpty());
  server.get_file_system().set_descriptor_reserve(1);
  EXPECT_EQ(read_rows(server.restart_as_owner()).size(), 2);
}

TEST_F(DiskFaultTest, AnOpenFailsIfConcurrentOnesHaveUsedTheDescriptorReserve) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "old", 1);
  server.get_store().run_checkpoint().value();
  server.restart().value();
  Account& account = server.get_copy();
  auto& file_system = server.get_file_system();
  file_system.set_read_hook([&](const std::string&) {
    file_system.set_descriptor_reserve(0.25);
    return Result<void>();
  });
  EXPECT_TRUE(account.get_snapshot().has_error(ErrorCode::kResourceExhausted));
  file_system.set_read_hook({});
  file_system.set_descriptor_reserve(1);
  account.become_owner({.epoch = Epoch{2}}).value();
  EXPECT_EQ(read_rows(account).size(), 1);
}

TEST_F(DiskFaultTest, TheLastCopyServesAndFlushesDespiteADamagedBlock) {
  TestServer server(runtime_,
                    [](StoreOptions& options) { options.keeps_last_copy_serving = true; });
  run_transaction(server.create_owner(), [&](Transaction& transaction) -> Result<void> {
    for (int index = 0; index < 5000; ++index) {
      TDB_TRY(write_row(transaction, kLedger, std::to_string(index),
                        std::to_string(runtime_.generate_random())));
    }
    return {};
  }).value();
  server.get_store().run_checkpoint().value();
  server.crash();
  const std::string path = server.find_files(".sst").at(0);
  invert_byte(path, std::filesystem::file_size(path) / 2);

  Account& account = server.restart_as_owner();
  EXPECT_TRUE(account.verify_contents().has_error(ErrorCode::kCorruption));
  // These flushes start a compaction, which finds the damage too.
  for (int index = 0; index < 8; ++index) {
    commit_row(account, std::to_string(index)).value();
    server.get_store().run_checkpoint().value();
  }
  wait_until([&] {
    return server.get_store().run_checkpoint().ok() &&
           account.get_statistics().unflushed_bytes == 0;
  });
  EXPECT_TRUE(account.get_tolerated_damage().value().affects_tables);
  EXPECT_EQ(read_rows(account).size(), 8);

  account.set_acknowledgement_required(true);
  EXPECT_TRUE(account.verify_contents().has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(account.get_quarantine_reason());
}

TEST_F(DiskFaultTest, AQuarantinedCopyStreamsItsHistoryWithoutItsEngine) {
  TestServer server(runtime_, [](StoreOptions& options) { options.min_staged_bytes = 100'000; });
  Account& account = server.create_owner();
  commit_rows(account, "flushed", 30, 1000);
  commit_rows(account, "staged", 1, 300'000);
  server.get_store().run_checkpoint().value();
  commit_rows(account, "unflushed", 3);
  const auto read_history = [&] {
    return read_stream(*server.get_copy().open_stream(Sequence{2}, StreamEnd::kApplied).value());
  };
  const std::string expected = read_history().value();
  account.quarantine({ErrorCode::kCorruption, "injected"});
  EXPECT_TRUE(read_history().value() == expected);

  server.crash();
  std::filesystem::remove_all(get_parent_path(server.find_files("CURRENT").at(0)));
  server.restart().value();
  EXPECT_TRUE(read_history().value() == expected);
  invert_byte(server.find_files("/2-1.log").at(0), 10'000);
  EXPECT_THAT(read_history().error().message, testing::HasSubstr("2-1.log"));
}

TEST_F(DiskFaultTest, ReplaysShareTheirMemoryAndLeaveTheHeadroomFree) {
  constexpr std::uint64_t kFlushBytes = 4 << 20;
  TestServer server(runtime_,
                    [](StoreOptions& options) { options.account_flush_bytes = kFlushBytes; });
  Account& account = server.create_owner();
  Store& store = server.get_store();
  commit_rows(account, "key", 30, 50'000);
  store.run_checkpoint().value();
  const std::string records =
      read_stream(*account.open_stream(Sequence{0}, StreamEnd::kApplied).value()).value();
  std::vector<std::unique_ptr<Replay>> replays(4);
  std::ranges::generate(replays, [&] { return store.open_replay(account, "").value(); });
  for (const std::unique_ptr<Replay>& replay : replays) {
    replay->apply_records(records).value();
  }
  EXPECT_LE(store.get_statistics().engine.memtable_bytes, kFlushBytes);

  // The margin and the headroom are 100 MiB each.
  server.get_file_system().set_disk_space(DiskSpace{1000 << 20, 200 << 20});
  wait_until([&] { return !store.reserve_disk(1 << 20, 0).ok(); });
  EXPECT_TRUE(store.open_replay(account, "")
                  .value()
                  ->apply_records(records)
                  .has_error(ErrorCode::kNoSpace));
}

TEST_F(DiskFaultTest, TheTimeOfTheLastRemovedCommitSurvivesARestart) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_rows(account, "removed", 3);
  const WallTime time = account.get_contents()->time;
  account.discard_history().value();
  commit_rows(account, "retained", 1);
  server.get_store().run_checkpoint().value();
  EXPECT_EQ(server.restart_as_owner().get_contents()->removed_time, time);
}

}  // namespace
}  // namespace tenantdb::txn
