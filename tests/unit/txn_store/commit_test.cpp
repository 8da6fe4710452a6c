#include "base/probe.h"
#include "base/task_group.h"
#include "store_fixture.h"
#include "txn/replay.h"

namespace tenantdb::txn {
namespace {

using testing::ElementsAre;

class CommitTest : public StoreTest {};

TEST_F(CommitTest, LogsACommitInEachDatabaseThatItWrote) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_row(account, "a").value();
  commit_rows(account, "b", 1);

  const auto shop = account.open_log(kShop.database, LogPosition{2}).value();
  const auto ledger = account.open_log(kLedger.database, LogPosition{1}).value();
  const changelog::Record shop_record = *shop->read_next().value();
  const changelog::Record ledger_record = *ledger->read_next().value();
  EXPECT_EQ(shop_record.header.sequence, Sequence{2});
  EXPECT_EQ(ledger_record.header.sequence, Sequence{2});
  EXPECT_EQ(ledger_record.header.position, LogPosition{1});
  EXPECT_EQ(shop_record.header.transaction_id, ledger_record.header.transaction_id);
  EXPECT_THAT(shop_record.get_databases(), ElementsAre(kShop.database, kLedger.database));
  // Index 0 is the system database.
  EXPECT_EQ(account.get_contents()->databases[1].checksum, shop_record.header.checksum);
}

TEST_F(CommitTest, SyncsOnlyTheWal) {
  TestServer server(runtime_, [](StoreOptions& options) { options.wal_segment_bytes = 4 << 20; });
  Account& account = server.create_owner();
  wait_until([&] { return server.find_files(".wal").size() == 2; });
  const std::uint64_t sync_count = server.get_file_system().get_sync_count();
  commit_rows(account, "key", 50);
  EXPECT_EQ(server.get_file_system().get_sync_count() - sync_count, 50);
}

TEST_F(CommitTest, KeepsConcurrentIncrementsThroughFlushesAndCheckpoints) {
  constexpr int kWriterCount = 32;
  constexpr int kIncrementCount = 100;
  TestServer server(runtime_, [](StoreOptions& options) {
    options.checkpoint_wal_bytes = 512 << 10;
    options.account_flush_bytes = 128 << 10;
  });
  Account& account = server.create_owner();
  run_in_parallel(runtime_, kWriterCount, kWriterCount, [&](std::size_t writer) {
    for (int index = 0; index < kIncrementCount; ++index) {
      run_transaction(account, [&](Transaction& transaction) -> Result<void> {
        std::string buffer;
        TDB_ASSIGN(const auto value, transaction.get(kShop, "sum", buffer, {LockMode::kExclusive}));
        const std::string sum = std::to_string(std::stoi(std::string(value.value_or("0"))) + 1);
        TDB_TRY(write_row(transaction, kShop, "sum", sum));
        return write_row(transaction, kLedger, std::to_string(writer), sum);
      }).value();
    }
  });
  Account& recovered = server.restart_as_owner();
  EXPECT_EQ(read_rows(recovered).at("sum"), std::to_string(kWriterCount * kIncrementCount));
  EXPECT_EQ(read_log_positions(recovered, kLedger.database)->size(),
            kWriterCount * kIncrementCount);
  verify_history(server.get_store(), recovered).value();
}

TEST_F(CommitTest, DropsSpacesAndDatabasesWithTheirChecksums) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  const Space index{kShop.database, SpaceId{2}};
  commit_rows(account, "key", 3);
  const Checksum expected = account.get_contents()->databases[1].checksum;
  run_transaction(account, [&](Transaction& transaction) -> Result<void> {
    return write_row(transaction, index, "entry", "");
  }).value();
  run_transaction(account, [&](Transaction& transaction) -> Result<void> {
    TDB_TRY(transaction.drop_space(index));
    return transaction.drop_database(kLedger.database);
  }).value();

  Account& recovered = server.restart_as_owner();
  const AccountContents contents = recovered.get_contents().value();
  EXPECT_EQ(contents.databases[1].checksum, expected);
  EXPECT_TRUE(contents.databases[2].is_dropped);
  EXPECT_EQ(contents.databases[2].checksum, Checksum{});
  EXPECT_TRUE(read_rows(recovered, kLedger).empty());
  verify_history(server.get_store(), recovered).value();
}

// The commit spans several parts, and is too small to be staged.
class LargeCommitTest : public StoreTest {
 protected:
  static constexpr int kRowCount = 1200;

  static void configure(StoreOptions& options) {
    options.transactions.write_set_memory_bytes = 2 << 20;
    options.account_queue_bytes = 512 << 10;
  }

