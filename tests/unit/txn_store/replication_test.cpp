#include "base/task_group.h"
#include "store_fixture.h"
#include "txn/replay.h"

namespace tenantdb::txn {
namespace {

class ReplicationTest : public StoreTest {
 protected:
  Account& create_destination(const FileSnapshot& snapshot) {
    const CopyOptions options{.snapshot_head = snapshot.get_contents().head};
    return *standby_.get_store().create_copy(kKey, options).value();
  }

  TestServer server_{runtime_};
  TestServer standby_{runtime_, [](StoreOptions& options) { options.account_queue_bytes = 8192; }};
  Account& owner_ = server_.create_owner();
};

TEST_F(ReplicationTest, CommitsOnlyAfterTheAcknowledgement) {
  Account& replica = standby_.create_replica();
  owner_.set_acknowledgement_required(true);
  TaskGroup client(runtime_);
  client.spawn("client", [&] { commit_row(owner_, "key").value(); });
  owner_.wait_until_durable(Sequence{1}, get_deadline()).value();
  ship_records(owner_, replica);
  EXPECT_TRUE(read_rows(owner_).empty());
  EXPECT_TRUE(read_rows(replica).empty());
  EXPECT_TRUE(read_log_positions(owner_, kShop.database)->empty());

  owner_.acknowledge(Sequence{1});
  owner_.become_replica();  // An acknowledged commit still completes.
  client.join();
  replicate(owner_, replica);
  EXPECT_EQ(read_rows(replica), (Rows{{"key", "v"}}));
}

TEST_F(ReplicationTest, FormerOwnersCommitCompletesByTheNewOwnersWatermark) {
  owner_.set_acknowledgement_required(true);
  TaskGroup client(runtime_);
  Event finished;
  client.spawn("client", [&] {
    EXPECT_TRUE(commit_row(owner_, "key").ok());
    finished.set();
  });
  owner_.wait_until_durable(Sequence{1}, get_deadline()).value();
  owner_.become_replica(/*decision_deadline=*/kNoDeadline);
  EXPECT_FALSE(finished.wait_until(runtime_.now() + 20ms));
  owner_.commit_through(Sequence{1});
  client.join();
}

TEST_F(ReplicationTest, FormerOwnersCommitIsUnknownOnceItIsDiscarded) {
  owner_.set_acknowledgement_required(true);
  TaskGroup client(runtime_);
  client.spawn("client", [&] {
    EXPECT_TRUE(commit_row(owner_, "key").has_error(ErrorCode::kOutcomeUnknown));
  });
  owner_.wait_until_durable(Sequence{1}, get_deadline()).value();
  owner_.become_replica(/*decision_deadline=*/kNoDeadline);
  owner_.discard_after(Sequence{}).value();
}

TEST_F(ReplicationTest, RemovingTheStandbyReleasesWaitingCommits) {
  owner_.set_acknowledgement_required(true);
  TaskGroup client(runtime_);
  client.spawn("client", [&] { commit_row(owner_, "key").value(); });
  owner_.wait_until_durable(Sequence{1}, get_deadline()).value();
  owner_.set_acknowledgement_required(false);
}

TEST_F(ReplicationTest, RefusesGapsDamageAndOtherHistories) {
  Account& replica = standby_.create_replica();
  commit_rows(owner_, "key", 2);
  const auto read_after = [](Account& account, Sequence after) {
    return read_stream(*account.open_stream(after, StreamEnd::kSequenced).value()).value();
  };
  EXPECT_TRUE(replica.append_records(read_after(owner_, Sequence{1}))
                  .has_error(ErrorCode::kFailedPrecondition));
  std::string damaged = read_after(owner_, Sequence{0});
  damaged.back() ^= 1;
  EXPECT_TRUE(replica.append_records(damaged).has_error(ErrorCode::kCorruption));
  EXPECT_EQ(replica.get_progress().sequenced, Head{});

  Account& stranger = server_.create_owner(kOtherKey);
  commit_row(stranger, "other").value();
  replica.append_records(read_after(stranger, Sequence{0})).value();
  EXPECT_NE(replica.find_head(Sequence{1}).value(), owner_.find_head(Sequence{1}).value());
  EXPECT_TRUE(replica.append_records(read_after(owner_, Sequence{1}))
                  .has_error(ErrorCode::kFailedPrecondition));

  const auto stream = replica.open_stream(Sequence{0}, StreamEnd::kSequenced).value();
  replica.discard_after(Sequence{0}).value();
  EXPECT_TRUE(read_stream(*stream).has_error(ErrorCode::kAborted));
  replicate(owner_, replica);
  EXPECT_EQ(read_rows(replica), read_rows(owner_));
}

TEST_F(ReplicationTest, AStreamThatLagsReadsTheChangeLogsAndThenMemory) {
  const auto stream = owner_.open_stream(Sequence{0}, StreamEnd::kSequenced).value();
  commit_rows(owner_, "flushed", 20, 100'000);
  server_.get_store().run_checkpoint().value();
  commit_rows(owner_, "buffered", 20, 100'000);
  Account& replica = standby_.create_replica();
  replica.append_records(read_stream(*stream).value()).value();
  EXPECT_EQ(replica.get_progress().sequenced, owner_.get_progress().sequenced);
}

TEST_F(ReplicationTest, InstallsASnapshotUnderItsTailAcrossARestart) {
  commit_rows(owner_, "before", 50, 500);
  const auto snapshot = owner_.create_snapshot().value();
  commit_rows(owner_, "after", 100, 500);
  server_.get_store().run_checkpoint().value();

  ship_records(owner_, create_destination(*snapshot));
  standby_.get_copy().commit_through(Sequence{150});
  standby_.get_store().run_checkpoint().value();
  standby_.restart().value();
  Account& destination = standby_.get_copy();
  EXPECT_TRUE(destination.is_awaiting_snapshot());
  EXPECT_FALSE(destination.become_owner({}).ok());
  copy_snapshot_files(*snapshot, destination).value();
  destination.install_snapshot().value();

  Account& promoted = standby_.restart_as_owner();
  EXPECT_EQ(read_rows(promoted), read_rows(owner_));
  verify_history(standby_.get_store(), promoted).value();
}

class OmissionTest : public ReplicationTest {
 protected:
  void SetUp() override {
    commit_rows(owner_, "key", 100, 500);
    snapshot_ = owner_.create_snapshot(SnapshotScope::kWithHistory, kOmitted).value();
    copy_snapshot_files(*snapshot_, create_destination(*snapshot_)).value();
  }

  Result<void> install_snapshot() {
    return standby_.get_copy().install_snapshot(false, {}, kOmitted);
  }

  static std::string read_history(Account& account) {
    return read_stream(*account.open_stream(kOmitted.through, StreamEnd::kApplied).value()).value();
  }

  static constexpr SequenceRange kOmitted{Sequence{0}, Sequence{97}};
  std::unique_ptr<FileSnapshot> snapshot_;
};

TEST_F(OmissionTest, CutsSegmentsAtTheLastOmittedCommit) {
  install_snapshot().value();
  Account& promoted = standby_.restart_as_owner();
  const AccountContents contents = promoted.verify_contents().value();
  for (const DatabaseId database : {kShop.database, kLedger.database}) {
    const auto status = std::ranges::find(contents.databases, database, &DatabaseStatus::id);
    EXPECT_EQ(status->oldest_position, LogPosition{97});
  }
  EXPECT_EQ(promoted.get_history_bounds().value().removed, kOmitted.through);
  EXPECT_EQ(read_history(promoted), read_history(owner_));

  commit_rows(promoted, "after", 3, 500);
  standby_.get_store().run_checkpoint().value();
  standby_.restart_as_owner().verify_contents().value();
  verify_history(server_.get_store(), owner_).value();
}

TEST_F(OmissionTest, RefusesADamagedSuffixAndInstallsItsNextTransfer) {
  // In the first header's position, and in a later record.
  for (const std::size_t offset : {offsetof(changelog::RecordHeader, position), std::size_t{900}}) {
    invert_byte(standby_.find_files("-97.log").at(0), offset);
    ASSERT_TRUE(install_snapshot().has_error(ErrorCode::kCorruption)) << offset;
    standby_.restart().value();
    copy_snapshot_files(*snapshot_, standby_.get_copy()).value();
  }
  install_snapshot().value();
  EXPECT_EQ(read_history(standby_.get_copy()), read_history(owner_));
}

TEST_F(ReplicationTest, RefusesASnapshotWithADamagedFile) {
  commit_rows(owner_, "key", 20, 500);
  const auto snapshot = owner_.create_snapshot().value();
  Account& destination = create_destination(*snapshot);
  for (const char* suffix : {".log", ".sst"}) {
    copy_snapshot_files(*snapshot, destination).value();
    const std::string path = standby_.find_files(suffix).front();
    invert_byte(path, 100);
    const Result<void> result = destination.install_snapshot();
    ASSERT_TRUE(result.has_error(ErrorCode::kCorruption)) << suffix;
    EXPECT_THAT(result.error().message, testing::HasSubstr(path.substr(path.rfind('/') + 1)));
    EXPECT_TRUE(destination.is_awaiting_snapshot());
  }
  for (const char* name : {"../checkpoint", "log/../../x", "engine/", "engine/..", "/etc/x"}) {
    EXPECT_TRUE(destination.open_snapshot_file(name).has_error(ErrorCode::kInvalidArgument))
        << name;
  }
}

TEST_F(ReplicationTest, RefusesADamagedFileThatWasCheckedOnArrival) {
  commit_rows(owner_, "key", 20, 500);
  const auto snapshot = owner_.create_snapshot().value();
  Account& destination = create_destination(*snapshot);
  const auto verify_all_files = [&] {
    for (const SnapshotFile& file : snapshot->get_files()) {
      destination.verify_snapshot_file(file.name);
    }
  };
  for (const bool is_resent : {false, true}) {
    for (const char* suffix : {".log", ".sst"}) {
      copy_snapshot_files(*snapshot, destination).value();
      if (is_resent) {
        verify_all_files();
        copy_snapshot_files(*snapshot, destination).value();
      }
      invert_byte(standby_.find_files(suffix).front(), 100);
      if (!is_resent) {
        verify_all_files();
      }
      EXPECT_TRUE(destination.install_snapshot().has_error(ErrorCode::kCorruption))
          << suffix << " is_resent=" << is_resent;
    }
  }

  // Damage after the check stays unnoticed, which shows that no file is read twice.
  copy_snapshot_files(*snapshot, destination).value();
  verify_all_files();
  invert_byte(standby_.find_files(".log").front(), 100);
  EXPECT_TRUE(destination.install_snapshot().ok());
}

TEST_F(ReplicationTest, ReplaysOntoASnapshotInScratchSpace) {
  commit_rows(owner_, "key", 5, 1);
  const auto snapshot = owner_.create_snapshot().value();
  commit_rows(owner_, "key", 5, 2);
  const auto replay = server_.get_store().open_replay(owner_, snapshot->get_directory()).value();
  const auto stream =
      owner_.open_stream(replay->get_contents().head.sequence, StreamEnd::kApplied).value();
  replay->apply_records(read_stream(*stream).value()).value();
  EXPECT_EQ(replay->verify_contents()->head, owner_.get_contents()->head);
}

TEST_F(ReplicationTest, CarriesAnOpenTransactionToTheNewOwner) {
  Account& destination = standby_.create_replica();
  commit_row(owner_, "committed").value();
  const auto source = owner_.get_transactions().value();
  const auto transaction = source->begin();
  transaction->begin_statement({}).value();
  write_row(*transaction, kShop, "open", "v").value();
  transaction->end_statement().value();

  source->fence(get_deadline()).value();
  const std::string carried = source->export_transactions(false).value();
  ship_records(owner_, destination);
  destination.become_owner({.epoch = Epoch{2}, .carried_transactions = carried}).value();
  owner_.become_replica();
  destination.get_transactions()
      .value()
      ->resume({}, transaction->get_id())
      .value()
      ->commit()
      .value();
  EXPECT_EQ(read_rows(destination), (Rows{{"committed", "v"}, {"open", "v"}}));
}

}  // namespace
}  // namespace tenantdb::txn
