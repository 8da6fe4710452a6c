#include "base/task_group.h"
#include "changelog/fragment.h"
#include "store_fixture.h"
#include "txn/replay.h"

namespace tenantdb::txn {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::size_t kFragmentBytes = 4096;
constexpr int kRowCount = 600;

class StagingTest : public StoreTest {
 protected:
  static void configure(StoreOptions& options) {
    options.transactions.write_set_memory_bytes = 256 << 10;
    options.account_queue_bytes = 64 << 10;
    options.min_staged_bytes = 64 << 10;
    options.fragment_bytes = kFragmentBytes;
  }

  // Spills, and writes half of its rows to each of two databases.
  static Result<void> commit_large(Account& account, char value = 'v') {
    return run_transaction(account, [&](Transaction& transaction) -> Result<void> {
      for (int index = 0; index < kRowCount; ++index) {
        TDB_TRY(write_row(transaction, index % 2 == 0 ? kShop : kLedger, std::to_string(index),
                          std::string(1000, value)));
      }
      return {};
    });
  }

  // Returns once the large commit waits for the acknowledgement of its first fragments.
  void start_large_commit() {
    const Sequence start = owner_.set_acknowledgement_required(true);
    tasks_.spawn("large", [this] { large_result_ = commit_large(owner_); });
    wait_until([&] { return to_number(owner_.get_progress().durable) >= to_number(start) + 2; });
  }

  void finish_large_commit() {
    owner_.set_acknowledgement_required(false);
    tasks_.join();
  }

  void acknowledge_all() {
    const Sequence sequenced = owner_.get_progress().sequenced.sequence;
    owner_.acknowledge(sequenced);
    owner_.wait_until_applied(sequenced, get_deadline()).value();
  }

  static void expect_large_commit(TestServer& server) {
    Account& account = server.get_copy();
    EXPECT_EQ(read_rows(account, kLedger).size(), kRowCount / 2);
    EXPECT_EQ(read_rows(account, kShop).count("0"), 1);
    EXPECT_EQ(read_log_positions(account, kLedger.database)->back(), 1);
    verify_history(server.get_store(), account).value();
  }

  void expect_no_large_commit(TestServer& server) {
    Account& account = server.get_copy();
    account.wait_until_applied(account.get_progress().sequenced.sequence, get_deadline()).value();
    EXPECT_THAT(read_rows(account, kLedger), IsEmpty());
    EXPECT_EQ(read_rows(account, kShop).count("0"), 0);
    EXPECT_THAT(*read_log_positions(account, kLedger.database), IsEmpty());
    server.get_store().run_checkpoint().value();
    EXPECT_THAT(server.find_files(".fragments"), IsEmpty());
    verify_history(server.get_store(), account).value();
  }