  void commit_large(Account& account) {
    run_transaction(account, [&](Transaction& transaction) -> Result<void> {
      for (int index = 0; index < kRowCount; ++index) {
        TDB_TRY(write_row(transaction, index % 2 == 0 ? kShop : kLedger, std::to_string(index),
                          std::string(1000, 'v')));
      }
      return {};
    }).value();
  }
};

TEST_F(LargeCommitTest, IsOneCommitOnTheOwnerAndOnAReplica) {
  TestServer server(runtime_, configure);
  TestServer standby(runtime_, configure);
  Account& account = server.create_owner();
  commit_row(account, "before").value();
  commit_large(account);
  commit_row(account, "after").value();
  replicate(account, standby.create_replica());

  for (TestServer* each : {&server, &standby}) {
    Account& recovered = each->restart_as_owner();
    EXPECT_EQ(recovered.get_progress().applied, Sequence{3});
    EXPECT_EQ(read_rows(recovered).size(), kRowCount / 2 + 2);
    EXPECT_EQ(read_log_positions(recovered, kLedger.database)->back(), 1);
    verify_history(each->get_store(), recovered).value();
  }
}

TEST_F(LargeCommitTest, LeavesNothingWhenOnlyItsFirstPartsArrive) {
  TestServer server(runtime_, configure);
  TestServer standby(runtime_, configure);
  Account& account = server.create_owner();
  commit_large(account);
  std::string first_part;
  account.open_stream(Sequence{0}, StreamEnd::kSequenced)
      .value()
      ->read_records(first_part, 1)
      .value();

  standby.create_replica().append_records(first_part).value();
  standby.get_store().run_checkpoint().value();
  standby.get_copy().append_records(first_part).value();  // A reconnected stream starts over.
  Account& promoted = standby.restart_as_owner();
  commit_row(promoted, "key").value();
  EXPECT_EQ(read_rows(standby.restart_as_owner()), (Rows{{"key", "v"}}));
}

TEST_F(CommitTest, ReplayDetectsAWrongBeforeImage) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_row(account, "key", "old").value();
  run_transaction(account, [](Transaction& transaction) -> Result<void> {
    return transaction.put(kShop, "key", "wrong", "new");
  }).value();

  const auto stream = account.open_stream(Sequence{0}, StreamEnd::kApplied).value();
  const auto replay = server.get_store().open_replay(account, "").value();
  const Result<void> replayed = replay->apply_records(read_stream(*stream).value());
  EXPECT_THAT(replayed.error().message, testing::HasSubstr("before image"));
  EXPECT_TRUE(account.verify_contents().has_error(ErrorCode::kCorruption));
  // Every copy that applies this commit has the same mismatch.
  EXPECT_FALSE(account.get_quarantine_reason());
  EXPECT_TRUE(account.get_tolerated_damage().value().affects_tables);
}

TEST_F(CommitTest, ReplayDetectsAnInsertOverAnExistingKey) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_row(account, "key", "old").value();
  run_transaction(account, [](Transaction& transaction) {
    return transaction.put(kShop, "key", std::nullopt, "new");
  }).value();
  const auto stream = account.open_stream(Sequence{0}, StreamEnd::kApplied).value();
  const auto replay = server.get_store().open_replay(account, "").value();
  replay->apply_records(read_stream(*stream).value()).value();
  EXPECT_TRUE(replay->verify_contents().has_error(ErrorCode::kCorruption));

  run_transaction(account, [](Transaction& transaction) {
    return transaction.drop_space(kShop);
  }).value();
  EXPECT_TRUE(
      replay->apply_records(read_stream(*stream).value()).has_error(ErrorCode::kCorruption));
}

struct FakeConfirmer final : OwnershipConfirmer {
  bool wait_for_lease(Duration /*timeout*/) override { return true; }
  bool wait_until_connected(Duration) override { return is_connected; }
  bool confirm_ownership(Duration) override {
    ++confirmation_count;
    return is_owner;
  }

  bool is_connected = true;
  bool is_owner = true;
  int confirmation_count = 0;
};

std::shared_ptr<FakeConfirmer> install_confirmer(Account& account) {
  const auto confirmer = std::make_shared<FakeConfirmer>();
  account.become_replica();
  account.become_owner({.epoch = Epoch{2}, .confirmer = confirmer}).value();
  return confirmer;
}

TEST_F(CommitTest, RefusesStatementsWhileTheStandbyIsDisconnected) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  const auto confirmer = install_confirmer(account);
  confirmer->is_connected = false;
  EXPECT_TRUE(commit_row(account, "key").has_error(ErrorCode::kNotOwner));
  confirmer->is_connected = true;
  EXPECT_TRUE(commit_row(account, "key").ok());
  account.become_replica();
  EXPECT_TRUE(commit_row(account, "key").has_error(ErrorCode::kNotOwner));
}

