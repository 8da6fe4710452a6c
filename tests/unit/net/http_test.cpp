#include <gtest/gtest.h>

#include "net/http/client.h"
#include "net/http/server.h"
#include "net/socket_network.h"

namespace tenantdb::net {
namespace {

class HttpTest : public testing::Test {
 protected:
  void start_server(HttpServer::Handler handler) {
    server_ = std::make_unique<HttpServer>(runtime_, network_->listen("127.0.0.1:0").value(),
                                           std::move(handler));
    connection_ = HttpConnection::open(*network_, server_->get_address(), get_deadline()).value();
  }

  TimePoint get_deadline() const { return runtime_.now() + 60s; }

  SystemRuntime runtime_{1};
  const std::unique_ptr<Network> network_ = make_socket_network(runtime_);
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<HttpConnection> connection_;
};

void echo_body(HttpExchange& exchange) {
  std::string body;
  for (std::string part; !(part = exchange.read_body_part().value()).empty();) {
    body += part;
  }
  exchange.send_response(kHttpOk, "text/plain", body).value();
}

TEST_F(HttpTest, ReusesTheConnectionForBodiesOfAnySize) {
  start_server(echo_body);
  for (const std::size_t size : {0, 1, 16 << 10, (3 << 20) + 1}) {
    const std::string body(size, 'x');
    EXPECT_EQ(connection_->fetch_response({"POST", "/", body}, get_deadline())->body, body);
    EXPECT_TRUE(connection_->is_reusable());
  }
}

TEST_F(HttpTest, AnEarlyResponseReachesAClientThatIsStillSending) {
  start_server(
      [](HttpExchange& exchange) { exchange.send_response(409, "text/plain", "").value(); });
  const HttpRequest request{"POST", "/", std::string(32 << 20, 'x')};
  EXPECT_EQ(connection_->fetch_response(request, get_deadline())->status, 409U);
  EXPECT_TRUE(connection_->is_reusable());
}

TEST_F(HttpTest, AStreamSurvivesATimeoutAndEndsWithItsError) {
  Event may_finish;
  start_server([&](HttpExchange& exchange) {
    exchange.start_stream("text/plain").value();
    exchange.write_chunk("").value();
    exchange.write_chunk("a").value();
    may_finish.wait();
    exchange.finish_stream("failed").value();
  });
  connection_->send_request({"GET", "/"}, 0, get_deadline()).value();
  EXPECT_EQ(connection_->read_status(get_deadline()).value(), kHttpOk);
  EXPECT_EQ(connection_->read_body_part(get_deadline()).value(), "a");
  EXPECT_TRUE(connection_->read_body_part(runtime_.now() + 10ms).has_error(ErrorCode::kTimeout));
  EXPECT_FALSE(connection_->is_reusable());
  may_finish.set();
  EXPECT_EQ(connection_->read_body_part(get_deadline()).value(), "");
  EXPECT_EQ(connection_->get_error_trailer(), "failed");
}

TEST_F(HttpTest, AnUnfinishedStreamIsAnError) {
  start_server([](HttpExchange& exchange) {
    exchange.start_stream("text/plain").value();
    exchange.write_chunk("a").value();
  });
  EXPECT_FALSE(connection_->fetch_response({"GET", "/"}, get_deadline()).ok());
}

TEST_F(HttpTest, AMalformedOrOversizedHeaderClosesTheConnection) {
  start_server(echo_body);
  for (const std::string& target : {std::string("a b"), std::string(100'000, '/')}) {
    const auto connection =
        HttpConnection::open(*network_, server_->get_address(), get_deadline()).value();
    const auto response = connection->fetch_response({"GET", target}, get_deadline());
    EXPECT_FALSE(response.ok() || response.has_error(ErrorCode::kTimeout));
  }
}

}  // namespace
}  // namespace tenantdb::net
