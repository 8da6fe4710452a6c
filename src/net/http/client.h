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

  // Sends `request` and returns the whole response.
  Result<HttpResponse> fetch_response(const HttpRequest& request, TimePoint deadline);

  // Sends `request` and returns the response's status; the body follows through read_body_part().
  Result<unsigned> start_request(const HttpRequest& request, TimePoint deadline);
  // Returns "" at the end of the body. A truncated body is kUnavailable. May be called again after
  // kTimeout.
  Result<std::string> read_body_part(TimePoint deadline);
  Result<std::string> read_remaining_body(TimePoint deadline);

  // Whether the last response was read completely and the connection is still open.
  bool is_reusable() const;
  // Makes current and later calls fail. Callable from any task.
  void shut_down() { stream_->shut_down(); }

 private:
  Result<void> parse_some(TimePoint deadline);

  const std::unique_ptr<Stream> stream_;
  const std::string address_;
  const std::unique_ptr<HttpReader<false>> reader_;
  bool is_idle_ = true;
};

}  // namespace tenantdb::net
