#include <gtest/gtest.h>

#include <thread>

#include "base/system_runtime.h"
#include "cluster/router.h"
#include "mysql/owner/hosted_session.h"
#include "mysql/owner/session_killer.h"
#include "mysql/protocol/native_password.h"
#include "net/socket_network.h"
#include "sql/inspect/session_revocations.h"
#include "support/temporary_directory.h"
#include "txn/store.h"

namespace tenantdb::mysql {
namespace {

// Owns every account in one store.
class LocalRouter final : public cluster::Router {
 public:
  explicit LocalRouter(txn::Store& store) : store_(store) {}

  Result<std::shared_ptr<cluster::AccountRoute>> resolve_login(const std::string&,
                                                               cluster::LoginLookup,
                                                               TimePoint) override {
    return Error{ErrorCode::kNotFound, "no routes"};
  }
  void set_login_fallback(LoginFallback) override {}
  Result<std::shared_ptr<txn::Account>> get_local_account(AccountId id, TimePoint) override {
    return store_.find_copy({id, CopyId{1}});
  }
  Result<void> check_watermark(AccountId, cluster::CommitWatermark) override { return {}; }
  void stop() override {}

 private:
  txn::Store& store_;
};

class DiscardingChannel final : public ReplyChannel {
  Result<void> flush() override { return {}; }
};

class ResumeTokenTest : public testing::Test {
 protected:
  ResumeTokenTest() {
    for (const AccountId id : {AccountId{1}, AccountId{2}}) {
      const auto account = store_->create_copy({id, CopyId{1}}, {}).value();
      account->become_owner({.epoch = Epoch{1}}).value();
      sql::initialize_account(**account->get_transactions(), "main", {}).value();
    }
  }

  std::string log_in(const SessionHeader& header) {
    HostedSession session(context_, header, {}, net::PeerRole::kGateway);
    const std::string challenge(kChallengeBytes, 'x');
    EXPECT_EQ(session.execute({RequestKind::kLogIn, "", challenge}, channel_).error_code, 0);
    return session.get_resume_token();
  }

  bool can_resume(const SessionHeader& header, std::string_view token, bool is_required = true) {
    HostedSession session(context_, header, {},
                          is_required ? net::PeerRole::kGateway : net::PeerRole::kServer);
    const bool is_resumed =
        session.execute({RequestKind::kResume, token}, channel_).error_code == 0;
    EXPECT_EQ(session.execute({RequestKind::kQuery, "SELECT 1"}, channel_).completion,
              is_resumed ? Completion::kAnswered : Completion::kClosed);
    return is_resumed;
  }

  TemporaryDirectory directory_;
  SystemRuntime runtime_{1};
  std::unique_ptr<txn::Store> store_ =
      txn::Store::open(runtime_, get_posix_file_system(), {.directory = directory_.get_path()})
          .value();
  std::unique_ptr<net::Network> network_ = net::make_socket_network(runtime_);
  net::RpcNode rpc_{runtime_, *network_};
  LocalRouter router_{*store_};
  Context context_{{runtime_, *network_, rpc_, router_}, {}, {}};
  DiscardingChannel channel_;
  const SessionHeader header_{.account_id = AccountId{1},
                              .identity = {.login_name = "main", .client_host = "localhost"}};
};

TEST_F(ResumeTokenTest, GatewayResumesOnlyWithTheTokenOfTheLogin) {
  std::string token = log_in(header_);
  EXPECT_TRUE(can_resume(header_, token));
  EXPECT_FALSE(can_resume(header_, ""));
  token.back() ^= 1;
  EXPECT_FALSE(can_resume(header_, token));
  EXPECT_TRUE(can_resume(header_, "", /*is_required=*/false));
}

TEST_F(ResumeTokenTest, TokenIsBoundToItsAccountLoginAndSession) {
  const std::string token = log_in(header_);
  std::vector<SessionHeader> headers(4, header_);
  headers[0].account_id = AccountId{2};
  headers[1].identity.session_id = SessionId{8};
  headers[2].identity.login_name = "other";
  headers[3].identity.client_host = "other";
  for (const SessionHeader& header : headers) {
    EXPECT_FALSE(can_resume(header, token));
  }
}

TEST_F(ResumeTokenTest, StateWithoutAuthenticationIsNoNewLogin) {
  const auto transactions = *store_->find_copy({header_.account_id, CopyId{1}})->get_transactions();
  SessionState state;
  const auto resume_session = [&] {
    HostedSession session(context_, header_, {}, net::PeerRole::kServer);
    const Response response = session.execute({RequestKind::kResume, state.settings}, channel_);
    session.update_state(state);
    return response.completion;
  };
  EXPECT_EQ(resume_session(), Completion::kAnswered);
  sql::revoke_all_sessions(*transactions).value();
  EXPECT_EQ(resume_session(), Completion::kClosed);
}

TEST_F(ResumeTokenTest, SessionThatEndsAfterItsResumptionArrivedKeepsItsLocks) {
  const auto create_session = [this] {
    return std::make_unique<HostedSession>(
        context_, header_, [] {}, net::PeerRole::kServer);
  };
  auto session = create_session();
  session->execute({RequestKind::kResume}, channel_);
  ASSERT_EQ(session->execute({.text = "DO GET_LOCK('job', 0)"}, channel_).error_code, 0);
  SessionState state;
  session->update_state(state);
  const Request resumption{RequestKind::kResume, state.settings, state.progress};
  EXPECT_EQ(create_session()->execute(resumption, channel_).completion, Completion::kNotOwner);

  session->prepare_replacement();  // As after a reset of its stream.
  session = create_session();
  EXPECT_TRUE(session->execute(resumption, channel_).session.value().status.has_session_state);
}

TEST_F(ResumeTokenTest, LaterOwnerRefusesAPipelinedRequest) {
  const auto account = store_->find_copy({header_.account_id, CopyId{1}});
  account->become_replica();
  account->become_owner({.epoch = Epoch{3}}).value();
  account->set_epoch(Epoch{4});
  const auto resume_session = [&](Epoch epoch) {
    return HostedSession(context_, header_, {}, net::PeerRole::kServer)
        .execute({.kind = RequestKind::kResume, .pipelining_epoch = epoch}, channel_)
        .completion;
  };
  EXPECT_EQ(resume_session(Epoch{1}), Completion::kNotOwner);
  EXPECT_EQ(resume_session(Epoch{3}), Completion::kAnswered);
  EXPECT_EQ(resume_session(Epoch{}), Completion::kAnswered);
}

class KillTest : public ResumeTokenTest {
 protected:
  static constexpr std::uint64_t kStatementNumber = 5;

