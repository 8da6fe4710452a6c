#include "mysql/owner/session_registry.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace tenantdb::mysql {
namespace {

// These share a shard.
constexpr AccountId kAccount{1};
constexpr AccountId kNeighbour{1 + (1 << 20)};

struct FakeSession final : RegisteredSession {
  explicit FakeSession(std::uint64_t id, std::uint64_t number = 0)
      : connection_id(id), backend_number(number) {}
  sql::ProcessInfo get_process_info() const override { return {connection_id}; }
  std::uint64_t get_connection_id() const override { return connection_id; }
  std::uint64_t get_backend_number() const override { return backend_number; }
  void cancel_statement(std::uint64_t) override { is_cancelled = true; }
  void defer_error(std::uint64_t, std::shared_ptr<KillCommit>) override {}
  void close_connection() override { is_closed = true; }
  bool is_connection_closed() const override { return is_closed; }
  bool is_forwarded() const override { return true; }
  bool is_event() const override { return false; }
  bool is_waiting_without_client() const override { return false; }
  void retain_transactions() override {}

  std::uint64_t connection_id;
  std::uint64_t backend_number;
  std::atomic<bool> is_cancelled = false;
  std::atomic<bool> is_closed = false;
};

class SessionRegistryTest : public testing::Test {
 protected:
  SystemRuntime runtime_{1};
  SessionRegistry registry_{runtime_};
};

TEST_F(SessionRegistryTest, KeepsAccountsApart) {
  FakeSession session(7);
  FakeSession other(8);
  EXPECT_TRUE(registry_.add_session(kAccount, 1, session, {1}));
  EXPECT_FALSE(registry_.add_session(kAccount, 2, other, {1}));
  EXPECT_TRUE(registry_.add_session(kNeighbour, 1, other, {1}));
  EXPECT_EQ(registry_.list_processes(kAccount).size(), 1);
  EXPECT_TRUE(registry_.find_session(kAccount, 8).has_error(ErrorCode::kNotFound));
  EXPECT_EQ(registry_.find_session(kAccount, 7).value().id, 1);
  EXPECT_TRUE(registry_.apply_kill(kAccount, {txn::SessionId{1}, /*statement_number=*/1}));
  EXPECT_TRUE(session.is_cancelled && !session.is_closed && !other.is_cancelled);
}

TEST_F(SessionRegistryTest, ResumedSessionWaitsForItsAbandonedPredecessor) {
  FakeSession abandoned(7, 1);
  FakeSession resumed(7, 2);
  registry_.add_session(kAccount, 1, abandoned, {1}).value();
  EXPECT_TRUE(registry_.add_session(kAccount, 1, resumed, {1}).has_error(ErrorCode::kTimeout));
  EXPECT_TRUE(abandoned.is_closed);
  registry_.remove_session(kAccount, 1, resumed);
  EXPECT_EQ(registry_.count_sessions(), 1);
  registry_.remove_session(kAccount, 1, abandoned);
  EXPECT_TRUE(registry_.add_session(kAccount, 1, resumed, {1}));
  registry_.remove_session(kAccount, 1, resumed);
  EXPECT_EQ(registry_.count_sessions(), 0);
}

TEST_F(SessionRegistryTest, DelayedBackendIsRefusedAlsoAfterItsSuccessorHasEnded) {
  FakeSession delayed(7, 1);
  FakeSession resumed(7, 2);
  registry_.add_session(kAccount, 1, resumed, {.excludes_delayed_backends = true}).value();
  EXPECT_TRUE(registry_.add_session(kAccount, 1, delayed, {}).has_error(ErrorCode::kCancelled));
  EXPECT_FALSE(resumed.is_closed);
  registry_.remove_session(kAccount, 1, resumed);
  EXPECT_TRUE(registry_.add_session(kAccount, 1, delayed, {}).has_error(ErrorCode::kCancelled));
}

TEST_F(SessionRegistryTest, KillsNeitherOfTwoSessionsWithOneConnectionId) {
  FakeSession first(7);
  FakeSession second(7);
  registry_.add_session(kAccount, 1, first, {}).value();
  registry_.add_session(kAccount, 2, second, {}).value();
  EXPECT_TRUE(registry_.find_session(kAccount, 7).has_error(ErrorCode::kFailedPrecondition));
  EXPECT_FALSE(first.is_cancelled || second.is_cancelled || first.is_closed || second.is_closed);
}

}  // namespace
}  // namespace tenantdb::mysql
