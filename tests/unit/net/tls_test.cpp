#include "net/tls.h"

#include <gtest/gtest.h>

#include <ctime>

#include "base/task_group.h"
#include "net/socket_network.h"
#include "net/stream_server.h"
#include "unit/net/test_tls.h"

namespace tenantdb::net {
namespace {

TEST(TlsTest, HandshakesComputeOutsideTheEventLoop) {
  SystemRuntime runtime(1);
  const auto sockets = make_socket_network(runtime);
  const auto network = make_tls_network(*sockets, create_tls_context(create_test_authority()));
  const StreamServer server(runtime, network->listen("127.0.0.1:0").value(),
                            [](Stream& stream) { stream.write_all("x", kNoDeadline).value(); });
  Duration loop_cpu_time{};
  const std::clock_t start_clock = std::clock();
  TaskGroup(runtime).spawn("client", [&] {
    const Duration start_cpu_time = read_thread_cpu_time();
    for (int index = 0; index < 50; ++index) {
      std::string reply(1, '\0');
      network->connect(server.get_address(), kNoDeadline)
          .value()
          ->read_some(reply, kNoDeadline)
          .value();
      EXPECT_EQ(reply, "x");
    }
    loop_cpu_time = read_thread_cpu_time() - start_cpu_time;
  });
  const double process_cpu_seconds =
      static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  EXPECT_LT(to_seconds(loop_cpu_time), 0.8 * process_cpu_seconds);
}

}  // namespace
}  // namespace tenantdb::net
