#include "net/rpc.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/fiber.h"
#include "base/resources/process_memory.h"
#include "base/task_group.h"
#include "base/thread_setup.h"
#include "net/rpc_relay.h"
#include "net/socket_network.h"
#include "net/stream_server.h"
#include "unit/net/test_tls.h"

namespace tenantdb::net {
namespace {

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server_.register_call_handler("echo", [](std::string_view request) -> Result<std::string> {
      return std::string(request);
    });
    address_ = server_.listen("127.0.0.1:0").value();
  }

  TimePoint get_deadline() const { return runtime_.now() + 60s; }

  SystemRuntime runtime_{3};
  std::unique_ptr<Network> sockets_ = make_socket_network(runtime_);
  Credentials authority_ = create_test_authority();
  std::unique_ptr<Network> network_ =
      make_tls_network(runtime_, *sockets_, create_tls_context(authority_));
  RpcNode server_{runtime_, *network_};
  RpcNode client_{runtime_, *network_};
  std::string address_;
};

TEST_F(RpcTest, ConcurrentCallsOnEveryLaneGetTheirOwnReplies) {
  run_in_parallel(runtime_, 2000, 50, [&](std::size_t index) {
    const std::string request(index % 100 == 0 ? 3'000'000 : index, static_cast<char>(index));
    const auto lane = static_cast<Lane>(index / 100 % 4);
    EXPECT_TRUE(client_.call(address_, lane, "echo", request, get_deadline()).value() == request);
  });
}

TEST_F(RpcTest, FirstLoopsOfManyPeersReachAllLoops) {
  server_.register_call_handler("loop", [this](std::string_view) -> Result<std::string> {
    return std::to_string(runtime_.get_current_loop_index());
  });
  std::set<std::string> loop_indexes;
  for (int count = 0; count < 200 && loop_indexes.size() < runtime_.get_loop_count(); ++count) {
    RpcNode peer(runtime_, *network_);
    loop_indexes.insert(peer.call(address_, Lane::kSession, "loop", "", get_deadline()).value());
  }
  EXPECT_EQ(loop_indexes.size(), runtime_.get_loop_count());
}

TEST_F(RpcTest, HandshakeCompletesWhileSystemCallsOccupyTheBlockingPool) {
  std::atomic<bool> is_released = false;
  TaskGroup tasks(runtime_);
  for (int count = 0; count < 300; ++count) {
    tasks.spawn(
        "hung call", [&] { runtime_.run_blocking([&] { is_released.wait(false); }); },
        Placement::kControlLoop);
  }
  EXPECT_TRUE(client_.call(address_, Lane::kProbe, "echo", "", get_deadline()).ok());
  is_released = true;
  is_released.notify_all();
}

// Heartbeats and acknowledgements wait for whatever an event loop computes.
TEST_F(RpcTest, HandshakesComputeOutsideTheEventLoops) {
  const auto read_loop_cpu_time = [&] {
    std::atomic<Duration::rep> total = 0;
    const auto add_cpu_time = [&] { total += read_thread_cpu_time().count(); };
    TaskGroup tasks(runtime_);
    tasks.spawn("measure", add_cpu_time, Placement::kControlLoop);
    for (std::size_t index = 0; index < runtime_.get_loop_count(); ++index) {
      tasks.spawn_on_loop(index, "measure", add_cpu_time);
    }
    tasks.join();
    return Duration(total);
  };
  const Duration initial_loop_time = read_loop_cpu_time();
  const std::clock_t initial_process_time = std::clock();
  run_in_parallel(runtime_, 200, 10, [&](std::size_t) {
    client_.call(address_, Lane::kProbe, "echo", "", get_deadline()).value();
  });
  const double process_seconds =
      static_cast<double>(std::clock() - initial_process_time) / CLOCKS_PER_SEC;
  EXPECT_LT(to_seconds(read_loop_cpu_time() - initial_loop_time), process_seconds / 2);
}

#ifndef __SANITIZE_THREAD__  // It supports fewer fibers.
TEST_F(RpcTest, SessionsAndConnectionsAreRefusedBeforeMappingsRunOut) {
  if (read_max_mapping_count() > 300'000) {
    GTEST_SKIP() << "vm.max_map_count is too large to reach";
  }
  server_.enable_relaying([](const std::string&) { return true; });
  const auto can_call = [&](const std::string& address, Lane lane) {
    return client_.call(address, lane, "echo", "", get_deadline()).ok();
  };
  std::deque<Fiber> fibers;
  const auto fill_capacity = [&](double usage) {
    while (Fiber::get_capacity_usage() < usage) {
      fibers.emplace_back([] {}).resume();
    }
  };
  const std::string relayed = make_relayed_address(address_, address_);
  EXPECT_TRUE(can_call(relayed, Lane::kSession));
  fill_capacity(0.8);
  EXPECT_FALSE(can_call(relayed, Lane::kSession));
  EXPECT_TRUE(can_call(address_, Lane::kSession));
  fill_capacity(0.97);
  EXPECT_FALSE(can_call(address_, Lane::kSession));
  EXPECT_TRUE(can_call(address_, Lane::kControl));
  fill_capacity(1.01);
  EXPECT_FALSE(can_call(address_, Lane::kProbe));
  fibers.clear();
  EXPECT_TRUE(can_call(relayed, Lane::kSession));
}
#endif

