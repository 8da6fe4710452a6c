#include "base/probe.h"
#include "unit/txn_transaction/fixture.h"

namespace tenantdb::txn {
namespace {

using TransferTest = TransactionTest;

TEST_F(TransferTest, CarriesWritesSavepointsLocksAndCounters) {
  auto transaction = begin();
  write(*transaction, "a", "1").value();
  transaction->set_savepoint("point").value();
  write(*transaction, "b", "2").value();
  scan(*transaction, {"x", "y"}, kForUpdate);
  transaction->advance_counter(kTable, 3).value();
  transaction->acquire_named_lock("job", 7, 0s).value();
  transaction->end_statement().value();
  move_account();

  const auto other = manager_->begin();
  other->begin_statement({.lock_timeout = 0s}).value();
  EXPECT_TRUE(write(*other, "a", "").has_error(ErrorCode::kLockTimeout));
  EXPECT_TRUE(write(*other, "x1", "").has_error(ErrorCode::kLockTimeout));
  EXPECT_EQ(other->get_counter(kTable).value(), 3);
  EXPECT_EQ(other->get_named_lock_holder("job"), 7);

  move_account();
  transaction = resume(std::move(transaction));
  EXPECT_EQ(scan(*transaction), (Contents{{"a", "1"}, {"b", "2"}}));
  transaction->rollback_to_savepoint("point").value();
  transaction->commit().value();
  EXPECT_EQ(scan(*begin()), (Contents{{"a", "1"}}));
}

TEST_F(TransferTest, InterruptedStatementHasNoEffect) {
  auto holder = begin();
  write(*holder, "b", "holder").value();
  holder->end_statement().value();
  auto waiter = begin();
  TaskGroup tasks(runtime_);
  tasks.spawn("waiter", [&] {
    write(*waiter, "a", "partial").value();
    EXPECT_TRUE(write(*waiter, "b", "waiter").has_error(ErrorCode::kNotOwner));
  });
  wait_until_lock_wait_count(1);
  move_account();
  tasks.join();
  EXPECT_TRUE(holder->commit().has_error(ErrorCode::kNotOwner));
  resume(std::move(holder))->commit().value();
  EXPECT_EQ(scan(*resume(std::move(waiter))), (Contents{{"b", "holder"}}));
}

TEST_F(TransferTest, TableLockOfAStatementThatNeverRestartsIsReservedForOneSecond) {
  const auto schema_change = begin({.is_single_statement = true, .session_id = SessionId{1}});
  schema_change->lock_space(kTable, SpaceLockMode::kExclusive).value();
  const TimePoint start_time = runtime_.now();
  move_account();
  move_account();
  EXPECT_TRUE(begin()->lock_space(kTable, SpaceLockMode::kIntentionExclusive).ok());
  EXPECT_GE(runtime_.now() - start_time, 1s);
}

TEST_F(TransferTest, GroupOfAReplayedReaderDoesNotWaitForAReservation) {
  const auto schema_change = begin({.is_single_statement = true, .session_id = SessionId{1}});
  schema_change->lock_space(kTable, SpaceLockMode::kExclusive).value();
  move_account();
  StatementInputs inputs;
  inputs.is_repeated = true;
  const auto reader = manager_->begin({});
  reader->begin_statement({.inputs = &inputs}).value();
  reader->lock_space(kTable, SpaceLockMode::kMetadata).value();
  const std::atomic<bool> is_cancelled = true;  // Makes a wait fail.
  const auto member = manager_->begin({.lock_group = reader->get_id()});
  member->begin_statement({.cancelled = &is_cancelled}).value();
  EXPECT_TRUE(member->lock_space(kTable, SpaceLockMode::kMetadata).ok());
}

TEST_F(TransferTest, FenceHoldsACommitUntilItIsLifted) {
  const auto transaction = begin({.is_single_statement = true});
  write(*transaction, "a", "1").value();
  manager_->fence(kNoDeadline).value();
  const std::atomic<std::uint64_t>& held_count = register_probe("txn.held_at_gate");
  const std::uint64_t initial_held_count = held_count;
  Event has_committed;
  TaskGroup tasks(runtime_);
  tasks.spawn("committer", [&] {
    transaction->commit().value();
    has_committed.set();
  });
  while (held_count == initial_held_count && !has_committed.wait_until(runtime_.now() + 1ms)) {
  }
  EXPECT_EQ(engine_->get_staged_sequence(), Sequence{});
  manager_->unfence();
  has_committed.wait();
  EXPECT_EQ(scan(*begin()), (Contents{{"a", "1"}}));
}

TEST_F(TransferTest, OldSnapshotIsReconstructedFromHistory) {
  commit_rows({{"a", "1"}, {"b", "1"}});
  auto reader = begin();
  read(*reader, "a");
  reader->end_statement().value();
  commit_rows({{"a", "2"}, {"c", "2"}});
  commit_rows({{"a", "3"}});
  engine_->flush(engine_->get_published_sequence(), "").value();
  move_account();
  commit_rows({{"b", "4"}});
  reader = resume(std::move(reader));
  EXPECT_EQ(read(*reader, "a"), "1");
  EXPECT_EQ(scan(*reader), (Contents{{"a", "1"}, {"b", "1"}}));
}

TEST_F(TransferTest, UnsentLargeTransactionDelaysTheMoveOrIsAborted) {
  limits_.max_export_bytes = limits_.write_set_memory_bytes;
  manager_ = create_manager();
  const auto transaction = begin();
  write(*transaction, "a", std::string(limits_.write_set_memory_bytes, 'x')).value();
  transaction->end_statement().value();
  manager_->fence(kNoDeadline).value();
  EXPECT_TRUE(manager_->export_transactions(false).has_error(ErrorCode::kResourceExhausted));
  move_account(/*force=*/true);
  EXPECT_TRUE(manager_->resume({}, transaction->get_id()).has_error(ErrorCode::kAborted));
}

TEST_F(TransferTest, UnresumedTransactionReleasesItsLocks) {
  limits_.resume_timeout = 10ms;
  const auto transaction = begin();
  read(*transaction, "a", kForUpdate);
  move_account();
  commit_rows({{"a", "1"}});
  EXPECT_TRUE(manager_->resume({}, transaction->get_id()).has_error(ErrorCode::kAborted));
}

TEST_F(TransferTest, FurtherMovesDoNotExtendTheResumeTimeout) {
  limits_.resume_timeout = 100ms;
  const auto abandoned = begin();
  read(*abandoned, "a", kForUpdate);
  move_account();
  for (int move_count = 0; move_count < 10'000 && manager_->has_open_transactions(); ++move_count) {
    move_account();
    runtime_.sleep_for(1ms);
  }
  EXPECT_TRUE(manager_->resume({}, abandoned->get_id()).has_error(ErrorCode::kAborted));
}

TEST_F(TransferTest, RollsBackOnlyTheUnresumedTransactionsOfOneSession) {
  limits_.resume_timeout = 1h;
  const auto known = begin({.session_id = SessionId{1}});
  const auto unknown = begin({.session_id = SessionId{1}});
  const auto other = begin({.session_id = SessionId{2}});
  move_account();
  EXPECT_TRUE(manager_->resume(SessionId{2}, known->get_id()).has_error(ErrorCode::kAborted));
  const auto resumed = manager_->resume(SessionId{1}, known->get_id()).value();
  manager_->roll_back_unresumed(SessionId{1});
  EXPECT_TRUE(manager_->resume(SessionId{1}, unknown->get_id()).has_error(ErrorCode::kAborted));
  EXPECT_TRUE(manager_->resume(SessionId{2}, other->get_id()).ok());
  EXPECT_TRUE(resumed->begin_statement({}).ok());
}

TEST_F(TransferTest, UnchangedTransactionIsSentOnlyOnce) {
  const std::string value(10'000, 'x');
  auto transaction = begin();
  write(*transaction, "a", value).value();
  transaction->end_statement().value();
  EXPECT_GT(send_ahead().bytes.size(), value.size());
  EXPECT_LT(send_ahead().bytes.size(), 100);
  manager_->fence(kNoDeadline).value();
  EXPECT_LT(manager_->export_transactions(false).value().size(), 100);
  move_account();
  EXPECT_TRUE(lock_row(*begin(), "a", {LockMode::kExclusive, LockWait::kNoWait})
                  .has_error(ErrorCode::kLockTimeout));
  resume(std::move(transaction))->commit().value();
  EXPECT_EQ(read(*begin(), "a"), value);
}

TEST_F(TransferTest, ChangesAfterAnExportAheadAreCarried) {
  auto writer = begin();
  auto locker = begin();
  auto rewinder = begin();
  const auto committer = begin();
  write(*writer, "a", "1").value();
  rewinder->set_savepoint("point").value();
  write(*rewinder, "b", "1").value();
  write(*committer, "c", "1").value();
  for (Transaction* transaction : {writer.get(), locker.get(), rewinder.get(), committer.get()}) {
    transaction->end_statement().value();
  }
  send_ahead();
  writer->begin_statement({}).value();
  write(*writer, "a", "2").value();
  writer->end_statement().value();
  locker->begin_statement({}).value();
  read(*locker, "d", kForUpdate);
  rewinder->rollback_to_savepoint("point").value();
  committer->commit().value();
  move_account();

  const ReadOptions no_wait{LockMode::kExclusive, LockWait::kNoWait};
  EXPECT_TRUE(lock_row(*begin(), "c", no_wait).ok());
  EXPECT_TRUE(lock_row(*begin(), "d", no_wait).has_error(ErrorCode::kLockTimeout));
  resume(std::move(writer))->commit().value();
  resume(std::move(rewinder))->commit().value();
  EXPECT_EQ(scan(*begin()), (Contents{{"a", "2"}, {"c", "1"}}));
}

TEST_F(TransferTest, MissedExportNeverRestoresAnOutdatedTransaction) {
  const auto transaction = begin();
  transaction->end_statement().value();
  send_ahead();
  transaction->begin_statement({}).value();
  write(*transaction, "a", "1").value();
  transaction->end_statement().value();
  manager_->export_ahead(/*is_first=*/false);
  EXPECT_TRUE(create_manager()
                  ->import_ahead(manager_->export_ahead(/*is_first=*/false).bytes)
                  .has_error(ErrorCode::kAborted));
  move_account();
  EXPECT_TRUE(manager_->resume({}, transaction->get_id()).has_error(ErrorCode::kAborted));
}

TEST_F(TransferTest, FirstExportAheadNeedsNoEarlierOne) {
  auto transaction = begin();
  write(*transaction, "a", "1").value();
  transaction->end_statement().value();
  manager_->export_ahead(/*is_first=*/true);
  send_ahead();
  move_account();
  resume(std::move(transaction))->commit().value();
  EXPECT_EQ(read(*begin(), "a"), "1");
}

TEST_F(TransferTest, TruncatedExportIsRefusedOrHoldsNoTransaction) {
  const auto transaction = begin();
  write(*transaction, "a", "1").value();
  scan(*transaction, {}, kForShare);
  transaction->end_statement().value();
  manager_->fence(kNoDeadline).value();
  const std::string exported = manager_->export_transactions(false).value();
  for (std::size_t size = 0; size < exported.size(); ++size) {
    const auto manager = create_manager();
    std::ignore = manager->import_transactions(exported.substr(0, size), {});
    EXPECT_FALSE(manager->has_open_transactions()) << size;
  }
}

}  // namespace
}  // namespace tenantdb::txn
