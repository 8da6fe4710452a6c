#include <random>

#include "base/probe.h"
#include "unit/txn_transaction/fixture.h"

namespace tenantdb::txn {
namespace {

using IsolationTest = TransactionTest;

TEST_F(IsolationTest, FlushesRepeatAStepOfALockingScanOnlyOnce) {
  // The scan's first step passes all of these deleted rows, which outlasts a flush.
  const auto transaction = begin();
  for (int index = 0; index < 300'000; ++index) {
    const std::string key = fmt::format("a{:06}", index);
    transaction->put(kTable, key, std::nullopt, "value").value();
    transaction->erase(kTable, key, "value").value();
  }
  write(*transaction, "b", "1").value();
  const std::atomic<std::uint64_t>& repeat_count = register_probe("txn.locking_scan_repeated");
  const std::uint64_t max_repeat_count = repeat_count + 2;
  Event has_scanned;
  TaskGroup tasks(runtime_);
  tasks.spawn("flusher", [&] {
    for (int index = 0; !has_scanned.is_set() && repeat_count <= max_repeat_count; ++index) {
      const auto writer = begin();
      writer->put({kTable.database, SpaceId{21}}, std::to_string(index), std::nullopt, "").value();
      writer->commit().value();
      engine_->flush(engine_->get_published_sequence(), "").value();
    }
  });
  EXPECT_EQ(scan(*transaction, {}, kForUpdate), (Contents{{"b", "1"}}));
  has_scanned.set();
  EXPECT_LE(repeat_count, max_repeat_count);
}

TEST_F(IsolationTest, RepeatableReadKeepsItsSnapshotButLockingReadsSeeTheNewest) {
  commit_rows({{"a", "1"}});
  const auto reader = begin();
  EXPECT_EQ(read(*reader, "a"), "1");
  reader->end_statement().value();
  commit_rows({{"a", "2"}, {"b", "2"}});
  reader->begin_statement({}).value();
  EXPECT_EQ(scan(*reader), (Contents{{"a", "1"}}));
  EXPECT_EQ(scan(*reader, {}, kForUpdate), (Contents{{"a", "2"}, {"b", "2"}}));
}

TEST_F(IsolationTest, ReadCommittedTakesASnapshotPerStatement) {
  const auto reader = begin({.isolation = Isolation::kReadCommitted});
  EXPECT_EQ(read(*reader, "a"), std::nullopt);
  commit_rows({{"a", "1"}});
  EXPECT_EQ(read(*reader, "a"), std::nullopt);
  reader->end_statement().value();
  reader->begin_statement({}).value();
  EXPECT_EQ(read(*reader, "a"), "1");
}

TEST_F(IsolationTest, StatementThatReadAnUnsyncedCommitEndsOnlyAfterIt) {
  pipeline_->is_durable.reset();
  TaskGroup tasks(runtime_);
  tasks.spawn("writer", [&] { commit_rows({{"a", "1"}}); });
  while (engine_->get_staged_sequence() == Sequence{}) {
    runtime_.sleep_for(1ms);
  }
  const auto reader = begin();
  EXPECT_EQ(read(*reader, "a"), std::nullopt);
  EXPECT_EQ(read(*reader, "a", kForUpdate), "1");
  Event ended;
  tasks.spawn("reader", [&] {
    reader->end_statement().value();
    ended.set();
  });
  EXPECT_FALSE(ended.wait_until(runtime_.now() + 50ms));
  pipeline_->is_durable.set();
  tasks.join();
}

TEST_F(IsolationTest, CursorDoesNotSeeLaterWritesUntilReset) {
  const auto transaction = begin();
  write(*transaction, "a", "1").value();
  const auto cursor = transaction->open_cursor(kTable, {}, Direction::kForward, kForUpdate);
  write(*transaction, "b", "2").value();
  EXPECT_TRUE(cursor->next().value());
  EXPECT_FALSE(cursor->next().value());
  cursor->reset({"b", {}});
  EXPECT_TRUE(cursor->next().value());
}

TEST_F(IsolationTest, SnapshotKeepsItsCatalogVersion) {
  const auto reader = begin();
  const Sequence version = reader->acquire_snapshot().value();
  commit_rows({{"a", "1"}});
  EXPECT_EQ(manager_->get_catalog_version(), version);
  const auto writer = begin();
  writer->put({kTable.database, kCatalogSpace}, "table", std::nullopt, "definition").value();
  writer->commit().value();
  EXPECT_GT(manager_->get_catalog_version(), version);
  EXPECT_EQ(reader->acquire_snapshot().value(), version);
}

TEST_F(IsolationTest, SnapshotBeyondTheMemoryBudgetIsDetachedAndRebuilt) {
  limits_.snapshot_memory_bytes = 0;
  manager_ = create_manager();
  const std::uint64_t detached_count = get_probe_counts()["txn.snapshot_detached"];
  const std::uint64_t rebuilt_count = get_probe_counts()["txn.snapshot_reconstructed"];
  commit_rows({{"a", "1"}});
  const auto reader = begin();
  for (std::uint64_t round = 1; round <= 2; ++round) {
    EXPECT_EQ(scan(*reader), (Contents{{"a", "1"}}));
    reader->end_statement().value();
    commit_rows({{"a", fmt::format("round {}", round)}});
    engine_->flush(engine_->get_published_sequence(), "").value();
    commit_rows({{"b", std::to_string(round)}});
    EXPECT_EQ(get_probe_counts()["txn.snapshot_detached"], detached_count + 1);
    reader->begin_statement({}).value();
  }
  EXPECT_EQ(read(*reader, "b"), std::nullopt);
  EXPECT_EQ(get_probe_counts()["txn.snapshot_reconstructed"], rebuilt_count + 1);
}

TEST_F(IsolationTest, DetachedSnapshotNeedsNoCommitAfterItsFlush) {
  limits_.snapshot_memory_bytes = 0;
  limits_.max_write_set_bytes = 10'000;
  manager_ = create_manager();
  const auto write_rows = [&](char value) {
    for (int index = 0; index < 20; ++index) {
      commit_rows({{fmt::format("row {}", index), std::string(1000, value)}});
    }
  };
  write_rows('x');
  const auto reader = begin();
  EXPECT_EQ(read(*reader, "a"), std::nullopt);
  reader->end_statement().value();
  commit_rows({{"a", "1"}});
  engine_->flush(engine_->get_published_sequence(), "").value();
  write_rows('y');  // Their before images exceed `max_write_set_bytes`.
  reader->begin_statement({}).value();
  EXPECT_EQ(read(*reader, "a"), std::nullopt);
  EXPECT_EQ(read(*reader, "row 7"), std::string(1000, 'x'));
}

TEST_F(IsolationTest, CounterSurvivesRollbackAndIsStoredByCommit) {
  EXPECT_EQ(begin()->advance_counter(kTable, 5).value(), 0);
  const auto transaction = begin();
  EXPECT_EQ(transaction->advance_counter(kTable, 1).value(), 5);
  write(*transaction, "a", "1").value();
  transaction->commit().value();
  EXPECT_EQ(pipeline_->get_stored_counter(kTable), 6);
}

TEST_F(IsolationTest, DroppedTemporarySpacesDoNotAccumulate) {
  const auto session = begin();
  for (int round = 0; round < 500; ++round) {
    const Space space = session->create_space(kTemporaryDatabase).value();
    session->put(space, "key", std::nullopt, std::string(1000, 'x')).value();
    session->drop_space(space).value();
    session->end_statement().value();
    session->begin_statement({}).value();
  }
  manager_->fence(kNoDeadline).value();
  EXPECT_LT(manager_->export_transactions(false)->size(), limits_.write_set_memory_bytes);
}

TEST_F(IsolationTest, WriteSetLimitIsEnforced) {
  limits_.max_write_set_bytes = 1000;
  manager_ = create_manager();
  EXPECT_TRUE(
      write(*begin(), "a", std::string(1000, 'x')).has_error(ErrorCode::kResourceExhausted));
}

TEST_F(IsolationTest, SpillFilesOfAnAccountShareALimit) {
  limits_.write_set_memory_bytes = 1000;
  limits_.max_write_set_bytes = 100'000;
  manager_ = create_manager();
  const std::string value(90'000, 'x');
  std::vector<std::unique_ptr<Transaction>> transactions;
  for (const char* key : {"a", "b", "c"}) {
    EXPECT_TRUE(write(*transactions.emplace_back(begin()), key, value).ok());
  }
  EXPECT_TRUE(write(*begin(), "d", value).has_error(ErrorCode::kResourceExhausted));
  transactions.pop_back();
  EXPECT_TRUE(write(*begin(), "d", value).ok());
}

TEST_F(IsolationTest, WriteSetsSpillEarlyBeyondAQuarterOfTheAccountsMemory) {
  limits_.write_set_memory_bytes = 4 << 20;
  limits_.account_memory_bytes = 16 << 20;
  manager_ = create_manager();
  const std::string value(1 << 20, 'x');
  std::vector<std::unique_ptr<Transaction>> transactions;
  const auto count_spills = [&](int transaction_count) {
    const std::uint64_t initial_count = get_probe_counts()["txn.write_set_spilled"];
    for (int index = 0; index < transaction_count; ++index) {
      write(*transactions.emplace_back(begin()), std::to_string(index), value).value();
      EXPECT_TRUE(read(*transactions.back(), std::to_string(index)) == value);
    }
    transactions.clear();
    return get_probe_counts()["txn.write_set_spilled"] - initial_count;
  };
  EXPECT_GE(count_spills(40), 36);
  EXPECT_EQ(count_spills(3), 0);
}

TEST_F(IsolationTest, LargeTransactionsFailAtTheAccountsMemoryLimit) {
  limits_ = {.account_memory_bytes = 1 << 20};
  manager_ = create_manager();
  const auto lock_rows = [](Transaction& transaction, int row_count) -> Result<void> {
    for (int index = 0; index < row_count; ++index) {
      TDB_TRY(lock_row(transaction, std::to_string(index), {.lock = LockMode::kShared}));
    }
    return {};
  };
  auto holder = begin();
  EXPECT_TRUE(lock_rows(*holder, 10'000).has_error(ErrorCode::kResourceExhausted));
  EXPECT_TRUE(lock_rows(*begin(), 1000).has_error(ErrorCode::kResourceExhausted));
  const auto writer = begin();
  write(*writer, "a", std::string(100'000, 'x')).value();
  EXPECT_TRUE(write(*writer, "b", "1").has_error(ErrorCode::kResourceExhausted));
  commit_rows({{"small", "1"}});

  holder.reset();
  EXPECT_TRUE(write(*writer, "b", "1").ok());
  EXPECT_TRUE(lock_rows(*begin(), 1000).ok());
}

TEST_F(IsolationTest, SpilledWritesAndSavepointsMatchAnOrderedMap) {
  std::mt19937 random(1);
  const auto draw_key = [&] { return std::to_string(random() % 600); };
  const std::uint64_t spill_count = get_probe_counts()["txn.write_set_spilled"];
  Contents expected;
  for (int round = 0; round < 4; ++round) {
    const auto transaction = begin();
    std::vector<Contents> savepoints;
    for (int statement = 0; statement < 60; ++statement) {
      const Contents at_start = expected;
      for (int count = random() % 100; count > 0; --count) {
        const std::string key = draw_key();
        ASSERT_EQ(read(*transaction, key), expected.contains(key) ? Value(expected[key]) : Value());
        const bool erases = random() % 4 == 0;
        expected[key] = std::string(random() % 300, 'a' + statement % 26);
        write(*transaction, key, erases ? Value() : expected[key]).value();
        expected.erase(erases ? key : "");
      }
      if (const int choice = random() % 10; choice == 0) {
        transaction->rollback_statement().value();
        expected = at_start;
      } else if (choice == 1) {
        transaction->set_savepoint(std::to_string(savepoints.size())).value();
        savepoints.push_back(expected);
      } else if (choice == 2 && !savepoints.empty()) {
        savepoints.resize(1 + random() % savepoints.size());
        transaction->rollback_to_savepoint(std::to_string(savepoints.size() - 1)).value();
        expected = savepoints.back();
      }
      transaction->end_statement().value();
      transaction->begin_statement({}).value();
      const std::string lower = draw_key();
      ASSERT_TRUE(scan(*transaction, {lower, {}}, {static_cast<LockMode>(random() % 3)},
                       static_cast<Direction>(random() % 2)) ==
                  Contents(expected.lower_bound(lower), expected.end()));
    }
    transaction->commit().value();
    ASSERT_TRUE(scan(*begin()) == expected);
  }
  EXPECT_GT(get_probe_counts()["txn.write_set_spilled"], spill_count + 10);
}

}  // namespace
}  // namespace tenantdb::txn
