#include "store_fixture.h"

namespace tenantdb::txn {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr std::uint64_t kMebibyte = 1 << 20;

class DiskTest : public StoreTest {
 protected:
  // The margin is a tenth of the disk: 100 MiB.
  void set_available_bytes(TestServer& server, std::uint64_t byte_count) {
    server.get_file_system().set_disk_space(DiskSpace{1000 * kMebibyte, byte_count});
    wait_until([&] {
      const StoreStatistics statistics = server.get_store().get_statistics();
      return statistics.disk_total_bytes == 1000 * kMebibyte &&
             (statistics.disk_usable_bytes > 0) == (byte_count > 100 * kMebibyte);
    });
  }
};

TEST_F(DiskTest, ANearlyFullDiskRefusesOnlyWritesThatNeedSpace) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_rows(account, "key", 3);
  set_available_bytes(server, 90 * kMebibyte);

  const Result<void> refused = commit_row(account, "new");
  ASSERT_TRUE(refused.has_error(ErrorCode::kNoSpace));
  EXPECT_THAT(refused.error().message, HasSubstr("nearly full"));
  EXPECT_TRUE(server.get_store().create_copy(kOtherKey, {}).has_error(ErrorCode::kNoSpace));
  run_transaction(account, [](Transaction& transaction) -> Result<void> {
    return write_row(transaction, kShop, "key0", std::nullopt);
  }).value();
  EXPECT_EQ(read_rows(account).size(), 2);
  EXPECT_TRUE(account.create_snapshot().ok());

  set_available_bytes(server, 200 * kMebibyte);
  EXPECT_TRUE(commit_row(account, "new").ok());
  verify_history(server.get_store(), account).value();
}

TEST_F(DiskTest, ASpilledDeleteMayUseHalfOfTheMargin) {
  TestServer server(runtime_, [](StoreOptions& options) {
    options.transactions.write_set_memory_bytes = 64 << 10;
  });
  Account& account = server.create_owner();
  commit_rows(account, "key", 10, 50'000);
  set_available_bytes(server, 90 * kMebibyte);
  run_transaction(account, [](Transaction& transaction) -> Result<void> {
    for (int index = 0; index < 10; ++index) {
      TDB_TRY(write_row(transaction, kShop, "key" + std::to_string(index), std::nullopt));
    }
    return {};
  }).value();
  EXPECT_TRUE(read_rows(account).empty());
}

TEST_F(DiskTest, ReservationsExcludeEachOther) {
  TestServer server(runtime_);
  set_available_bytes(server, 300 * kMebibyte);
  auto reservation = server.get_store().reserve_disk(60 * kMebibyte, 1).value();
  EXPECT_TRUE(server.get_store().reserve_disk(60 * kMebibyte, 1).has_error(ErrorCode::kNoSpace));
  reservation.reset();
  EXPECT_TRUE(server.get_store().reserve_disk(60 * kMebibyte, 1).ok());
}

TEST_F(DiskTest, TransfersLeaveHeadroomForCommits) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  set_available_bytes(server, 300 * kMebibyte);
  std::vector<std::unique_ptr<DiskReservation>> reservations;
  for (std::uint64_t byte_count = kMebibyte; byte_count > 0; byte_count /= 2) {
    while (auto reservation = server.get_store().reserve_disk(byte_count, 0)) {
      reservations.push_back(std::move(*reservation));
    }
  }
  EXPECT_GE(server.get_store().get_statistics().disk_usable_bytes, 100 * kMebibyte);
  EXPECT_TRUE(commit_row(account, "key").ok());
}

