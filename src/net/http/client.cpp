#include "net/http/client.h"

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
      reader_(std::make_unique<HttpReader<false>>(*stream_)) {
  reader_->start_message();
}

HttpConnection::~HttpConnection() = default;

Result<HttpResponse> HttpConnection::fetch_response(const HttpRequest& request,
                                                    TimePoint deadline) {
  TDB_TRY(send_request(request, 0, deadline));
  HttpResponse response;
  TDB_ASSIGN(response.status, read_status(deadline));
  while (!reader_->get_parser().is_done()) {
    TDB_ASSIGN(const std::string part, read_body_part(deadline));
    response.body += part;
  }
  return response;
}

Result<void> HttpConnection::send_request(const HttpRequest& request, std::uint64_t appended_bytes,
                                          TimePoint deadline) {
  reader_->start_message();
  return stream_->write_all(
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n\r\n{}", request.method,
                  request.target, address_, request.body.size() + appended_bytes, request.body),
      deadline);
}

Result<unsigned> HttpConnection::read_status(TimePoint deadline) {
  TDB_TRY(reader_->read_header(deadline));
  return reader_->get_parser().get().result_int();
}

Result<std::string> HttpConnection::read_body_part(TimePoint deadline) {
  return reader_->read_body_part(deadline);
}

std::string HttpConnection::get_error_trailer() const {
  return reader_->get_parser().get()[kErrorTrailer];
}

bool HttpConnection::is_reusable() const {
  const auto& parser = reader_->get_parser();
  return parser.is_done() && parser.keep_alive() && !stream_->is_closed();
}

}  // namespace tenantdb::net
