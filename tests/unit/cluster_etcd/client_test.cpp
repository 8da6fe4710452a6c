#include "cluster/etcd/client.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace tenantdb::cluster::etcd {
namespace {

enum class Behaviour : std::uint8_t { kAnswers, kSlow, kSilent, kDisconnects, kRejects, kDown };

constexpr Duration kSlowLatency = 1s;

class FakeConnection final : public net::GrpcConnection {
 public:
  FakeConnection(Behaviour behaviour, std::string answer, std::atomic<int>& request_count)
      : behaviour_(behaviour), answer_(std::move(answer)), request_count_(request_count) {}

  Result<net::GrpcResponse> call(std::string_view, std::string_view, TimePoint deadline) override {
    ++request_count_;
    if (behaviour_ == Behaviour::kSlow && deadline - TimePoint::clock::now() > kSlowLatency) {
      closed_.wait_until(TimePoint::clock::now() + kSlowLatency);
      return net::GrpcResponse{net::GrpcStatus::kOk, answer_};
    }
    if (behaviour_ == Behaviour::kAnswers) {
      return net::GrpcResponse{net::GrpcStatus::kOk, answer_};
    }
    if (behaviour_ == Behaviour::kRejects) {
      return net::GrpcResponse{net::GrpcStatus::kInvalidArgument};
    }
    if (behaviour_ == Behaviour::kSilent) {
      closed_.wait_until(deadline);
    }
    return Error{ErrorCode::kUnavailable, "no answer"};
  }

  bool is_reusable() const override {
    return behaviour_ == Behaviour::kAnswers || behaviour_ == Behaviour::kSlow;
  }
  void shut_down() override { closed_.set(); }

 private:
  const Behaviour behaviour_;
  const std::string answer_;
  std::atomic<int>& request_count_;
  Event closed_;
};

class EtcdClientTest : public testing::Test {
 protected:
  // Each member's address and answer are its index. Requests start at the first.
  void start_members(const std::vector<Behaviour>& behaviours) {
    std::vector<std::string> endpoints;
    while (endpoints.size() < behaviours.size()) {
      endpoints.push_back(std::to_string(endpoints.size()));
    }
    const auto connect = [this, behaviours](
                             const std::string& address,
                             TimePoint) -> Result<std::unique_ptr<net::GrpcConnection>> {
      const Behaviour behaviour = behaviours.at(std::stoul(address));
      if (behaviour == Behaviour::kDown) {
        return Error{ErrorCode::kUnavailable, "connection refused"};
      }
      return std::make_unique<FakeConnection>(behaviour, address, request_count_);
    };
    client_ = std::make_unique<Client>(runtime_, connect, endpoints);
    client_->prefer_member(0);
  }

  Result<std::string> send_request(Delivery delivery, Duration timeout = 60s) {
    return client_->send_request({"/method"}, delivery, runtime_.now() + timeout);
  }

  SystemRuntime runtime_{1};
  std::atomic<int> request_count_ = 0;
  std::unique_ptr<Client> client_;
};

TEST_F(EtcdClientTest, PassesOverSilentAndStoppedMembers) {
  start_members({Behaviour::kSilent, Behaviour::kDown, Behaviour::kAnswers});
  EXPECT_EQ(send_request(Delivery::kRepeatedWrite).value(), "2");
  // This write would wait for the silent member if it did not start at the one that answered.
  EXPECT_EQ(send_request(Delivery::kAtMostOnceWrite).value(), "2");
}

TEST_F(EtcdClientTest, AReadLeavesASilentFollowerWithoutDivertingWrites) {
  start_members({Behaviour::kAnswers, Behaviour::kSilent, Behaviour::kAnswers});
  client_->prefer_follower(1);
  const Request read{.method = "/method", .prefers_follower = true};
  EXPECT_EQ(client_->send_request(read, Delivery::kRead, runtime_.now() + 60s).value(), "2");
  EXPECT_EQ(client_->send_request(read, Delivery::kAtMostOnceWrite, runtime_.now() + 60s).value(),
            "2");
  EXPECT_EQ(send_request(Delivery::kAtMostOnceWrite).value(), "0");
}

TEST_F(EtcdClientTest, NeverRepeatsAnUnconditionalWriteThatWasSent) {
  start_members({Behaviour::kDown, Behaviour::kDisconnects, Behaviour::kAnswers});
  EXPECT_TRUE(send_request(Delivery::kAtMostOnceWrite).has_error(ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(request_count_, 1);
}

TEST_F(EtcdClientTest, AnUnansweredWriteHasAnUnknownOutcome) {
  start_members({Behaviour::kSilent, Behaviour::kDown});
  EXPECT_TRUE(send_request(Delivery::kRepeatedWrite, 300ms).has_error(ErrorCode::kOutcomeUnknown));
  EXPECT_FALSE(send_request(Delivery::kRead, 300ms).has_error(ErrorCode::kOutcomeUnknown));
}

TEST_F(EtcdClientTest, MeasuresALatencyAboveTheTimeout) {
  start_members({Behaviour::kSlow});
  EXPECT_FALSE(send_request(Delivery::kRead, kSlowLatency / 2).ok());
  const TimePoint deadline = runtime_.now() + 30s;
  while (client_->get_latency() == Duration::zero() && runtime_.now() < deadline) {
    runtime_.sleep_for(10ms);
  }
  EXPECT_GT(client_->get_latency(), Duration::zero());
}

TEST_F(EtcdClientTest, ConcurrentRequestsShareOneConnectionAndItsChecks) {
  start_members({Behaviour::kSlow});
  std::atomic<int> check_count = 0;
  const ConnectionCheck check{"check", [&](ConnectionCall) -> Result<void> {
                                ++check_count;
                                return {};
                              }};
  ASSERT_TRUE(client_->check_member(0, {check}, kNoDeadline).ok());
  run_in_parallel(runtime_, 20, 20, [&](std::size_t) {
    const Request request{
        .method = "/method", .priority = Priority::kUrgent, .connection_checks = {check}};
    EXPECT_TRUE(
        client_->send_request(request, Delivery::kRepeatedWrite, runtime_.now() + 60s).ok());
  });
  EXPECT_EQ(client_->get_opened_connection_count(), 1);
  EXPECT_EQ(check_count, 1);
}

TEST_F(EtcdClientTest, AWriteThatNoMemberAcceptedNeverApplies) {
  start_members({Behaviour::kDown, Behaviour::kRejects});
  EXPECT_TRUE(send_request(Delivery::kRepeatedWrite).has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
