#include "net/http/server.h"

#include <boost/beast/http/status.hpp>
#include <utility>

#include "net/http/reader.h"

namespace tenantdb::net {
namespace {

namespace http = boost::beast::http;

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kIdleTimeout = 120s;

}  // namespace

std::string_view HttpExchange::get_method() const {
  return reader_.get_parser().get().method_string();
}

std::string_view HttpExchange::get_target() const {
  return reader_.get_parser().get().target();
}

Result<std::string> HttpExchange::read_body_part() {
  return reader_.read_body_part(runtime_.now() + kIdleTimeout);
}

Result<void> HttpExchange::send_response(unsigned status, std::string_view content_type,
                                         std::string_view body) {
  TDB_TRY(discard_body());
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  TDB_TRY(
      write_bytes(fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n\r\n{}",
                              status, reason, content_type, body.size(), body)));
  is_complete_ = true;
  return {};
}

Result<void> HttpExchange::start_stream(std::string_view content_type) {
  TDB_TRY(discard_body());
  is_streaming_ = true;
  return write_bytes(fmt::format(
      "HTTP/1.1 200 OK\r\nContent-Type: {}\r\nTransfer-Encoding: chunked\r\nTrailer: {}\r\n\r\n",
      content_type, kErrorTrailer));
}

Result<void> HttpExchange::write_chunk(std::string_view data) {
  if (data.empty()) {
    return {};  // An empty chunk would end the response.
  }
  return write_bytes(fmt::format("{:x}\r\n{}\r\n", data.size(), data));
}

Result<void> HttpExchange::finish_stream(std::string_view error) {
  TDB_TRY(write_bytes(error.empty() ? "0\r\n\r\n"
                                    : fmt::format("0\r\n{}: {}\r\n\r\n", kErrorTrailer, error)));
  is_complete_ = true;
  return {};
}

Result<void> HttpExchange::discard_body() {
  while (!reader_.get_parser().is_done()) {
    TDB_TRY(read_body_part());
  }
  return {};
}

Result<void> HttpExchange::write_bytes(std::string_view bytes) {
  Result<void> result = stream_.write_all(bytes, runtime_.now() + write_timeout_);
  if (!result) {
    stream_.shut_down();  // Later bytes would follow a partial write.
  }
  return result;
}

HttpServer::HttpServer(Runtime& runtime, std::unique_ptr<Listener> listener, Handler handler)
    : runtime_(runtime),
      handler_(std::move(handler)),
      stream_server_(runtime, std::move(listener),
                     [this](Stream& stream) { serve_connection(stream); }) {}

void HttpServer::serve_connection(Stream& stream) {
  const Result<PeerRole> peer_role = stream.authenticate_peer(runtime_.now() + kHandshakeTimeout);
  if (!peer_role) {
    return;
  }
  HttpReader<true> reader(stream);
  while (true) {
    reader.start_message();
    if (!reader.read_header(runtime_.now() + kIdleTimeout)) {
      return;
    }
    HttpExchange exchange(runtime_, stream, reader, *peer_role);
    handler_(exchange);
    if (!exchange.is_complete() || !reader.get_parser().keep_alive()) {
      return;
    }
  }
}

}  // namespace tenantdb::net