  Response resume_victim() {
    return victim_.execute({.kind = RequestKind::kResume, .statement_number = kStatementNumber},
                           channel_);
  }
  Response run_statement(std::uint64_t statement_number = kStatementNumber) {
    return victim_.execute({.text = "DO 1", .statement_number = statement_number}, channel_);
  }
  Result<void> kill_victim(bool is_query_only) {
    return SessionKiller(runtime_, context_.registry, header_.account_id, *transactions_,
                         is_killer_interrupted_)
        .kill_connection({victim_header_.identity.connection_id, is_query_only});
  }
  // The victim resumes after the lookup and before the commit.
  Result<void> kill_query_during_resumption() {
    // Each revocation locks the count of revocations.
    auto blocker = transactions_->begin();
    blocker->begin_statement({}).value();
    std::string buffer;
    blocker
        ->get({kSystemDatabase, txn::kCatalogSpace}, "xg", buffer,
              {.lock = txn::LockMode::kExclusive})
        .value();
    Result<void> result;
    std::thread killer([&] { result = kill_victim(/*is_query_only=*/true); });
    while (transactions_->get_statistics().lock_wait_count == 0) {
      std::this_thread::yield();
    }
    EXPECT_EQ(resume_victim().completion, Completion::kAnswered);
    blocker.reset();
    killer.join();
    return result;
  }

