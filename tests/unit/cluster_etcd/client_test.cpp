#include "cluster/etcd/client.h"

#include <gtest/gtest.h>

#include "net/http/server.h"
#include "net/socket_network.h"

namespace tenantdb::cluster::etcd {
namespace {

enum class Behaviour : std::uint8_t { kAnswers, kSilent, kDisconnects, kRejects, kDown };

class EtcdClientTest : public testing::Test {
 protected:
  // Each member answers with its index. Requests start at the first.
  void start_members(const std::vector<Behaviour>& behaviours) {
    std::vector<std::string> endpoints;
    for (const Behaviour behaviour : behaviours) {
      members_.push_back(std::make_unique<net::HttpServer>(
          runtime_, network_->listen("127.0.0.1:0").value(),
          [this, behaviour, index = members_.size()](net::HttpExchange& exchange) {
            ++request_count_;
            while (behaviour == Behaviour::kSilent && !exchange.is_abandoned()) {
              runtime_.sleep_for(1ms);
            }
            if (behaviour == Behaviour::kAnswers || behaviour == Behaviour::kRejects) {
              (void)exchange.send_response(behaviour == Behaviour::kAnswers ? net::kHttpOk : 400,
                                           "text/plain", std::to_string(index));
            }
          }));
      endpoints.push_back(behaviour == Behaviour::kDown ? "unix:" + testing::TempDir() + "absent"
                                                        : members_.back()->get_address());
    }
    client_ = std::make_unique<Client>(runtime_, *network_, endpoints);
    client_->prefer_member(0);
  }

  Result<std::string> post_request(Delivery delivery, Duration timeout = 60s) {
    return client_->post_request({"POST", "/"}, delivery, runtime_.now() + timeout);
  }

  SystemRuntime runtime_{1};
  const std::unique_ptr<net::Network> network_ = net::make_socket_network(runtime_);
  std::atomic<int> request_count_ = 0;
  std::vector<std::unique_ptr<net::HttpServer>> members_;
  std::unique_ptr<Client> client_;
};

TEST_F(EtcdClientTest, PassesOverSilentAndStoppedMembers) {
  start_members({Behaviour::kSilent, Behaviour::kDown, Behaviour::kAnswers});
  EXPECT_EQ(post_request(Delivery::kRepeatedWrite).value(), "2");
  // This write would wait for the silent member if it did not start at the one that answered.
  EXPECT_EQ(post_request(Delivery::kAtMostOnceWrite).value(), "2");
}

TEST_F(EtcdClientTest, NeverRepeatsAnUnconditionalWriteThatWasSent) {
  start_members({Behaviour::kDown, Behaviour::kDisconnects, Behaviour::kAnswers});
  EXPECT_TRUE(post_request(Delivery::kAtMostOnceWrite).has_error(ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(request_count_, 1);
}

TEST_F(EtcdClientTest, AnUnansweredWriteHasAnUnknownOutcome) {
  start_members({Behaviour::kSilent, Behaviour::kDown});
  EXPECT_TRUE(post_request(Delivery::kRepeatedWrite, 300ms).has_error(ErrorCode::kOutcomeUnknown));
  EXPECT_FALSE(post_request(Delivery::kRead, 300ms).has_error(ErrorCode::kOutcomeUnknown));
}

TEST_F(EtcdClientTest, AWriteThatNoMemberAcceptedNeverApplies) {
  start_members({Behaviour::kDown, Behaviour::kRejects});
  EXPECT_TRUE(post_request(Delivery::kRepeatedWrite).has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
