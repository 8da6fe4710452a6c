#pragma once

#include <memory>
#include <string>

#include "net/http/message.h"
#include "net/network.h"

namespace tenantdb::net {

template <bool kIsRequest>
class HttpReader;

// The client side of one HTTP/1.1 keep-alive connection. One task uses it at a time.
class HttpConnection {
 public:
  static Result<std::unique_ptr<HttpConnection>> open(Network& network, const std::string& address,
                                                      TimePoint deadline);
  HttpConnection(std::unique_ptr<Stream> stream, std::string address);
  ~HttpConnection();

  Result<void> require_peer_role(PeerRole expected_role, TimePoint deadline) {
    return net::require_peer_role(*stream_, expected_role, deadline);
  }

  // Sends `request` and returns the whole response.
  Result<HttpResponse> fetch_response(const HttpRequest& request, TimePoint deadline);

  // The steps of fetch_response(), for bodies that are streamed.

  // The caller follows the body with `appended_bytes` more, through write_body_part().
  Result<void> send_request(const HttpRequest& request, std::uint64_t appended_bytes,
                            TimePoint deadline);
  Result<void> write_body_part(std::string_view data, TimePoint deadline) {
    return stream_->write_all(data, deadline);
  }
  // This and read_body_part() may be called again after kTimeout.
  Result<unsigned> read_status(TimePoint deadline);
  // Returns "" at the end of the body. A truncated body is kEndOfStream.
  Result<std::string> read_body_part(TimePoint deadline);
  // After the end of the body: the value of kErrorTrailer, or "".
  std::string get_error_trailer() const;

  // Whether the last response was read completely and the connection is still open.
  bool is_reusable() const;
  // Makes current and later calls fail. Callable from any task.
  void shut_down() { stream_->shut_down(); }

 private:
  const std::unique_ptr<Stream> stream_;
  const std::string address_;
  const std::unique_ptr<HttpReader<false>> reader_;
};

}  // namespace tenantdb::net
