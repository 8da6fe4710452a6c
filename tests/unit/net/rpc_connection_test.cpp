#include "net/rpc_connection.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/system_runtime.h"
#include "base/task_group.h"

namespace tenantdb::net {
namespace {

// Discards its output. Its only input is one byte of a frame for each `has_input`.
struct FakeTransport final : Stream {
  explicit FakeTransport(Runtime& clock) : runtime(clock) {}

  Result<std::size_t> read_some(std::span<char> buffer, TimePoint deadline) override {
    while (!is_shut_down && runtime.now() < deadline) {
      if (has_input.exchange(false)) {
        buffer.front() = '\0';
        return 1;
      }
      runtime.sleep_for(1ms);
    }
    return Error{is_shut_down ? ErrorCode::kEndOfStream : ErrorCode::kTimeout, "no input"};
  }
  Result<void> write_all(std::string_view, TimePoint) override { return {}; }
  void shut_down() override { is_shut_down = true; }
  void interrupt_read() override {}
  bool is_closed() const override { return is_shut_down; }
  int get_retransmission_count() const override {
    ++check_count;
    return is_retransmitting ? 2 : 0;
  }
  std::string get_peer_address() const override { return "peer"; }

  // The second check shows that the connection has applied the first.
  void wait_for_check() const {
    for (const int initial_count = check_count; check_count < initial_count + 2;) {
      runtime.sleep_for(1ms);
    }
  }

  Runtime& runtime;
  std::atomic<bool> has_input = false;
  std::atomic<bool> is_retransmitting = true;
  std::atomic<bool> is_shut_down = false;
  mutable std::atomic<int> check_count = 0;
};

TEST(RpcConnectionTest, TakesNoStreamAfterAnOutageUntilBothDirectionsHaveRecovered) {
  SystemRuntime runtime(1);
  FakeTransport transport(runtime);
  const auto connection =
      std::make_shared<RpcConnection>(runtime, Lane::kSession, RpcConnection::Side::kDialer);
  const std::unique_ptr<RpcStream> stream = connection->open_stream("session");
  TaskGroup tasks(runtime);
  tasks.spawn("connection",
              [&] { connection->serve_transport(transport, 60s, [](auto, auto) {}); });

  transport.wait_for_check();
  EXPECT_FALSE(connection->is_usable());
  transport.is_retransmitting = false;
  transport.wait_for_check();
  EXPECT_FALSE(connection->is_usable());
  transport.has_input = true;
  transport.wait_for_check();
  EXPECT_TRUE(connection->is_usable());
  connection->fail_connection({ErrorCode::kCancelled, "the test has ended"});
}

}  // namespace
}  // namespace tenantdb::net