  const std::shared_ptr<txn::TransactionManager> transactions_ =
      *store_->find_copy({header_.account_id, CopyId{1}})->get_transactions();
  const SessionHeader victim_header_{.account_id = header_.account_id,
                                     .identity = {.login_name = "main",
                                                  .client_host = "localhost",
                                                  .connection_id = 7,
                                                  .session_id = SessionId{1}}};
  std::function<bool()> is_killer_interrupted_ = [] { return false; };
  HostedSession victim_{context_, victim_header_, [] {}, net::PeerRole::kServer};
};

TEST_F(KillTest, CancelsAStatementThatResumesDuringItsCommit) {
  context_.registry.add_pending_session(
      header_.account_id, 1,
      {.connection_id = 7, .statement = "DO 1", .statement_number = kStatementNumber});
  EXPECT_TRUE(kill_query_during_resumption());
  EXPECT_EQ(run_statement().error_code, 1317);
  EXPECT_EQ(run_statement(kStatementNumber + 1).error_code, 0);
}

TEST_F(KillTest, ClosesAnUnknownSessionThatResumesDuringItsCommit) {
  is_killer_interrupted_ = [this] { return sql::count_revocations(*transactions_).value() != 0; };
  // Without the interruption, the kill would wait until `victim_` is destroyed.
  EXPECT_TRUE(kill_query_during_resumption().has_error(ErrorCode::kCancelled));
  EXPECT_EQ(run_statement().completion, Completion::kClosed);
}

TEST_F(KillTest, UncommittedKillAppliesOnlyToItsTarget) {
  KillTable& kills = context_.registry.get_kill_table();
  const auto find_order = [&](AccountId account, SessionId session, std::uint64_t number) {
    return kills
        .find_order(account, *transactions_, {.session_id = session, .statement_number = number})
        .value();
  };
  kills.add_uncommitted_kill(AccountId{1}, {SessionId{1}, kStatementNumber});
  EXPECT_EQ(find_order(AccountId{1}, SessionId{1}, kStatementNumber), KillOrder::kQuery);
  EXPECT_EQ(find_order(AccountId{1}, SessionId{1}, kStatementNumber + 1), KillOrder::kNone);
  EXPECT_EQ(find_order(AccountId{1}, SessionId{2}, kStatementNumber), KillOrder::kNone);
  EXPECT_EQ(find_order(AccountId{2}, SessionId{1}, kStatementNumber), KillOrder::kNone);
  kills.add_uncommitted_kill(AccountId{1}, {SessionId{1}});
  kills.add_uncommitted_kill(AccountId{1}, {SessionId{1}, kStatementNumber});
  EXPECT_EQ(resume_victim().completion, Completion::kClosed);
}

TEST_F(KillTest, CancellationWhoseCommitIsLostReachesNoClient) {
  resume_victim();
  const auto commit = std::make_shared<KillCommit>();
  context_.registry.begin_kill(header_.account_id, {SessionId{1}, kStatementNumber}, commit);
  commit->is_owner_lost = true;
  commit->finished.set();
  const Response response = run_statement();
  EXPECT_EQ(response.completion, Completion::kOutcomeUnknown);
  EXPECT_FALSE(response.session);
  EXPECT_EQ(channel_.get_writer().get_bytes(), "");
}

TEST_F(KillTest, WithoutAnOriginDefersCutoversUntilItsVictimHasEnded) {
  auto victim = std::make_unique<HostedSession>(
      context_, victim_header_, [] {}, net::PeerRole::kServer);
  victim->execute({RequestKind::kResume}, channel_);
  std::thread killer([this] { EXPECT_TRUE(kill_victim(/*is_query_only=*/false)); });
  while (sql::count_revocations(*transactions_).value() == 0) {
    std::this_thread::yield();
  }
  EXPECT_TRUE(transactions_->get_cutover_guard().is_cutover_deferred());
  victim.reset();
  killer.join();
  EXPECT_FALSE(transactions_->get_cutover_guard().is_cutover_deferred());
}

TEST_F(KillTest, SparesBothSessionsWithOneConnectionId) {
  SessionHeader other_header = victim_header_;
  other_header.identity.session_id = SessionId{2};
  HostedSession other(
      context_, other_header, [] {}, net::PeerRole::kServer);
  resume_victim();
  other.execute({.kind = RequestKind::kResume, .statement_number = kStatementNumber}, channel_);
  for (const bool is_query_only : {true, false}) {
    EXPECT_TRUE(kill_victim(is_query_only).has_error(ErrorCode::kFailedPrecondition));
    for (HostedSession* session : {&victim_, &other}) {
      const Response response =
          session->execute({.text = "DO 1", .statement_number = kStatementNumber}, channel_);
      ASSERT_EQ(response.completion, Completion::kAnswered);
      ASSERT_EQ(response.error_code, 0);
    }
  }
  EXPECT_EQ(sql::count_revocations(*transactions_).value(), 0);  // Nothing was revoked.
}

TEST_F(KillTest, ResumptionCancelsTheStatementOfAnAbandonedBackend) {
  resume_victim();
  std::thread statement([this] {
    EXPECT_EQ(victim_.execute({.text = "SELECT SLEEP(20)"}, channel_).error_code, 1317);
  });
  while (context_.registry.list_processes(header_.account_id).front().statement.empty()) {
    std::this_thread::yield();
  }
  DiscardingChannel channel;
  HostedSession(
      context_, victim_header_, [] {}, net::PeerRole::kServer)
      .execute({RequestKind::kResume}, channel);
  statement.join();
}

TEST_F(KillTest, ConnectionReportedUnknownCannotChangeItsUser) {
  sql::revoke_target(*transactions_, {victim_header_.identity.connection_id}, {}, {}).value();
  SessionHeader header = victim_header_;
  header.previous_revocation_count = 0;
  HostedSession session(context_, header, {}, net::PeerRole::kServer);
  const std::string challenge(kChallengeBytes, 'x');
  EXPECT_EQ(session.execute({RequestKind::kLogIn, "", challenge}, channel_).completion,
            Completion::kClosed);
}

TEST_F(KillTest, KilledConnectionCannotChangeItsUser) {
  context_.registry.add_pending_session(header_.account_id, 1, {.connection_id = 7});
  ASSERT_TRUE(kill_victim(/*is_query_only=*/false));
  const std::string challenge(kChallengeBytes, 'x');
  EXPECT_EQ(victim_.execute({RequestKind::kLogIn, "", challenge}, channel_).completion,
            Completion::kClosed);
}

}  // namespace
}  // namespace tenantdb::mysql
