// Transactions that take many exports to send ahead of a fence.

#include <random>

#include "base/probe.h"
#include "unit/txn_transaction/fixture.h"

namespace tenantdb::txn {
namespace {

constexpr ReadOptions kForShareNoWait{LockMode::kShared, LockWait::kNoWait};

class LargeTransferTest : public TransactionTest {
 protected:
  LargeTransferTest() {
    limits_.lock_escalation_count = 1'000'000;
    limits_.resume_timeout = 1h;
    manager_ = create_manager();
  }

  static std::string make_key(std::size_t index) { return fmt::format("{:06}", index); }

  static void begin_next_statement(Transaction& transaction) {
    transaction.end_statement().value();
    transaction.begin_statement({}).value();
  }

  std::size_t measure_fenced_export() {
    manager_->fence(kNoDeadline).value();
    const std::size_t byte_count = manager_->export_transactions(false).value().size();
    manager_->unfence();
    return byte_count;
  }
};

TEST_F(LargeTransferTest, FenceSendsOnlyTheLastChangesOfASpilledTransaction) {
  Contents expected{{"large", std::string(3 << 20, 'x')}};
  for (std::size_t index = 0; index < 20'000; ++index) {
    expected[make_key(index)] = std::string(100, 'y');
  }
  auto transaction = begin();
  for (const auto& [key, value] : expected) {
    write(*transaction, key, value).value();
  }
  begin_next_statement(*transaction);
  for (AdvanceExport exported{.is_complete = false}; !exported.is_complete;) {
    exported = send_ahead();
    EXPECT_LT(exported.bytes.size(), AdvanceExport::kMaxBytes + 100);
  }
  write(*transaction, make_key(7), expected[make_key(7)] = "changed").value();
  begin_next_statement(*transaction);
  write(*transaction, "interrupted", std::string(1 << 20, 'z')).value();
  EXPECT_LT(measure_fenced_export(), 300);

  move_account();
  transaction = resume(std::move(transaction));
  EXPECT_EQ(read(*transaction, make_key(12'345)), expected[make_key(12'345)]);
  transaction->commit().value();
  EXPECT_TRUE(scan(*begin()) == expected);
}

TEST_F(LargeTransferTest, FenceSendsOnlyNewAndUpgradedLocks) {
  const auto holder = begin();
  for (std::size_t index = 0; index < 20'000; ++index) {
    const std::string key = make_key(index);
    read(*holder, key, kForShare);
    scan(*holder, {key + "a", key + "c"}, kForShare);
  }
  send_all_ahead();
  read(*holder, make_key(1), kForUpdate);
  write(*holder, make_key(2), "inserted").value();
  read(*holder, "new", kForUpdate);
  scan(*holder, {"x", "z"}, kForShare);
  holder->end_statement().value();
  EXPECT_LT(measure_fenced_export(), 300);
  move_account();

  const auto other = manager_->begin();
  other->begin_statement({.lock_timeout = 0s}).value();
  const auto is_refused = [](const auto& result) {
    return result.has_error(ErrorCode::kLockTimeout);
  };
  for (std::size_t index = 3; index < 20'000; ++index) {
    ASSERT_TRUE(lock_row(*other, make_key(index), kForShareNoWait).ok());
    ASSERT_TRUE(is_refused(lock_row(*other, make_key(index), kForUpdate))) << index;
    ASSERT_TRUE(is_refused(write(*other, make_key(index) + "b", ""))) << index;
  }
  EXPECT_TRUE(is_refused(lock_row(*other, make_key(1), kForShare)));
  EXPECT_TRUE(is_refused(
      other->open_cursor(kTable, {make_key(2), make_key(3)}, Direction::kForward, kForShare)
          ->next()));
  EXPECT_TRUE(is_refused(lock_row(*other, "new", kForShare)));
  EXPECT_TRUE(is_refused(write(*other, "y", "")));
}

TEST_F(LargeTransferTest, ReleasesAfterAnExportAheadAreCarried) {
  const auto holder = begin();
  holder->acquire_named_lock("kept", 7, 0s).value();
  holder->acquire_named_lock("released", 7, 0s).value();
  holder->lock_space(kTable, SpaceLockMode::kExclusive).value();
  holder->end_statement().value();
  send_all_ahead();
  holder->begin_statement({}).value();
  holder->release_named_lock("released").value();
  holder->unlock_spaces().value();
  holder->end_statement().value();
  move_account();
  EXPECT_EQ(begin()->get_named_lock_holder("kept"), 7);
  EXPECT_EQ(begin()->get_named_lock_holder("released"), std::nullopt);
  EXPECT_TRUE(lock_row(*begin(), "a", kForUpdateNoWait).ok());
}

TEST_F(LargeTransferTest, BacklogDelaysOnlyLargeWriters) {
  const auto importer = begin();
  write(*importer, "a", std::string(4 << 20, 'x')).value();
  begin_next_statement(*importer);
  write(*importer, "b", std::string(4 << 20, 'x')).value();
  const std::atomic<std::uint64_t>& throttled_count = register_probe("txn.throttled_by_export");
  const std::uint64_t initial_count = throttled_count;
  ASSERT_FALSE(send_ahead().is_complete);
  importer->end_statement().value();
  commit_rows({{"small", "1"}});
  importer->begin_statement({.deadline = runtime_.now()}).value();
  EXPECT_EQ(throttled_count, initial_count);
  ASSERT_FALSE(send_ahead().is_complete);
  importer->begin_statement({}).value();
  EXPECT_GT(throttled_count, initial_count);
}

TEST_F(LargeTransferTest, ExportsRunConcurrentlyWithWritesAndRollbacks) {
  auto transaction = begin();
  Contents expected;
  Event has_written;
  TaskGroup tasks(runtime_);
  tasks.spawn("writer", [&] {
    for (std::size_t index = 0; index < 3000; ++index) {
      const std::string key = make_key(index);
      read(*transaction, key, kForShare);
      transaction->set_savepoint("point").value();
      write(*transaction, make_key(index / 2), std::string(index % 500, 'x')).value();
      begin_next_statement(*transaction);
      transaction->rollback_to_savepoint("point").value();
      write(*transaction, key, expected[key] = std::string(index % 300, 'y')).value();
      begin_next_statement(*transaction);
    }
    has_written.set();
  });
  while (!has_written.is_set()) {
    send_ahead();
  }
  move_account();
  resume(std::move(transaction))->commit().value();
  EXPECT_TRUE(scan(*begin()) == expected);
}

TEST_F(LargeTransferTest, RandomChangesBetweenExportsMatchAModel) {
  std::mt19937 random(1);
  Contents committed;
  for (int round = 0; round < 24; ++round) {
    auto transaction = begin();
    Contents expected = committed;
    std::optional<Contents> saved;
    for (int step = 0; step < 20; ++step) {
      Contents written = expected;
      for (std::size_t count = random() % (random() % 4 == 0 ? 100 : 8); count > 0; --count) {
        const std::string key = make_key(random() % (round % 2 == 0 ? 5 : 300));
        written[key] =
            std::string(random() % (round % 4 < 2 ? 100 : 4000), static_cast<char>(random()));
        write(*transaction, key, written[key]).value();
      }
      if (random() % 3 == 0) {
        send_ahead();
      }
      const std::size_t choice = random() % 12;
      if (choice == 0) {
        move_account(/*force=*/true);
        transaction = resume(std::move(transaction));
      } else if (choice == 1) {
        transaction->rollback_statement().value();
      } else if (choice == 2) {
        transaction->set_savepoint("point").value();
        saved = expected = written;
      } else if (choice == 3 && saved) {
        transaction->rollback_to_savepoint("point").value();
        expected = *saved;
      } else {
        expected = written;
      }
      transaction->end_statement().value();
      if (random() % 3 == 0) {
        send_ahead();
      } else if (random() % 8 == 0) {
        manager_->fence(kNoDeadline).value();
        std::ignore = manager_->export_transactions(false);
        manager_->unfence();
      }
      transaction->begin_statement({}).value();
      ASSERT_TRUE(scan(*transaction) == expected) << "round=" << round << " step=" << step;
    }
    transaction->commit().value();
    committed = expected;
    ASSERT_TRUE(scan(*begin()) == committed) << "round=" << round;
  }
}

}  // namespace
}  // namespace tenantdb::txn
