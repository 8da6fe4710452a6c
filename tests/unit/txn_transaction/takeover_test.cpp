// What a manager that starts without a hand-over can tell about its predecessor's sessions.

#include <future>

#include "txn/replay_barrier.h"
#include "unit/txn_transaction/fixture.h"

namespace tenantdb::txn {
namespace {

constexpr SessionId kSession{7};
constexpr std::uint64_t kMaxValue = 1'000'000;

class TakeoverTest : public TransactionTest {
 protected:
  void take_over() { std::exchange(manager_, create_manager())->close(); }

  // The transaction is rolled back.
  std::uint64_t issue_value(std::uint64_t max_value = kMaxValue) {
    const auto transaction = begin();
    const std::uint64_t previous = transaction->issue_counter_values(kTable, 1, max_value).value();
    transaction->end_statement().value();
    return previous + 1;
  }

  void commit_with_outcome(SessionId session_id, const std::string& outcome) {
    const auto transaction = begin({.session_id = session_id});
    write(*transaction, "outcome", outcome).value();
    transaction->commit({}, outcome).value();
  }

  std::unique_ptr<Transaction> begin_with_lock(std::string_view key) {
    auto transaction = begin();
    read(*transaction, key, kForUpdate);
    transaction->end_statement().value();
    return transaction;
  }