TEST_F(RpcTest, HandlerErrorFollowsItsMessages) {
  server_.register_stream_handler("fail", [](RpcStream& stream) -> Result<void> {
    TDB_TRY(stream.send("last"));
    return Error{ErrorCode::kStaleEpoch, "epoch=3"};
  });
  const auto stream = client_.open_stream(address_, Lane::kSession, "fail");
  EXPECT_EQ(stream->receive().value(), "last");
  EXPECT_TRUE(stream->receive().has_error(ErrorCode::kStaleEpoch));
}

TEST_F(RpcTest, SlowReceiverBlocksOnlyItsOwnStream) {
  Event may_receive;
  server_.register_stream_handler("drain", [&](RpcStream& stream) {
    may_receive.wait();
    while (stream.receive().ok()) {
    }
    return Result<void>();
  });
  const auto stream = client_.open_stream(address_, Lane::kControl, "drain");
  const std::string message(1 << 20, 'x');
  EXPECT_TRUE(stream->send(message).ok());
  EXPECT_TRUE(stream->send(message, runtime_.now() + 20ms).has_error(ErrorCode::kTimeout));
  EXPECT_TRUE(client_.call(address_, Lane::kControl, "echo", "", get_deadline()).ok());
  may_receive.set();
  EXPECT_TRUE(stream->send(message, get_deadline()).ok());
}

TEST_F(RpcTest, InterruptLeavesTheStreamUsable) {
  const auto stream = client_.open_stream(address_, Lane::kSession, "echo");
  stream->interrupt_receive();
  EXPECT_TRUE(stream->receive().has_error(ErrorCode::kCancelled));
  stream->send("after").value();
  EXPECT_EQ(stream->receive().value(), "after");
}

TEST_F(RpcTest, StreamsFailWhenThePeerStopsAndCallsReachItsSuccessor) {
  const auto stream = client_.open_stream(address_, Lane::kControl, "echo");
  server_.stop();
  EXPECT_TRUE(stream->receive().has_error(ErrorCode::kUnavailable));
  RpcNode successor(runtime_, *network_);
  successor.register_call_handler("name", [](auto) -> Result<std::string> { return "successor"; });
  successor.listen(address_).value();
  EXPECT_EQ(client_.call(address_, Lane::kControl, "name", "", get_deadline()).value(),
            "successor");
}

TEST_F(RpcTest, CallersWithoutTheClusterCertificateAreRefused) {
  const auto foreign_network =
      make_tls_network(runtime_, *sockets_, create_tls_context(create_test_authority()));
  for (Network* network : {foreign_network.get(), sockets_.get()}) {
    RpcNode caller(runtime_, *network);
    EXPECT_TRUE(caller.call(address_, Lane::kControl, "echo", "", get_deadline())
                    .has_error(ErrorCode::kUnavailable));
  }
}

TEST_F(RpcTest, MethodsServeOnlyTheirRoles) {
  server_.register_call_handler(
      "route", [](auto) -> Result<std::string> { return "route"; }, PeerRole::kGateway);
  const auto call_as = [&](PeerRole role, std::string_view method) {
    const auto network =
        make_tls_network(runtime_, *sockets_, create_tls_context(authority_, role));
    return RpcNode(runtime_, *network).call(address_, Lane::kControl, method, "", get_deadline());
  };
  EXPECT_TRUE(call_as(PeerRole::kServer, "echo").ok());
  EXPECT_TRUE(call_as(PeerRole::kGateway, "route").ok());
  EXPECT_TRUE(call_as(PeerRole::kGateway, "echo").has_error(ErrorCode::kPermissionDenied));
  for (const PeerRole role :
       {PeerRole::kNone, PeerRole::kOperator, PeerRole::kMonitor, PeerRole::kEtcd}) {
    EXPECT_TRUE(call_as(role, "echo").has_error(ErrorCode::kUnavailable));
  }
}

TEST_F(RpcTest, RelayKeepsTheCallersRoleAndReachesOnlyAllowedAddresses) {
  server_.register_stream_handler(
      "route",
      [](RpcStream& stream) -> Result<void> {
        TDB_TRY(stream.send("last"));
        return Error{ErrorCode::kStaleEpoch, "epoch=3"};
      },
      PeerRole::kGateway);
  RpcNode relay(runtime_, *network_);
  relay.enable_relaying([&](const std::string& address) { return address == address_; });
  const std::string relay_address = relay.listen("127.0.0.1:0").value();
  const std::string relayed = make_relayed_address(address_, relay_address);
  const std::string request(3'000'000, 'x');
  EXPECT_TRUE(client_.call(relayed, Lane::kSession, "echo", request, get_deadline()).value() ==
              request);
  const auto refused = client_.call(make_relayed_address(relay_address, relay_address),
                                    Lane::kControl, "echo", "", get_deadline());
  EXPECT_NE(refused.error().message.find("not a relay"), std::string::npos);

  const auto network =
      make_tls_network(runtime_, *sockets_, create_tls_context(authority_, PeerRole::kGateway));
  RpcNode gateway(runtime_, *network);
  EXPECT_TRUE(gateway.call(relayed, Lane::kControl, "echo", "", get_deadline())
                  .has_error(ErrorCode::kPermissionDenied));
  const auto stream = gateway.open_stream(relayed, Lane::kSession, "route");
  EXPECT_EQ(stream->receive().value(), "last");
  EXPECT_TRUE(stream->receive().has_error(ErrorCode::kStaleEpoch));
}