// The margin and the headroom are 1,000 inodes each.
TEST_F(DiskTest, InodesLimitTransfersBeforeCommits) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  const auto set_available_inodes = [&](std::uint64_t count) {
    server.get_file_system().set_disk_space(
        DiskSpace{1000 * kMebibyte, 900 * kMebibyte, 10'000, count});
  };
  set_available_inodes(2100);
  wait_until(
      [&] { return server.get_store().reserve_disk(0, 200).has_error(ErrorCode::kNoSpace); });
  EXPECT_TRUE(server.get_store().reserve_disk(0, 50).ok());
  set_available_inodes(1500);
  wait_until([&] { return server.get_store().reserve_disk(0, 0).has_error(ErrorCode::kNoSpace); });
  EXPECT_TRUE(commit_row(account, "first").ok());
  set_available_inodes(900);
  int row_count = 0;
  wait_until([&] {
    return commit_row(account, std::to_string(++row_count)).has_error(ErrorCode::kNoSpace);
  });
}

TEST_F(DiskTest, TheQuotaRefusesGrowthOnly) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  const auto commit_with_quota = [&](const std::string& key, std::size_t value_bytes) {
    const auto transaction = account.get_transactions().value()->begin();
    transaction->begin_statement({}).value();
    write_row(*transaction, kShop, key, std::string(value_bytes, 'v')).value();
    return transaction->commit({.max_data_bytes = 1000});
  };
  commit_with_quota("a", 900).value();
  EXPECT_TRUE(commit_with_quota("b", 200).has_error(ErrorCode::kResourceExhausted));
  commit_with_quota("a", 5).value();
  EXPECT_TRUE(commit_with_quota("b", 200).ok());
}

TEST_F(DiskTest, ACheckpointWithoutSpaceKeepsTheWal) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "key", 5);
  server.get_file_system().fail_syncs("/accounts/", ErrorCode::kNoSpace);
  EXPECT_TRUE(server.get_store().run_checkpoint().has_error(ErrorCode::kNoSpace));
  EXPECT_GT(server.get_store().get_statistics().wal_bytes_since_checkpoint, 0);
  server.get_file_system().fail_syncs("");
  server.get_store().run_checkpoint().value();
  Account& recovered = server.restart_as_owner();
  EXPECT_EQ(read_rows(recovered).size(), 5);
  verify_history(server.get_store(), recovered).value();
}

TEST_F(DiskTest, AnAccountThatCannotFlushDoesNotPinTheWal) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "key", 5);
  server.get_file_system().fail_syncs("/accounts/");
  server.get_store().run_checkpoint().value();
  EXPECT_EQ(server.get_store().get_statistics().wal_bytes_since_checkpoint, 0);
  server.crash();
  server.get_file_system().fail_syncs("");
  Account& recovered = server.restart_as_owner();
  EXPECT_EQ(read_rows(recovered).size(), 5);
  verify_history(server.get_store(), recovered).value();
}

