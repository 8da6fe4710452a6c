#include "mysql/resumable_stream.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <random>

#include "mysql/owner/stream_table.h"
#include "net/socket_network.h"
#include "unit/net/test_tls.h"

namespace tenantdb::mysql {
namespace {

constexpr int kRepliesPerRequest = 3;

// The server sends each request back several times, with the reply's index appended.
class ResumableStreamTest : public testing::Test {
 protected:
  ResumableStreamTest() {
    server_.register_stream_handler("repeat", [this](net::RpcStream& transport) -> Result<void> {
      TDB_ASSIGN(const std::string message, transport.receive());
      TransportHeader header;
      TDB_TRY(decode_header(message, header));
      if (header.number != 0) {
        return streams_.serve_transport(header, transport);
      }
      ResumableStream stream({std::shared_ptr<void>(), &transport});
      TDB_TRY(streams_.add_stream(header.stream_key, stream));
      const absl::Cleanup remove_stream = [&] { streams_.remove_stream(header.stream_key); };
      while (true) {
        TDB_ASSIGN(const std::string request, stream.receive(kNoDeadline));
        for (int index = 0; index < kRepliesPerRequest; ++index) {
          TDB_TRY(stream.send(request + std::to_string(index), kNoDeadline));
        }
      }
    });
    address_ = server_.listen("127.0.0.1:0").value();
  }

  ResumableStream::Transport open_transport(std::uint32_t number, std::uint32_t received_count) {
    auto transport = client_.open_stream(address_, net::Lane::kBulk, "repeat");
    std::string message;
    encode_header({}, {"key", number, received_count}, message);
    EXPECT_TRUE(transport->send(message).ok());
    return transport;
  }

  SystemRuntime runtime_{3};
  const TimePoint deadline_ = runtime_.now() + 60s;
  std::unique_ptr<net::Network> sockets_ = net::make_socket_network(runtime_);
  std::unique_ptr<net::Network> network_ =
      net::make_tls_network(*sockets_, net::create_tls_context(net::create_test_authority()));
  StreamTable streams_{runtime_};
  net::RpcNode server_{runtime_, *network_};
  net::RpcNode client_{runtime_, *network_};
  std::string address_;
};

TEST_F(ResumableStreamTest, RandomReplacementsNeitherLoseNorRepeatAMessage) {
  ResumableStream stream(open_transport(0, 0));
  std::vector<ResumableStream::Transport> earlier_transports;
  std::minstd_rand generator;
  const auto replace_transports = [&] {
    while (stream.get_received_count() > 0 && generator() % 3 == 0) {
      earlier_transports.push_back(stream.replace_transport(
          open_transport(earlier_transports.size() + 1, stream.get_received_count())));
    }
  };
  for (int number = 0; number < 1000; ++number) {
    const std::string request =
        std::string(number % 20 == 0 ? 200'000 : 1, 'x') + std::to_string(number);
    replace_transports();
    ASSERT_TRUE(stream.send(request, deadline_).ok());
    for (int index = 0; index < kRepliesPerRequest; ++index) {
      replace_transports();
      ASSERT_TRUE(stream.receive(deadline_).value() == request + std::to_string(index));
    }
  }
  EXPECT_EQ(stream.get_retained_bytes(), 0);
}

TEST_F(ResumableStreamTest, FailsIfAMissingMessageIsNotRetained) {
  ResumableStream stream(open_transport(0, 0));
  ASSERT_TRUE(stream.send(std::string(ResumableStream::kMaxRetainedBytes, 'x'), deadline_).ok());
  ASSERT_TRUE(stream.receive(deadline_).ok());
  const auto earlier_transport = stream.replace_transport(open_transport(1, 0));
  EXPECT_TRUE(stream.receive(deadline_).has_error(ErrorCode::kNotFound));
}

TEST_F(ResumableStreamTest, RefusesAFirstTransportThatFollowsItsReplacement) {
  EXPECT_TRUE(open_transport(1, 0)->receive(deadline_).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(open_transport(0, 0)->receive(deadline_).has_error(ErrorCode::kAborted));
}

}  // namespace
}  // namespace tenantdb::mysql
