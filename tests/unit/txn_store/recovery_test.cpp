// The rows of the recovery decision table in docs/storage.md. tests/unit/wal has those of the WAL.

#include <filesystem>

#include "base/task_group.h"
#include "store_fixture.h"

namespace tenantdb::txn {
namespace {

using testing::HasSubstr;

class RecoveryTest : public StoreTest {
 protected:
  // Leaves one commit that is durable and waits for an acknowledgement that never comes.
  void commit_in_doubt(Account& account, const std::string& key) {
    const Sequence sequence = get_successor(account.set_acknowledgement_required(true));
    TaskGroup client(runtime_);
    client.spawn("client", [&] {
      EXPECT_TRUE(commit_row(account, key).has_error(ErrorCode::kOutcomeUnknown));
    });
    account.wait_until_durable(sequence, get_deadline()).value();
    account.become_replica();
  }

  void replace_directory(const std::string& source, const std::string& target) {
    std::filesystem::remove_all(target);
    std::filesystem::copy(source, target, std::filesystem::copy_options::recursive);
  }

  TestServer server_{runtime_};
  Account* account_ = &server_.create_owner();
};

TEST_F(RecoveryTest, RedoesWhatTheFilesLackAlsoAfterASecondCrash) {
  commit_rows(*account_, "flushed", 10);
  server_.get_store().run_checkpoint().value();
  commit_rows(*account_, "logged", 10);
  const Head expected = account_->get_progress().sequenced;
  server_.restart().value();

  Account& recovered = server_.restart_as_owner();
  EXPECT_EQ(recovered.get_contents()->head, expected);
  EXPECT_EQ(read_rows(recovered).size(), 20);
  EXPECT_EQ(server_.get_store().get_identity().incarnation, 3);
  verify_history(server_.get_store(), recovered).value();
}

TEST_F(RecoveryTest, SkipsWhatWasFlushedAfterTheCheckpoint) {
  commit_rows(*account_, "flushed", 10);
  account_->create_snapshot().value();
  commit_rows(*account_, "logged", 10);
  Account& recovered = server_.restart_as_owner();
  EXPECT_EQ(read_log_positions(recovered, kShop.database)->size(), 20);
  verify_history(server_.get_store(), recovered).value();
}

TEST_F(RecoveryTest, RewritesAChangeLogThatIsAheadOfTheEngineAndTorn) {
  commit_rows(*account_, "first", 2);
  server_.get_store().run_checkpoint().value();
  const std::string path = server_.find_files("1-1.log").front();
  const std::uint64_t flushed_size = std::filesystem::file_size(path);
  commit_rows(*account_, "second", 2);
  server_.get_file_system().fail_syncs("/engine/");
  EXPECT_FALSE(account_->create_snapshot().ok());
  server_.crash();
  server_.get_file_system().fail_syncs("");
  invert_byte(path, flushed_size + 20);

  Account& recovered = server_.restart_as_owner();
  server_.get_store().run_checkpoint().value();
  verify_history(server_.get_store(), recovered).value();
}

TEST_F(RecoveryTest, KeepsMetadataAndCounters) {
  account_->set_metadata("first").value();
  server_.get_store().run_checkpoint().value();
  account_->set_metadata("second").value();
  run_transaction(*account_, [](Transaction& transaction) -> Result<void> {
    TDB_TRY(transaction.advance_counter(kShop, 7));
    return write_row(transaction, kShop, "key", "v");
  }).value();

  Account& recovered = server_.restart_as_owner();
  EXPECT_EQ(recovered.get_metadata(), "second");
  EXPECT_EQ(recovered.get_transactions().value()->begin()->get_counter(kShop).value(), 7);
}

TEST_F(RecoveryTest, IgnoresAnEarlierStayOfTheAccount) {
  commit_rows(*account_, "old", 3);
  server_.get_store().run_checkpoint().value();
  commit_rows(*account_, "older", 3);
  server_.get_store().delete_copy(kKey).value();
  const CopyKey key{kKey.account, CopyId{99}};
  commit_row(server_.create_owner(key), "new").value();

  server_.restart().value();
  ASSERT_EQ(server_.get_store().list_copies().size(), 1);
  server_.get_copy(key).wait_until_applied(Sequence{1}, get_deadline()).value();
  EXPECT_EQ(read_rows(server_.get_copy(key)), (Rows{{"new", "v"}}));
  wait_until([&] { return server_.find_files(".log").empty(); });
}

TEST_F(RecoveryTest, HoldsACommitInDoubtWithoutPinningTheWal) {
  commit_row(*account_, "committed").value();
  commit_in_doubt(*account_, "doubtful");
  server_.get_store().run_checkpoint().value();
  EXPECT_EQ(server_.get_store().get_statistics().wal_bytes_since_checkpoint, 0);

  server_.restart().value();
  const Progress progress = server_.get_copy().get_progress();
  EXPECT_EQ(progress.durable, Sequence{2});
  EXPECT_EQ(progress.committed, Sequence{1});
  EXPECT_EQ(read_rows(server_.get_copy()).size(), 1);
  EXPECT_EQ(read_log_positions(server_.get_copy(), kShop.database)->size(), 1);

  EXPECT_EQ(read_rows(server_.restart_as_owner()).size(), 2);
  server_.get_store().run_checkpoint().value();
  wait_until([&] { return std::filesystem::is_empty(server_.get_directory() + "/spool"); });
}

TEST_F(RecoveryTest, NeverRevivesADiscardedCommit) {
  commit_row(*account_, "committed").value();
  for (const bool has_checkpoint : {false, true}) {
    commit_in_doubt(*account_, "doubtful");
    if (has_checkpoint) {
      server_.get_store().run_checkpoint().value();
    }
    const Sequence committed = account_->get_progress().committed;
    EXPECT_TRUE(account_->discard_after(Sequence{0}).has_error(ErrorCode::kFailedPrecondition));
    account_->discard_after(committed).value();
    account_->become_owner({.epoch = Epoch{2}}).value();
    commit_row(*account_, has_checkpoint ? "second" : "first").value();
    EXPECT_FALSE(read_rows(*account_).contains("doubtful"));
    account_ = &server_.restart_as_owner();
  }
  EXPECT_EQ(read_rows(*account_), (Rows{{"committed", "v"}, {"first", "v"}, {"second", "v"}}));
  verify_history(server_.get_store(), *account_).value();
}

TEST_F(RecoveryTest, QuarantinesFilesThatAreAheadOfTheWal) {
  commit_row(server_.create_owner(kOtherKey), "neighbour").value();
  commit_rows(*account_, "first", 2);
  server_.crash();
  const TemporaryDirectory backup;
  replace_directory(server_.get_directory() + "/wal", backup.get_path());
  commit_rows(server_.restart_as_owner(), "second", 2);
  server_.get_copy().create_snapshot().value();
  server_.crash();
  replace_directory(backup.get_path(), server_.get_directory() + "/wal");

  server_.restart().value();
  EXPECT_THAT(server_.get_copy().get_contents().error().message, HasSubstr("the WAL lacks"));
  EXPECT_TRUE(server_.get_copy().get_quarantine_reason().has_value());
  server_.get_copy(kOtherKey).become_owner({}).value();
  EXPECT_TRUE(commit_row(server_.get_copy(kOtherKey), "key").ok());
}

TEST_F(RecoveryTest, QuarantinesFilesThatAreBehindTheCheckpoint) {
  commit_rows(*account_, "key", 2);
  server_.get_store().run_checkpoint().value();
  server_.crash();
  std::filesystem::remove_all(server_.get_directory() + "/accounts");

  server_.restart().value();
  Event reported;
  server_.get_store().set_damage_handler([&](CopyKey) { reported.set(); });
  server_.get_copy().become_owner({}).value();
  EXPECT_TRUE(commit_row(server_.get_copy(), "key").has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(reported.wait_until(get_deadline()));
  server_.crash();
}

TEST_F(RecoveryTest, RefusesADamagedOrMissingCheckpointFile) {
  server_.crash();
  const std::string path = server_.get_directory() + "/checkpoint";
  invert_byte(path, 20);
  EXPECT_THAT(server_.restart().error().message, HasSubstr(path));
  std::filesystem::remove(path);
  EXPECT_TRUE(server_.restart().has_error(ErrorCode::kCorruption));
}

TEST_F(RecoveryTest, RefusesADirectoryThatIsInUse) {
  EXPECT_FALSE(
      Store::open(runtime_, server_.get_file_system(), {.directory = server_.get_directory()})
          .ok());
}

}  // namespace
}  // namespace tenantdb::txn