TEST_F(DiskTest, RetentionWaitsForPins) {
  TestServer server(runtime_, [](StoreOptions& options) { options.log_retention_bytes = 20'000; });
  Account& account = server.create_owner();
  auto pin = account.pin_history(Sequence{0});
  commit_rows(account, "key", 100, 1000);
  for (int count = 0; count < 2; ++count) {
    server.get_store().run_checkpoint().value();
  }
  EXPECT_GT(account.get_statistics().pinned_bytes, 200'000);
  EXPECT_GT(account.get_statistics().pinned_excess_bytes, 180'000);
  verify_history(server.get_store(), account).value();

  pin.reset();
  server.get_store().run_checkpoint().value();
  EXPECT_LE(account.get_statistics().log_bytes, 40'000);
  EXPECT_THAT(read_log_positions(account, kShop.database).error().message,
              HasSubstr("oldest_position="));
  EXPECT_TRUE(
      account.open_stream(Sequence{0}, StreamEnd::kApplied).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(server.restart_as_owner().verify_contents().ok());
}

TEST_F(DiskTest, DiscardWaitsForATransientPin) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  auto pin = account.pin_history(Sequence{0});
  commit_rows(account, "key", 5);
  server.get_store().run_checkpoint().value();
  TaskGroup tasks(runtime_);
  tasks.spawn("reader", [&] {
    runtime_.sleep_for(300ms);
    pin.reset();
  });
  account.discard_history().value();
  EXPECT_EQ(account.get_statistics().log_bytes, 0);
}

TEST_F(DiskTest, TheLogBudgetTakesFromTheLargestAccount) {
  TestServer server(runtime_, [](StoreOptions& options) { options.log_budget_bytes = 100'000; });
  commit_rows(server.create_owner(kOtherKey), "key", 10, 1000);
  commit_rows(server.create_owner(), "key", 100, 1000);
  server.get_store().run_checkpoint().value();
  server.restart().value();  // Retention also reaches closed accounts.
  server.get_store().run_checkpoint().value();
  EXPECT_LE(server.get_store().get_statistics().log_bytes, 100'000);
  verify_history(server.get_store(), server.get_copy(kOtherKey)).value();
}

TEST_F(DiskTest, ADamagedChangeLogIsNamedAndNeverShipped) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_rows(account, "key", 5);
  server.get_store().run_checkpoint().value();
  invert_byte(server.find_files("2-1.log").front(), 100);

  const auto stream = account.open_stream(Sequence{0}, StreamEnd::kSequenced).value();
  EXPECT_FALSE(account.get_tolerated_damage());
  EXPECT_THAT(read_stream(*stream).error().message, HasSubstr("2-1.log offset=0"));
  EXPECT_THAT(account.get_tolerated_damage().value().error.message, HasSubstr("2-1.log"));
  EXPECT_TRUE(account.verify_contents().has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(commit_row(account, "new").ok());
}

TEST_F(DiskTest, AMissingChangeLogSegmentLeavesTheTablesInService) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "key", 5);
  server.get_store().run_checkpoint().value();
  server.crash();
  std::filesystem::remove(server.find_files("2-1.log").at(0));

  Account& account = server.restart_as_owner();
  EXPECT_TRUE(commit_row(account, "new").ok());
  EXPECT_EQ(read_rows(account).size(), 6);
  EXPECT_THAT(account.get_tolerated_damage().value().error.message, HasSubstr("2-1.log size=0"));
  EXPECT_TRUE(account.verify_contents().has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(account.create_snapshot().ok());

  account.discard_history().value();
  EXPECT_TRUE(account.verify_contents().ok());
  EXPECT_FALSE(account.get_tolerated_damage());
}

TEST_F(DiskTest, AQuarantineLastsUntilItsFileIsRemoved) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "key", 5);
  server.create_owner(kOtherKey);
  server.get_copy().quarantine({ErrorCode::kCorruption, "injected"});
  for (int count = 0; count < 2; ++count) {
    server.restart().value();
    EXPECT_THAT(server.get_copy().get_quarantine_reason().value().message, EndsWith("d: injected"));
    EXPECT_FALSE(server.get_copy(kOtherKey).get_quarantine_reason());
    server.get_store().run_checkpoint().value();
  }
  server.crash();
  std::filesystem::remove(server.find_files("quarantine").at(0));
  Account& account = server.restart_as_owner();
  EXPECT_TRUE(commit_row(account, "new").ok());
  EXPECT_EQ(read_rows(account).size(), 6);
}

TEST_F(DiskTest, ADamagedEngineFileQuarantinesOnlyItsAccount) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "key", 5);
  server.get_store().run_checkpoint().value();
  invert_byte(server.find_files(".sst").front(), 10);
  Account& neighbour = server.create_owner(kOtherKey);

  EXPECT_TRUE(server.get_copy().verify_contents().has_error(ErrorCode::kCorruption));
  EXPECT_THAT(commit_row(server.get_copy(), "new").error().message, HasSubstr(".sst"));
  EXPECT_FALSE(server.get_copy().create_snapshot().ok());
  EXPECT_TRUE(commit_row(neighbour, "new").ok());
  EXPECT_TRUE(server.get_store().run_checkpoint().ok());
  EXPECT_EQ(server.get_store().get_statistics().quarantined_count, 1);
}

}  // namespace
}  // namespace tenantdb::txn