  TestServer server_{runtime_, configure};
  TestServer standby_{runtime_, configure};
  Account& owner_ = server_.create_owner();
  Result<void> large_result_;
  TaskGroup tasks_{runtime_};
};

TEST_F(StagingTest, ASnapshotOmitsTheFragmentsOfACommitBeforeASegmentsSuffix) {
  commit_large(owner_).value();
  commit_rows(owner_, "archived", 2);
  const SequenceRange omitted{Sequence{0}, owner_.get_progress().applied};
  commit_rows(owner_, "recent", 2);
  const auto snapshot = owner_.create_snapshot(SnapshotScope::kWithHistory, omitted).value();
  const CopyOptions options{.snapshot_head = snapshot->get_contents().head};
  Account& destination = *standby_.get_store().create_copy(kKey, options).value();
  copy_snapshot_files(*snapshot, destination).value();
  EXPECT_THAT(standby_.find_files(".fragments"), IsEmpty());

  destination.install_snapshot(false, {}, omitted).value();
  destination.verify_contents().value();
  EXPECT_EQ(read_rows(destination, kLedger), read_rows(owner_, kLedger));
}

TEST_F(StagingTest, AStreamPinsTheFragmentsOfItsLatestRecords) {
  commit_large(owner_).value();
  const SequenceRange archived{Sequence{0}, owner_.get_progress().applied};
  const auto stream = owner_.open_stream(Sequence{0}, StreamEnd::kApplied).value();
  std::string records;
  stream->read_records(records, 16 << 20).value();
  ASSERT_EQ(stream->get_sequence(), archived.through);
  owner_.trim_history(archived).value();
  EXPECT_EQ(server_.find_files(".fragments").size(), 1);

  EXPECT_EQ(stream->read_records(records, 1).value(), 0);
  owner_.trim_history(archived).value();
  EXPECT_THAT(server_.find_files(".fragments"), IsEmpty());
}

// Delays a large commit between its publication and its mark as applied.
struct DelayingRuntime final : SystemRuntime {
  DelayingRuntime() : SystemRuntime(2) {}
  void spawn(Placement placement, const char* name, TaskFunction function) override {
    SystemRuntime::spawn(placement, name, std::move(function));
    if (std::string_view(name) == "ingest") {
      is_published.set();
      is_verified.wait_until(now() + 500ms);
    }
  }
  Event is_published;
  Event is_verified;
};

TEST_F(StagingTest, VerifiedSequenceIsApplied) {
  DelayingRuntime runtime;
  TestServer server(runtime, configure);
  Account& account = server.create_owner();
  TaskGroup writer(runtime);
  writer.spawn_thread("large", [&] { commit_large(account).value(); });
  ASSERT_TRUE(runtime.is_published.wait_until(get_deadline()));
  const Sequence verified = account.verify_contents().value().head.sequence;
  EXPECT_LE(verified, account.get_progress().applied);
  runtime.is_verified.set();
}

TEST_F(StagingTest, IsOneCommitOnTheOwnerAndOnAReplica) {
  commit_row(owner_, "before").value();
  commit_large(owner_).value();
  commit_row(owner_, "after").value();
  EXPECT_EQ(owner_.get_statistics().commit_count, 3);
  replicate(owner_, standby_.create_replica());
  for (TestServer* server : {&server_, &standby_}) {
    Account& recovered = server->restart_as_owner();
    EXPECT_EQ(read_rows(recovered).size(), kRowCount / 2 + 2);
    EXPECT_EQ(read_log_positions(recovered, kShop.database)->back(), 3);
    expect_large_commit(*server);
  }
}

TEST_F(StagingTest, ASmallCommitCompletesWhileALargeOneIsStaged) {
  start_large_commit();
  TaskGroup small(runtime_);
  small.spawn("small", [&] { commit_row(owner_, "small").value(); });
  wait_until([&] { return owner_.get_statistics().commit_count == 1; });
  acknowledge_all();
  small.join();
  EXPECT_EQ(read_rows(owner_), (Rows{{"small", "v"}}));
  EXPECT_THAT(*read_log_positions(owner_, kShop.database), ElementsAre(1));
  finish_large_commit();
  large_result_.value();
  expect_large_commit(server_);
}

TEST_F(StagingTest, AFenceDoesNotWaitForStagingAndStopsIt) {
  start_large_commit();
  const auto transactions = owner_.get_transactions().value();
  transactions->fence(get_deadline()).value();
  const Head fenced = owner_.get_progress().sequenced;
  acknowledge_all();
  server_.get_store().run_checkpoint().value();
  EXPECT_EQ(owner_.get_progress().sequenced, fenced);
  transactions->unfence();
  finish_large_commit();
  large_result_.value();
  expect_large_commit(server_);
}

TEST_F(StagingTest, AMoveWaitsForASpilledStatementThatIsCommitting) {
  const auto transactions = owner_.get_transactions().value();
  const auto transaction = transactions->begin({.is_single_statement = true});
  transaction->begin_statement({}).value();
  for (int index = 0; index < kRowCount; ++index) {
    write_row(*transaction, kShop, std::to_string(index), std::string(1000, 'v')).value();
  }
  const auto try_export = [&] {
    transactions->fence(get_deadline()).value();
    const Result<std::string> exported = transactions->export_transactions(/*force=*/false);
    transactions->unfence();
    return exported;
  };
  owner_.set_acknowledgement_required(true);
  tasks_.spawn("large", [&] { transaction->commit().value(); });
  wait_until([&] { return owner_.get_progress().durable > Sequence{0}; });
  EXPECT_TRUE(try_export().has_error(ErrorCode::kResourceExhausted));
  finish_large_commit();
  EXPECT_TRUE(try_export().ok());
}

TEST_F(StagingTest, ALargeRowIsSplit) {
  commit_row(owner_, "key", std::string(100'000, 'a')).value();
  commit_row(owner_, "key", std::string(100'001, 'b')).value();
  const std::string records =
      read_stream(*owner_.open_stream(Sequence{0}, StreamEnd::kApplied).value()).value();
  for (std::string_view rest = records; !rest.empty();) {
    EXPECT_LE(changelog::take_record(rest).bytes.size(),
              changelog::kFragmentStubBytes + kFragmentBytes);
  }
  replicate(owner_, standby_.create_replica());
  EXPECT_EQ(read_rows(standby_.get_copy()), (Rows{{"key", std::string(100'001, 'b')}}));
  verify_history(standby_.get_store(), standby_.get_copy()).value();
}

TEST_F(StagingTest, RecoveryRemovesAbandonedFragmentsOnBothSides) {
  start_large_commit();
  acknowledge_all();
  replicate(owner_, standby_.create_replica());
  for (TestServer* server : {&server_, &standby_}) {
    server->get_store().run_checkpoint().value();
    EXPECT_EQ(server->find_files(".fragments").size(), 1);
  }
  owner_.become_replica();
  tasks_.join();
  EXPECT_TRUE(large_result_.has_error(ErrorCode::kNotOwner));

  Account& recovered = server_.restart_as_owner();
  expect_no_large_commit(server_);
  standby_.restart().value();
  replicate(recovered, standby_.get_copy());
  expect_no_large_commit(standby_);

  // The stubs keep the history whole for a new copy.
  TestServer new_server(runtime_, configure);
  commit_large(recovered).value();
  replicate(recovered, new_server.create_replica());
  expect_large_commit(new_server);
}

TEST_F(StagingTest, AReplicaThatRestartsOrIsCopiedDuringStagingAppliesTheCommit) {
  start_large_commit();
  acknowledge_all();
  replicate(owner_, standby_.create_replica());
  standby_.get_store().run_checkpoint().value();
  standby_.restart().value();
  const auto snapshot = owner_.create_snapshot().value();
  TestServer destination(runtime_, configure);
  Account& copy =
      **destination.get_store().create_copy(kKey, {.snapshot_head = snapshot->get_contents().head});
  copy_snapshot_files(*snapshot, copy).value();
  copy.install_snapshot().value();

  finish_large_commit();
  for (TestServer* server : {&standby_, &destination}) {
    replicate(owner_, server->get_copy());
    expect_large_commit(*server);
  }
}

TEST_F(StagingTest, AFailureBeforeTheCommitAbandonsTheFragments) {
  server_.get_file_system().fail_syncs(".fragments");
  EXPECT_TRUE(commit_large(owner_).has_error(ErrorCode::kIoError));
  server_.get_file_system().fail_syncs("");
  expect_no_large_commit(server_);
  commit_large(owner_).value();
  expect_large_commit(server_);
}

TEST_F(StagingTest, AFailedIngestionStopsNoOtherCommitAndIsRedone) {
  server_.get_file_system().fail_syncs(".log");
  commit_large(owner_).value();
  commit_row(owner_, "outside").value();
  EXPECT_TRUE(commit_row(owner_, "0").has_error(ErrorCode::kIoError));
  server_.crash();
  server_.get_file_system().fail_syncs("");
  EXPECT_EQ(read_rows(server_.restart_as_owner()).count("outside"), 1);
  expect_large_commit(server_);
}

TEST_F(StagingTest, IngestionRebuildsRemovedFiles) {
  server_.get_file_system().fail_syncs(".log");
  commit_large(owner_).value();
  const auto paths = server_.find_files(".staging");
  ASSERT_FALSE(paths.empty());
  for (const auto& path : paths) {
    std::filesystem::remove(path);
  }
  server_.get_file_system().fail_syncs("");
  ASSERT_TRUE(owner_.create_snapshot().ok());
  expect_large_commit(server_);
}

TEST_F(StagingTest, RetentionCountsAndRemovesFragmentFiles) {
  TestServer server(runtime_, [](StoreOptions& options) {
    configure(options);
    options.log_retention_bytes = 1 << 20;
  });
  Account& account = server.create_owner();
  for (const char value : {'a', 'b', 'c'}) {
    commit_large(account, value).value();
    server.get_store().run_checkpoint().value();
  }
  server.get_store().run_checkpoint().value();
  EXPECT_EQ(server.find_files(".fragments").size(), 1);
  EXPECT_EQ(account.get_contents()->databases.back().oldest_position, LogPosition{3});

  const auto snapshot = account.create_snapshot().value();
  const auto replay = server.get_store().open_replay(account, snapshot->get_directory()).value();
  const auto reader = account.open_log(kShop.database, LogPosition{3}).value();
  replay->check_earlier_log(kShop.database, *reader, [](const auto&) { return Result<void>(); })
      .value();
}

TEST_F(StagingTest, ADamagedFragmentIsNamedAndNeverShipped) {
  commit_large(owner_).value();
  server_.get_store().run_checkpoint().value();
  invert_byte(server_.find_files(".fragments").front(), 1000);
  EXPECT_THAT(owner_.verify_contents().error().message, HasSubstr("1.fragments offset=0"));
  EXPECT_TRUE(read_log_positions(owner_, kShop.database).has_error(ErrorCode::kCorruption));
  const auto stream = owner_.open_stream(Sequence{0}, StreamEnd::kApplied).value();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(read_stream(*stream).has_error(ErrorCode::kCorruption));
  }
}

TEST_F(StagingTest, ABulkCommitOfVersionOneIsStillApplied) {
  std::string records;
  changelog::RecordHeader header{
      .sequence = Sequence{1}, .database = kShop.database, .position = LogPosition{1}};
  for (const std::string_view key : {"a", "b"}) {
    std::string record;
    changelog::begin_record(record, {&kShop.database, 1});
    changelog::append_mutation(record, {.space = kShop.id, .key = key, .after = "v"});
    header.flags =
        changelog::RecordHeader::kBulk | (key == "b" ? changelog::RecordHeader::kLastPart : 0);
    header.previous_hash = header.hash;
    header.checksum += changelog::hash_entry(kShop.id, key, "v");
    changelog::seal_record(record, header, changelog::hash_record_body(record));
    records += record;
    ++header.part;
  }
  standby_.create_replica().append_records(records).value();
  standby_.get_copy().wait_until_durable(Sequence{1}, get_deadline()).value();
  EXPECT_EQ(read_rows(standby_.restart_as_owner()), (Rows{{"a", "v"}, {"b", "v"}}));
  verify_history(standby_.get_store(), standby_.get_copy()).value();
}

}  // namespace
}  // namespace tenantdb::txn