TEST_F(RpcTest, RelayPassesOnAResetButNotAClose) {
  std::atomic<int> reset_count = 0;
  std::atomic<int> end_count = 0;
  server_.register_stream_handler("session", [&](RpcStream& stream) -> Result<void> {
    TDB_TRY(stream.send("open"));
    EXPECT_FALSE(stream.receive().ok());
    reset_count += stream.is_connection_reset() ? 1 : 0;
    ++end_count;
    return {};
  });
  RpcNode relay(runtime_, *network_);
  relay.enable_relaying([](const std::string&) { return true; });
  const std::string relayed = make_relayed_address(address_, relay.listen("127.0.0.1:0").value());
  for (const int expected_count : {0, 1}) {
    auto caller = std::make_unique<RpcNode>(runtime_, *network_);
    const auto stream = caller->open_stream(relayed, Lane::kSession, "session");
    stream->receive().value();
    expected_count == 0 ? stream->close() : caller.reset();
    while (end_count == expected_count) {
      runtime_.sleep_for(1ms);
    }
    EXPECT_EQ(reset_count, expected_count);
  }
}

TEST_F(RpcTest, RelayPassesOnAResetWhileItWaitsToSend) {
  RpcNode relay(runtime_, *network_);
  relay.enable_relaying([](const std::string&) { return true; });
  const std::string relay_address = relay.listen("127.0.0.1:0").value();
  for (const bool resets_target : {false, true}) {
    Event is_blocked;
    Event has_ended;
    auto target = std::make_unique<RpcNode>(runtime_, *network_);
    auto caller = std::make_unique<RpcNode>(runtime_, *network_);
    target->register_stream_handler("session", [&](RpcStream& stream) -> Result<void> {
      while (stream.send(std::string(1 << 16, 'x'), runtime_.now() + 200ms)) {
      }
      is_blocked.set();
      while (!stream.is_closed()) {
        runtime_.sleep_for(1ms);
      }
      EXPECT_TRUE(resets_target || stream.is_connection_reset());
      has_ended.set();
      return {};
    });
    const auto stream = caller->open_stream(
        make_relayed_address(target->listen("127.0.0.1:0").value(), relay_address), Lane::kSession,
        "session");
    while (stream->send(std::string(1 << 16, 'x'), runtime_.now() + 200ms)) {
    }
    is_blocked.wait();
    (resets_target ? target : caller).reset();
    has_ended.wait();
    for (const TimePoint deadline = runtime_.now() + 10s;
         !stream->is_closed() && runtime_.now() < deadline;) {
      runtime_.sleep_for(1ms);
    }
    EXPECT_TRUE(stream->is_connection_reset());
  }
}

TEST_F(RpcTest, PeerWithAnotherProtocolVersionIsRefused) {
  constexpr std::string_view kFutureGreeting("TDBR\x63\0\0\0", 8);
  const auto exchange_greetings = [&](Stream& peer) {
    std::string greeting(kFutureGreeting.size(), '\0');
    peer.write_all(kFutureGreeting, get_deadline()).value();
    read_exactly(peer, greeting, get_deadline()).value();
    EXPECT_TRUE(greeting.starts_with("TDBR\2"));
    EXPECT_FALSE(peer.read_some(greeting, get_deadline()).has_error(ErrorCode::kTimeout));
  };
  exchange_greetings(*network_->connect(address_, get_deadline()).value());

  Event has_exchanged;  // Stopping the server earlier would fail its read.
  const StreamServer peer(runtime_, network_->listen("127.0.0.1:0").value(), [&](Stream& stream) {
    exchange_greetings(stream);
    has_exchanged.set();
  });
  const auto reply = client_.call(peer.get_address(), Lane::kControl, "echo", "", get_deadline());
  EXPECT_NE(reply.error().message.find("peer_protocol_version=99"), std::string::npos);
  EXPECT_TRUE(has_exchanged.wait_until(get_deadline()));
}

TEST_F(RpcTest, OnlyServersAreDialed) {
  const auto network =
      make_tls_network(runtime_, *sockets_, create_tls_context(authority_, PeerRole::kGateway));
  RpcNode gateway(runtime_, *network);
  const std::string address = gateway.listen("127.0.0.1:0").value();
  const auto reply = client_.call(address, Lane::kControl, "echo", "", get_deadline());
  EXPECT_NE(reply.error().message.find("role=gateway expected=server"), std::string::npos);
}

}  // namespace
}  // namespace tenantdb::net