TEST_F(CommitTest, NoKindOfReadSucceedsWithoutConfirmation) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  install_confirmer(account)->is_owner = false;
  const auto manager = account.get_transactions().value();
  const auto begin_statement = [&] {
    auto transaction = manager->begin();
    transaction->begin_statement({}).value();
    return transaction;
  };
  std::string buffer;
  EXPECT_TRUE(manager->confirm_ownership().has_error(ErrorCode::kNotOwner));
  EXPECT_TRUE(begin_statement()->get(kShop, "key", buffer).has_error(ErrorCode::kNotOwner));
  EXPECT_TRUE(begin_statement()->acquire_named_lock("name", 1, 0s).has_error(ErrorCode::kNotOwner));
  const auto read_with_lock = [&] {
    auto transaction = begin_statement();
    transaction->get(kShop, "key", buffer, {.lock = LockMode::kExclusive}).value();
    return transaction;
  };
  EXPECT_TRUE(read_with_lock()->end_statement().has_error(ErrorCode::kNotOwner));
  EXPECT_TRUE(read_with_lock()->rollback_statement().has_error(ErrorCode::kNotOwner));
  EXPECT_TRUE(read_with_lock()->commit().has_error(ErrorCode::kNotOwner));
}

TEST_F(CommitTest, ConfirmsEachSnapshotOnceAndNoWrite) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  const auto confirmer = install_confirmer(account);
  const auto transaction = account.get_transactions().value()->begin();
  std::string buffer;
  const auto run_statement = [&](const char* key, bool writes) {
    transaction->begin_statement({}).value();
    transaction->get(kShop, key, buffer, {.lock = writes ? LockMode::kExclusive : LockMode::kNone})
        .value();
    if (writes) {
      transaction->put(kShop, key, std::nullopt, "value").value();
    }
    transaction->end_statement().value();
    return std::exchange(confirmer->confirmation_count, 0);
  };
  EXPECT_EQ(run_statement("first", true), 0);
  EXPECT_EQ(run_statement("other", false), 1);
  EXPECT_EQ(run_statement("first", false), 0);
  EXPECT_EQ(run_statement("second", true), 0);
  // This read can show what the previous write has read.
  EXPECT_EQ(run_statement("second", false), 1);
}

TEST_F(CommitTest, ThrottleDelaysCommits) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  account.set_write_rate_limit(100'000);
  const TimePoint start_time = runtime_.now();
  commit_rows(account, "key", 11, 500);
  EXPECT_GE(runtime_.now() - start_time, 100ms);
}

TEST_F(CommitTest, LargeCommitsAreLimitedOnlyWhileAnotherAccountCommits) {
  // At this rate, each large commit after the first waits for a second.
  TestServer server(runtime_, [](StoreOptions& options) { options.large_commit_rate = 1; });
  Account& account = server.create_owner();
  Account& neighbour = server.create_owner(kOtherKey);
  const std::string large_value(20'000, 'v');
  const std::uint64_t initial_count = get_probe_counts()["store.large_commit_delayed"];
  for (const char* key : {"first", "second", "third"}) {
    ASSERT_TRUE(commit_row(account, key, large_value).ok());
  }
  EXPECT_EQ(get_probe_counts()["store.large_commit_delayed"], initial_count);

  std::atomic<bool> is_done = false;
  ASSERT_TRUE(commit_row(neighbour, "key").ok());
  TaskGroup tasks(runtime_);
  tasks.spawn("neighbour", [&] {
    for (int index = 0; !is_done; ++index) {
      ASSERT_TRUE(commit_row(neighbour, "key", std::to_string(index)).ok());
    }
  });
  const TimePoint start_time = runtime_.now();
  EXPECT_TRUE(commit_row(account, "fourth", large_value).ok());
  EXPECT_TRUE(commit_row(account, "fifth", large_value).ok());
  EXPECT_GE(runtime_.now() - start_time, 1s);
  is_done = true;
}

TEST_F(CommitTest, ClosesAnIdleAccountAndReopensItOnDemand) {
  TestServer server(runtime_, [](StoreOptions& options) { options.idle_timeout = 1ms; });
  Account& account = server.create_owner();
  commit_rows(account, "first", 3);
  wait_until([&] { return !account.get_statistics().is_open; });

  const auto stream = account.open_stream(Sequence{3}, StreamEnd::kSequenced).value();
  EXPECT_EQ(account.find_head(Sequence{3}).value(), account.get_progress().sequenced);
  EXPECT_EQ(read_stream(*stream).value(), "");
  EXPECT_FALSE(account.get_statistics().is_open);

  commit_rows(account, "second", 3);
  EXPECT_EQ(read_rows(account).size(), 6);
  verify_history(server.get_store(), account).value();
}

}  // namespace
}  // namespace tenantdb::txn
