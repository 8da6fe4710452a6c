#include "mysql/gateway/handover_tracker.h"

#include <gmock/gmock.h>

#include "base/system_runtime.h"
#include "net/socket_network.h"
#include "unit/net/test_tls.h"

namespace tenantdb::mysql {
namespace {

using testing::Contains;

constexpr SessionId kSessionId{7};

struct FakeSession final : HandoverTracker::Session {
  FakeSession() : Session(kSessionId) {
    route_version = 1;
    may_leave_locks = true;
  }
  void wake_session() override {}
  sql::ProcessInfo get_process_info() const override {
    return {.statement_number = statement_number};
  }
  void kill_session(bool, std::uint64_t number) override {
    is_current_statement_killed |= number == statement_number;
    killed.set();
  }

  std::atomic<std::uint64_t> statement_number = 1;
  bool is_current_statement_killed = false;
  Event killed;
};

// Each version stands for another owner at `peer_address`.
struct FakeRoute final : cluster::AccountRoute {
  using RouteResult = Result<std::shared_ptr<const cluster::Route>>;

  const std::string& get_account_name() const override { return account_name; }
  AccountId get_account_id() const override { return AccountId{1}; }
  RouteResult get_route(TimePoint) override {
    return std::make_shared<const cluster::Route>(
        cluster::Route{.version = version, .peer_address = peer_address});
  }
  void report_wait() override {}
  RouteResult get_next_route(const cluster::Route&, TimePoint deadline) override {
    return get_route(deadline);
  }
  void raise_watermark(cluster::CommitWatermark) override {}
  cluster::CommitWatermark get_watermark() const override { return {}; }
  std::uint64_t get_version() const override { return version; }
  std::unique_ptr<cluster::RouteSubscription> subscribe(std::function<void()>) override {
    return nullptr;
  }

  std::string account_name;
  std::string peer_address;
  std::atomic<std::uint64_t> version = 1;
};

// The parameter is whether the gateway knows of the move when the session ends.
class HandoverTrackerTest : public testing::TestWithParam<bool> {
 protected:
  // Returns the route versions of the reports that have named the session's end and succeeded.
  std::vector<std::uint64_t> end_session_in_move(
      std::function<Result<void>()> handle_first_report) {
    std::vector<std::uint64_t> informed_versions;
    owner_.register_call_handler(std::string(kHandoverMethod),
                                 [&](std::string_view request) -> Result<std::string> {
                                   if (decode_handover_report(request)->ended_sessions.empty()) {
                                     return encode_handover_reply({});
                                   }
                                   const std::uint64_t version = route_->version;
                                   if (handle_first_report) {
                                     TDB_TRY(std::exchange(handle_first_report, nullptr)());
                                   }
                                   informed_versions.push_back(version);
                                   return encode_handover_reply({});
                                 });
    route_->peer_address = owner_.listen("127.0.0.1:0").value();
    // Keeps the TLS handshake out of the reports' timeouts.
    gateway_.call(route_->peer_address, net::Lane::kControl, kHandoverMethod, "", kNoDeadline)
        .value();

    FakeSession session;
    route_->version = GetParam() ? 2 : 1;
    tracker_.remove_session(route_, session);
    if (!GetParam()) {
      route_->version = 2;
    }
    tracker_.join();
    owner_.stop();
    return informed_versions;
  }

  const std::shared_ptr<FakeRoute> route_ = std::make_shared<FakeRoute>();
  SystemRuntime runtime_{1};
  std::unique_ptr<net::Network> sockets_ = net::make_socket_network(runtime_);
  std::unique_ptr<net::Network> network_ = net::make_tls_network(
      runtime_, *sockets_, net::create_tls_context(net::create_test_authority()));
  net::RpcNode owner_{runtime_, *network_};
  net::RpcNode gateway_{runtime_, *network_};
  SessionRegistry registry_{runtime_};
  HandoverTracker tracker_{runtime_, gateway_, registry_};
};

TEST_P(HandoverTrackerTest, RepeatsAnEndAfterAFailedReport) {
  const auto refuse_report = []() -> Result<void> {
    return Error{ErrorCode::kNotOwner, "the destination does not serve yet"};
  };
  EXPECT_THAT(end_session_in_move(refuse_report), Contains(2));
}

TEST_P(HandoverTrackerTest, RepeatsAnEndThatReachedAFormerOwner) {
  const auto move_account = [this]() -> Result<void> {
    route_->version = 3;
    return {};
  };
  EXPECT_THAT(end_session_in_move(move_account), Contains(3));
}

TEST_P(HandoverTrackerTest, KillsOnlyTheReportedStatement) {
  FakeSession session;
  owner_.register_call_handler(std::string(kHandoverMethod),
                               [&](std::string_view) -> Result<std::string> {
                                 ++session.statement_number;
                                 return encode_handover_reply({.killed_queries = {kSessionId}});
                               });
  route_->peer_address = owner_.listen("127.0.0.1:0").value();
  route_->version = 2;
  tracker_.track_session(route_, session);
  session.killed.wait();
  tracker_.remove_session(route_, session);
  tracker_.join();
  owner_.stop();
  EXPECT_FALSE(session.is_current_statement_killed);
}

INSTANTIATE_TEST_SUITE_P(, HandoverTrackerTest, testing::Bool());

}  // namespace
}  // namespace tenantdb::mysql
