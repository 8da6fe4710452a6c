#include "net/http/server.h"

#include <boost/beast/http/status.hpp>
#include <utility>

#include "net/http/reader.h"

namespace tenantdb::net {
namespace {

namespace http = boost::beast::http;

constexpr std::uint64_t kMaxRequestBodyBytes = 1 << 20;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kIdleTimeout = 120s;
// Long enough for an operator who pages through a streamed response.
constexpr Duration kWriteTimeout = 1h;

Result<HttpRequest> read_request(HttpReader<true>& reader, TimePoint deadline) {
  reader.start_message(kMaxRequestBodyBytes);
  while (!reader.get_parser().is_done()) {
    TDB_TRY(reader.parse_some(deadline));
  }
  auto& message = reader.get_parser().get();
  return HttpRequest{std::string(message.method_string()), std::string(message.target()),
                     std::move(message.body())};
}

}  // namespace

Result<void> HttpReply::send(unsigned status, std::string_view content_type,
                             std::string_view body) {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  TDB_TRY(
      write_bytes(fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n\r\n{}",
                              status, reason, content_type, body.size(), body)));
  is_complete_ = true;
  return {};
}

Result<void> HttpReply::start_stream(std::string_view content_type) {
  is_streaming_ = true;
  return write_bytes(fmt::format(
      "HTTP/1.1 200 OK\r\nContent-Type: {}\r\nTransfer-Encoding: chunked\r\n\r\n", content_type));
}

Result<void> HttpReply::write_chunk(std::string_view data) {
  if (data.empty()) {
    return {};  // An empty chunk would end the response.
  }
  return write_bytes(fmt::format("{:x}\r\n{}\r\n", data.size(), data));
}

Result<void> HttpReply::finish_stream() {
  TDB_TRY(write_bytes("0\r\n\r\n"));
  is_complete_ = true;
  return {};
}

Result<void> HttpReply::write_bytes(std::string_view bytes) {
  Result<void> result = stream_.write_all(bytes, runtime_.now() + kWriteTimeout);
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
  if (!stream.authenticate_peer(runtime_.now() + kHandshakeTimeout)) {
    return;
  }
  HttpReader<true> reader(stream);
  while (true) {
    HttpReply reply(runtime_, stream);
    const Result<HttpRequest> request = read_request(reader, runtime_.now() + kIdleTimeout);
    if (!request) {
      if (request.has_error(ErrorCode::kInvalidArgument)) {
        (void)reply.send(400, "text/plain", request.error().message);
      }
      return;
    }
    handler_(*request, reply);
    if (!reply.is_complete() || !reader.get_parser().keep_alive()) {
      return;
    }
  }
}

}  // namespace tenantdb::net