  bool has_lost_locks(TransactionId id, Sequence after) {
    return manager_->find_session_history(kSession, id, after).value().has_lost_locks;
  }
};

TEST_F(TakeoverTest, ReplayEscalatesWithinTheMemoryLimitAndThenConflictsWithAnyKey) {
  limits_.account_memory_bytes = 4 << 20;
  limits_.lock_escalation_count = 5000;
  for (const bool is_last_key_used : {false, true}) {
    take_over();
    if (is_last_key_used) {
      begin_with_lock("20000")->rollback().value();
    }
    StatementInputs inputs{.is_repeated = true};
    const auto replay = manager_->begin({.session_id = kSession});
    replay->begin_statement({.inputs = &inputs}).value();
    for (int index = 0; index <= 20'000; ++index) {
      ASSERT_TRUE(lock_row(*replay, std::to_string(index), kForUpdate).ok());
    }
    replay->end_statement().value();
    EXPECT_EQ(
        manager_->validate_replay({kSession, {}, engine_->get_published_sequence()}, replay.get())
            .ok(),
        !is_last_key_used);
  }
}

TEST_F(TakeoverTest, IssuedValuesAreNeverIssuedAgain) {
  std::uint64_t last_value = 0;
  for (int value_count = 1; value_count < 100; value_count += 7) {
    for (int index = 0; index < value_count; ++index) {
      EXPECT_EQ(issue_value(), ++last_value);
    }
    take_over();
    const std::uint64_t value = issue_value();
    EXPECT_GT(value, std::exchange(last_value, value));
  }
}

TEST_F(TakeoverTest, ReplyWaitsForTheReservation) {
  const auto transaction = begin();
  transaction->issue_counter_values(kTable, 1, kMaxValue).value();
  EXPECT_EQ(engine_->get_published_sequence(), Sequence{0});
  transaction->end_statement().value();
  EXPECT_EQ(engine_->get_published_sequence(), Sequence{1});
}

TEST_F(TakeoverTest, BusyCounterNeedsFewReservations) {
  while (issue_value() < 10'000) {
  }
  EXPECT_LE(engine_->get_published_sequence(), Sequence{8});
}

TEST_F(TakeoverTest, CrashSkipsLittleOfASmallColumn) {
  while (issue_value(127) < 100) {
  }
  take_over();
  EXPECT_LE(issue_value(127), 102);
}

TEST_F(TakeoverTest, MovesAndIdleClosesLeaveNoGap) {
  for (std::uint64_t expected = 1; expected < 40; ++expected) {
    EXPECT_EQ(issue_value(), expected);
    if (expected % 3 == 0) {
      move_account();
    }
    if (expected % 6 == 0) {
      EXPECT_TRUE(manager_->release_counter_reservations());
      EXPECT_FALSE(manager_->release_counter_reservations());
      pipeline_->wait_until_applied(engine_->get_staged_sequence()).value();
      take_over();
    }
  }
}

TEST_F(TakeoverTest, RepeatedStatementGetsItsSnapshotAndValues) {
  commit_rows({{"a", "old"}});
  StatementInputs inputs;
  const auto run_statement = [&] {
    const auto transaction = manager_->begin();
    transaction->begin_statement({.inputs = &inputs}).value();
    EXPECT_EQ(read(*transaction, "a"), "old");
    EXPECT_EQ(transaction->issue_counter_values(kTable, 2, kMaxValue).value(), 0);
    transaction->end_statement().value();
  };
  run_statement();
  commit_rows({{"a", "new"}});
  take_over();
  EXPECT_EQ(issue_value(), 3);
  inputs.is_repeated = true;
  inputs.used_range_count = 0;
  run_statement();
  EXPECT_FALSE(inputs.needs_continuous_locks);
}

TEST_F(TakeoverTest, FindsOnlyTheLastOutcomeAfterASequence) {
  commit_with_outcome(kSession, "first");
  commit_with_outcome(kSession, "second");
  commit_with_outcome(SessionId{8}, "other");
  take_over();
  const auto find_outcome = [&](std::uint64_t after) {
    return manager_->find_session_history(kSession, {}, Sequence{after}).value().last_outcome;
  };
  // Each order of lookups extends the index in another direction.
  EXPECT_EQ(find_outcome(2), std::nullopt);
  EXPECT_EQ(find_outcome(1), "second");
  EXPECT_EQ(find_outcome(0), "second");
  EXPECT_EQ(find_outcome(2), std::nullopt);
  commit_with_outcome(kSession, "third");
  EXPECT_EQ(find_outcome(2), "third");
  EXPECT_TRUE(
      manager_->find_session_history(kSession, {}, Sequence{5}).has_error(ErrorCode::kNotFound));
}

TEST_F(TakeoverTest, LookupDoesNotWaitForOlderHistoryThanItNeeds) {
  commit_with_outcome(SessionId{8}, "old");
  commit_with_outcome(kSession, "recent");
  take_over();
  pipeline_->has_history.reset();
  const auto start_lookup = [&](SessionId session_id, Sequence after) {
    return std::async(std::launch::async, [this, session_id, after] {
      return manager_->find_session_history(session_id, {}, after).value().last_outcome;
    });
  };
  auto old_outcome = start_lookup(SessionId{8}, Sequence{});
  EXPECT_EQ(old_outcome.wait_for(100ms), std::future_status::timeout);
  auto recent_outcome = start_lookup(kSession, Sequence{1});
  EXPECT_EQ(recent_outcome.wait_for(10s), std::future_status::ready);
  pipeline_->has_history.set();
  EXPECT_EQ(recent_outcome.get(), "recent");
  EXPECT_EQ(old_outcome.get(), "old");
}

TEST_F(TakeoverTest, LocksCountAsLostFromTheFirstCommitWithoutThem) {
  const auto held = begin_with_lock("a");
  const TransactionId dropped_id = begin_with_lock("b")->get_id();
  commit_rows({{"b", "1"}});
  take_over();
  const Sequence takeover_sequence = engine_->get_published_sequence();
  EXPECT_FALSE(has_lost_locks(held->get_id(), {}));
  EXPECT_TRUE(has_lost_locks(dropped_id, {}));

  const auto replayed = begin_with_lock("c");
  commit_rows({{"a", "1"}});
  EXPECT_TRUE(has_lost_locks(held->get_id(), takeover_sequence));
  EXPECT_FALSE(has_lost_locks(replayed->get_id(), takeover_sequence));
}

TEST_F(TakeoverTest, MoveCarriesLockLosses) {
  commit_rows({{"a", "1"}});
  const auto held = begin_with_lock("a");
  const TransactionId dropped_id = begin_with_lock("b")->get_id();
  move_account();
  commit_rows({{"b", "1"}});
  EXPECT_FALSE(has_lost_locks(held->get_id(), Sequence{1}));
  EXPECT_TRUE(has_lost_locks(dropped_id, Sequence{1}));
}

TEST_F(TakeoverTest, BarrierWaitsForAnAnnouncedReplayUntilItsTimeout) {
  ReplayBarrier& barrier = manager_->get_replay_barrier();
  const TimePoint start_time = runtime_.now();
  barrier.announce_replays({&kSession, 1});
  barrier.wait_for_replays();
  EXPECT_GE(runtime_.now() - start_time, ReplayBarrier::kReplayTimeout);
}

}  // namespace
}  // namespace tenantdb::txn
