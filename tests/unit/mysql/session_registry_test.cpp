#include "mysql/owner/session_registry.h"

#include <gtest/gtest.h>

namespace tenantdb::mysql {
namespace {

// These share a shard.
constexpr AccountId kAccount{1};
constexpr AccountId kNeighbour{1 + (1 << 20)};

struct FakeSession final : RegisteredSession {
  explicit FakeSession(std::uint64_t id) : connection_id(id) {}
  sql::ProcessInfo get_process_info() const override { return {connection_id}; }
  std::uint64_t get_connection_id() const override { return connection_id; }
  void cancel_statement() override { is_cancelled = true; }
  void close_connection() override { is_closed = true; }

  std::uint64_t connection_id;
  bool is_cancelled = false;
  bool is_closed = false;
};

TEST(SessionRegistry, KeepsAccountsApart) {
  SessionRegistry registry;
  FakeSession session(7);
  FakeSession other(8);
  EXPECT_TRUE(registry.add_session(kAccount, 1, session, 1));
  EXPECT_FALSE(registry.add_session(kAccount, 2, other, 1));
  EXPECT_TRUE(registry.add_session(kNeighbour, 1, other, 1));
  EXPECT_EQ(registry.list_processes(kAccount).size(), 1);
  EXPECT_FALSE(registry.kill_connection(kAccount, 8, false));
  EXPECT_TRUE(registry.kill_connection(kAccount, 7, true));
  EXPECT_TRUE(session.is_cancelled && !session.is_closed && !other.is_cancelled);
}

TEST(SessionRegistry, AResumedSessionReplacesItsAbandonedPredecessor) {
  SessionRegistry registry;
  FakeSession abandoned(7);
  FakeSession resumed(7);
  registry.add_session(kAccount, 1, abandoned, 1);
  EXPECT_TRUE(registry.add_session(kAccount, 1, resumed, 1));
  EXPECT_TRUE(abandoned.is_closed);
  registry.remove_session(kAccount, 1, abandoned);
  EXPECT_EQ(registry.count_sessions(), 1);
  registry.remove_session(kAccount, 1, resumed);
  EXPECT_EQ(registry.count_sessions(), 0);
}

TEST(SessionRegistry, KillsNeitherOfTwoSessionsWithOneConnectionId) {
  SessionRegistry registry;
  FakeSession first(7);
  FakeSession second(7);
  registry.add_session(kAccount, 1, first, std::nullopt);
  registry.add_session(kAccount, 2, second, std::nullopt);
  EXPECT_FALSE(registry.kill_connection(kAccount, 7, false));
  EXPECT_FALSE(first.is_cancelled || second.is_cancelled);
}

}  // namespace
}  // namespace tenantdb::mysql
