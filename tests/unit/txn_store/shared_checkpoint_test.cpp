#include <filesystem>

#include "store_fixture.h"

namespace tenantdb::txn {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

void enable_checkpoints(StoreOptions& options) {
  options.checkpoint_interval = 10ms;
}

CopyKey make_key(std::uint64_t number) {
  return {AccountId{number}, CopyId{number}};
}

class SharedCheckpointTest : public StoreTest {
 protected:
  void wait_for_checkpoint(TestServer& server) {
    wait_until([&] { return server.get_store().get_statistics().wal_bytes_since_checkpoint == 0; });
  }

  static std::string read_shared_files(TestServer& server) {
    std::string contents;
    for (const std::string& path : server.find_files(".parts")) {
      if (const Result<std::string> file = read_file(server.get_file_system(), path); file.ok()) {
        contents += *file;
      }
    }
    return contents;
  }

  static void damage_text(TestServer& server, std::string_view text) {
    for (const std::string& path : server.find_files(".parts")) {
      const Result<std::string> contents = read_file(server.get_file_system(), path);
      if (const std::size_t offset = contents.ok() ? contents->find(text) : std::string::npos;
          offset != std::string::npos) {
        const auto file = server.get_file_system().open_file(path, {.mode = OpenMode::kWrite});
        std::ignore = file.ok() ? (*file)->write_at(offset, "#") : Result<void>();
      }
    }
  }
};

TEST_F(SharedCheckpointTest, SmallCommitsWriteNoAccountFilesAndRecoveryOpensNoAccount) {
  constexpr std::uint64_t kCopyCount = 50;
  TestServer server(runtime_, enable_checkpoints);
  for (std::uint64_t number = 1; number <= kCopyCount; ++number) {
    commit_rows(server.create_owner(make_key(number)), "key", 3);
  }
  wait_for_checkpoint(server);
  commit_rows(server.get_copy(), "later", 2);
  server.restart().value();
  EXPECT_THAT(server.find_files(".sst"), IsEmpty());
  EXPECT_THAT(server.find_files(".log"), IsEmpty());
  EXPECT_EQ(server.get_copy().get_progress().applied, Sequence{5});
  EXPECT_EQ(server.get_store().get_statistics().open_count, 0);

  for (std::uint64_t number = 1; number <= kCopyCount; ++number) {
    Account& copy = server.get_copy(make_key(number));
    EXPECT_THAT(read_rows(copy), SizeIs(number == 1 ? 5 : 3));
    EXPECT_THAT(read_log_positions(copy, kLedger.database).value(), SizeIs(number == 1 ? 5 : 3));
    verify_history(server.get_store(), copy).value();
  }
}

TEST_F(SharedCheckpointTest, AReplicaStaysClosedUntilItsTailIsLarge) {
  TestServer owner_server(runtime_);
  TestServer server(runtime_, enable_checkpoints);
  Account& owner = owner_server.create_owner();
  Account& replica = server.create_replica();
  commit_rows(owner, "small", 5);
  replicate(owner, replica);
  wait_for_checkpoint(server);
  EXPECT_EQ(read_stream(*replica.open_stream({}, StreamEnd::kApplied).value()).value(),
            read_stream(*owner.open_stream({}, StreamEnd::kApplied).value()).value());
  EXPECT_FALSE(replica.get_statistics().is_open);

  commit_rows(owner, "large", 5, 4000);
  replicate(owner, replica);
  wait_until([&] { return server.find_files(".parts").empty(); });
  EXPECT_THAT(server.find_files(".sst"), Not(IsEmpty()));
  EXPECT_EQ(read_rows(replica), read_rows(owner));
}

TEST_F(SharedCheckpointTest, TheNumberOfFilesIsLogarithmic) {
  TestServer server(runtime_, enable_checkpoints);
  Account& account = server.create_owner();
  for (int index = 0; index < 20; ++index) {
    commit_row(account, std::to_string(index)).value();
    wait_for_checkpoint(server);
  }
  wait_until([&] { return server.find_files(".parts").size() <= 4; });
  EXPECT_THAT(read_rows(server.restart_as_owner()), SizeIs(20));
}

TEST_F(SharedCheckpointTest, ADropIsFlushed) {
  TestServer server(runtime_, enable_checkpoints);
  Account& account = server.create_owner();
  commit_row(account, "key").value();
  run_transaction(account, [](Transaction& transaction) {
    return transaction.drop_space(kShop);
  }).value();
  wait_for_checkpoint(server);
  EXPECT_THAT(server.find_files(".sst"), Not(IsEmpty()));
}

TEST_F(SharedCheckpointTest, AnOldTailIsFlushed) {
  TestServer owner_server(runtime_);
  TestServer server(runtime_, [](StoreOptions& options) {
    enable_checkpoints(options);
    options.idle_timeout = 300ms;
  });
  Account& owner = owner_server.create_owner();
  Account& replica = server.create_replica();
  commit_row(owner, "key").value();
  replicate(owner, replica);
  wait_until([&] { return !server.find_files(".sst").empty(); });
  wait_until([&] { return server.find_files(".parts").empty(); });
  EXPECT_THAT(read_rows(replica), SizeIs(1));
}

TEST_F(SharedCheckpointTest, TailsThatExpireTogetherAreFlushedInTurnsWhileTheDiskHasRoom) {
  StoreOptions* options = nullptr;
  constexpr Duration kIdleTimeout = 300ms;
  TestServer server(runtime_, [&](StoreOptions& value) { options = &value; });
  for (std::uint64_t number = 1; number <= 260; ++number) {
    commit_row(server.create_owner(make_key(number)), "key").value();
  }
  const auto count_flushed_after_checkpoint = [&] {
    server.get_store().run_checkpoint(/*flush_deadline=*/runtime_.now()).value();
    return server.find_files(".sst").size();
  };
  ASSERT_EQ(count_flushed_after_checkpoint(), 0);
  server.crash();
  options->idle_timeout = kIdleTimeout;
  server.get_file_system().set_disk_space(DiskSpace{.total_bytes = 1 << 30, .available_bytes = 0});
  server.restart().value();
  ASSERT_EQ(count_flushed_after_checkpoint(), 0);
  runtime_.sleep_for(kIdleTimeout);
  EXPECT_EQ(count_flushed_after_checkpoint(), 0);

  server.get_file_system().set_disk_space(
      DiskSpace{.total_bytes = 1 << 30, .available_bytes = 1 << 30});
  wait_until([&] { return server.get_store().get_statistics().disk_spare_bytes > 0; });
  EXPECT_EQ(count_flushed_after_checkpoint(), 256);
  EXPECT_EQ(count_flushed_after_checkpoint(), 260);
}

TEST_F(SharedCheckpointTest, TheLargestTailsAreFlushedBeyondTheBudget) {
  TestServer server(runtime_, [](StoreOptions& options) {
    enable_checkpoints(options);
    options.checkpoint_wal_bytes = 64 << 10;
  });
  for (std::uint64_t number = 1; number <= 12; ++number) {
    commit_row(server.create_owner(make_key(number)), "key", std::string(1000 * number, 'v'))
        .value();
  }
  wait_for_checkpoint(server);
  EXPECT_LE(server.get_store().get_statistics().shared_checkpoint_bytes, 64 << 10);
  EXPECT_EQ(server.get_copy(make_key(1)).get_statistics().engine_bytes, 0);
  EXPECT_GT(server.get_copy(make_key(12)).get_statistics().engine_bytes, 0);
}

TEST_F(SharedCheckpointTest, AFullCheckpointSharesTheTailsThatItCannotFlushByItsDeadline) {
  for (const Duration timeout : {Duration::zero(), Duration(1h)}) {
    TestServer server(runtime_);
    commit_row(server.create_owner(), "key", "value").value();
    server.get_store().run_checkpoint(runtime_.now() + timeout).value();
    const StoreStatistics statistics = server.get_store().get_statistics();
    EXPECT_EQ(statistics.shared_checkpoint_bytes > 0, timeout == Duration::zero());
    EXPECT_EQ(statistics.wal_bytes_since_checkpoint, 0);
    server.crash();
    server.restart().value();
    EXPECT_EQ(read_rows(server.get_copy()).at("key"), "value");
  }
}

TEST_F(SharedCheckpointTest, ACheckpointWithADeadlineFlushesALimitedNumberOfTails) {
  TestServer server(runtime_);
  for (std::uint64_t number = 1; number <= 260; ++number) {
    commit_row(server.create_owner(make_key(number)), "key").value();
  }
  server.get_store().run_checkpoint(runtime_.now() + 1h).value();
  EXPECT_THAT(server.find_files(".sst"), SizeIs(256));
  EXPECT_EQ(server.get_store().get_statistics().wal_bytes_since_checkpoint, 0);
}

TEST_F(SharedCheckpointTest, ASnapshotAndAFullCheckpointWriteTheAccountsOwnFiles) {
  TestServer server(runtime_, enable_checkpoints);
  commit_row(server.create_owner(), "key", "own value").value();
  commit_row(server.create_owner(kOtherKey), "key", "neighbour's value").value();
  wait_for_checkpoint(server);
  server.restart().value();
  {
    const auto snapshot = server.get_copy().create_snapshot().value();
    std::string contents;
    for (const SnapshotFile& file : snapshot->get_files()) {
      contents +=
          read_file(server.get_file_system(), snapshot->get_directory() + "/" + file.name).value();
    }
    EXPECT_THAT(contents, HasSubstr("own value"));
    EXPECT_THAT(contents, Not(HasSubstr("neighbour")));
  }
  server.get_store().run_checkpoint().value();
  EXPECT_FALSE(server.get_copy(kOtherKey).get_statistics().is_open);
  server.crash();
  std::filesystem::remove_all(server.get_directory() + "/shared");
  server.restart().value();
  EXPECT_EQ(read_rows(server.get_copy(kOtherKey)).at("key"), "neighbour's value");
}

TEST_F(SharedCheckpointTest, ADamagedPartQuarantinesOnlyItsCopy) {
  TestServer server(runtime_, enable_checkpoints);
  for (std::uint64_t number = 1; number <= 3; ++number) {
    commit_row(server.create_owner(make_key(number)), "key", fmt::format("value {}", number))
        .value();
  }
  wait_for_checkpoint(server);
  server.crash();
  damage_text(server, "value 2");
  server.restart().value();
  // These commits make the checkpoints merge the damaged file.
  Account& neighbour = server.get_copy(make_key(1));
  neighbour.become_owner({.epoch = Epoch{2}}).value();
  commit_rows(neighbour, "later", 5);
  wait_until([&] { return server.get_copy(make_key(2)).get_quarantine_reason().has_value(); });
  EXPECT_THAT(server.get_copy(make_key(2)).get_quarantine_reason()->message,
              HasSubstr("a part of a shared file is damaged"));
  wait_for_checkpoint(server);

  server.restart().value();
  EXPECT_THAT(read_rows(server.get_copy(make_key(1))), SizeIs(6));
  EXPECT_EQ(read_rows(server.get_copy(make_key(3))).at("key"), "value 3");
  EXPECT_TRUE(server.get_copy(make_key(2)).get_snapshot().has_error(ErrorCode::kCorruption));
}

TEST_F(SharedCheckpointTest, ADamagedPartDoesNotKeepTheDataOfADeletedNeighbour) {
  TestServer server(runtime_);
  commit_row(server.create_owner(kOtherKey), "key", "damaged value").value();
  commit_rows(server.create_owner(), "deleted", 10);
  const auto run_checkpoint = [&] {
    server.get_store().run_checkpoint(/*flush_deadline=*/runtime_.now()).value();
  };
  run_checkpoint();
  server.crash();
  damage_text(server, "damaged value");
  server.restart().value();
  server.get_store().delete_copy(kKey).value();
  run_checkpoint();
  ASSERT_TRUE(server.get_copy(kOtherKey).get_quarantine_reason());
  wait_until([&] { return server.find_files(".parts").empty(); });
  server.restart().value();
  EXPECT_TRUE(server.get_copy(kOtherKey).get_snapshot().has_error(ErrorCode::kCorruption));
}

TEST_F(SharedCheckpointTest, AnOpenCopyOutlivesItsDamagedPart) {
  TestServer server(runtime_, enable_checkpoints);
  Account& account = server.create_owner();
  commit_row(account, "key", "the value").value();
  wait_for_checkpoint(server);
  damage_text(server, "the value");
  EXPECT_THAT(read_stream(*account.open_stream({}, StreamEnd::kApplied).value()).value(),
              HasSubstr("the value"));
  account.verify_contents().value();
  EXPECT_EQ(read_rows(server.restart_as_owner()).at("key"), "the value");
}

TEST_F(SharedCheckpointTest, OpenCopiesOutliveTheSharedDirectory) {
  TestServer server(runtime_, enable_checkpoints);
  commit_rows(server.create_owner(), "key", 20);
  Account& neighbour = server.create_owner(kOtherKey);
  wait_for_checkpoint(server);
  std::filesystem::rename(server.get_directory() + "/shared", server.get_directory() + "/removed");
  commit_row(neighbour, "key").value();
  wait_for_checkpoint(server);
  EXPECT_THAT(read_rows(server.restart_as_owner()), SizeIs(20));
  server.get_copy(kOtherKey).become_owner({.epoch = Epoch{2}}).value();
  server.get_copy(kOtherKey).get_transactions().value();
  EXPECT_THAT(read_rows(server.get_copy(kOtherKey)), SizeIs(1));
}

TEST_F(SharedCheckpointTest, APersistentFailureCountsAsAWriteError) {
  TestServer server(runtime_, enable_checkpoints);
  server.get_file_system().fail_syncs(".parts", ErrorCode::kNotFound);
  commit_row(server.create_owner(), "key").value();
  wait_until([&] { return server.get_store().get_statistics().write_error_count > 0; });
}

TEST_F(SharedCheckpointTest, AQuarantinedCopyKeepsItsTailReadable) {
  TestServer server(runtime_, enable_checkpoints);
  Account& account = server.create_owner();
  commit_row(account, "key", "flushed value").value();
  server.get_store().run_checkpoint().value();
  commit_row(account, "other key", "shared value").value();
  account.quarantine({ErrorCode::kCorruption, "injected"});
  wait_for_checkpoint(server);
  wait_until([&] { return !server.find_files("/quarantine").empty(); });
  server.restart().value();
  const std::string records =
      read_stream(*server.get_copy().open_stream({}, StreamEnd::kApplied).value()).value();
  EXPECT_THAT(records, HasSubstr("flushed value"));
  EXPECT_THAT(records, HasSubstr("shared value"));
}

TEST_F(SharedCheckpointTest, ADeletedCopysPartsAreRemovedAndNeverReachALaterCopy) {
  TestServer server(runtime_, enable_checkpoints);
  commit_row(server.create_owner(kOtherKey), "key").value();
  commit_rows(server.create_owner(), "deleted", 10);
  wait_for_checkpoint(server);
  server.get_store().delete_copy(kKey).value();
  const CopyKey returned_key{kKey.account, CopyId{9}};
  commit_row(server.create_owner(returned_key), "returned").value();
  wait_until([&] { return read_shared_files(server).find("deleted") == std::string::npos; });
  server.restart().value();
  EXPECT_EQ(server.get_store().find_copy(kKey), nullptr);
  EXPECT_EQ(read_rows(server.get_copy(returned_key)), (Rows{{"returned", "v"}}));
}

TEST_F(SharedCheckpointTest, CommitsInDoubtCanBeDiscardedFromAPart) {
  TestServer owner_server(runtime_);
  TestServer server(runtime_, enable_checkpoints);
  Account& owner = owner_server.create_owner();
  Account& replica = server.create_replica();
  commit_rows(owner, "key", 4);
  ship_records(owner, replica);
  replica.commit_through(Sequence{2});
  wait_for_checkpoint(server);
  replica.discard_after(Sequence{3}).value();
  replica.become_owner({.epoch = Epoch{2}}).value();
  commit_rows(replica, "new", 8);
  wait_for_checkpoint(server);
  Account& recovered = server.restart_as_owner();
  EXPECT_THAT(read_rows(recovered), SizeIs(11));
  EXPECT_FALSE(read_rows(recovered).contains("key3"));
  verify_history(server.get_store(), recovered).value();
}

}  // namespace
}  // namespace tenantdb::txn
