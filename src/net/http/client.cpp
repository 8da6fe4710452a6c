#include "net/http/client.h"

#include <limits>
#include <utility>

#include "net/http/reader.h"

namespace tenantdb::net {

Result<std::unique_ptr<HttpConnection>> HttpConnection::open(Network& network,
                                                             const std::string& address,
                                                             TimePoint deadline) {
  TDB_ASSIGN(auto stream, network.connect(address, deadline));
  return std::make_unique<HttpConnection>(std::move(stream), address);
}

HttpConnection::HttpConnection(std::unique_ptr<Stream> stream, std::string address)
    : stream_(std::move(stream)),
      address_(std::move(address)),
      reader_(std::make_unique<HttpReader<false>>(*stream_)) {}

HttpConnection::~HttpConnection() = default;

Result<HttpResponse> HttpConnection::fetch_response(const HttpRequest& request,
                                                    TimePoint deadline) {
  HttpResponse response;
  TDB_ASSIGN(response.status, start_request(request, deadline));
  TDB_ASSIGN(response.body, read_remaining_body(deadline));
  return response;
}

Result<unsigned> HttpConnection::start_request(const HttpRequest& request, TimePoint deadline) {
  is_idle_ = false;
  TDB_TRY(stream_->write_all(
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
                  "Content-Length: {}\r\n\r\n{}",
                  request.method, request.target, address_, request.body.size(), request.body),
      deadline));
  reader_->start_message(std::numeric_limits<std::uint64_t>::max());
  while (!reader_->get_parser().is_header_done()) {
    TDB_TRY(parse_some(deadline));
  }
  return reader_->get_parser().get().result_int();
}

Result<std::string> HttpConnection::read_body_part(TimePoint deadline) {
  auto& parser = reader_->get_parser();
  while (parser.get().body().empty() && !parser.is_done()) {
    TDB_TRY(parse_some(deadline));
  }
  is_idle_ = parser.is_done() && parser.keep_alive();
  return std::exchange(parser.get().body(), {});
}

Result<std::string> HttpConnection::read_remaining_body(TimePoint deadline) {
  std::string body;
  while (true) {
    TDB_ASSIGN(const std::string part, read_body_part(deadline));
    if (part.empty()) {
      return body;
    }
    body += part;
  }
}

bool HttpConnection::is_reusable() const {
  return is_idle_ && !stream_->is_closed();
}

Result<void> HttpConnection::parse_some(TimePoint deadline) {
  Result<void> result = reader_->parse_some(deadline);
  if (result.has_error(ErrorCode::kEndOfStream)) {
    return make_error(ErrorCode::kUnavailable, "connection to {} closed before the response ended",
                      address_);
  }
  return result;
}

}  // namespace tenantdb::net
