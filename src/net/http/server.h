#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "net/http/message.h"
#include "net/stream_server.h"

namespace tenantdb::net {

// The response to one request: either one send(), or start_stream(), any number of write_chunk()
// and finish_stream(). If the handler leaves it incomplete, the connection closes, and the client
// sees a truncated response.
class HttpReply {
 public:
  HttpReply(Runtime& runtime, Stream& stream) : runtime_(runtime), stream_(stream) {}

  Result<void> send(unsigned status, std::string_view content_type, std::string_view body);

  Result<void> start_stream(std::string_view content_type);
  Result<void> write_chunk(std::string_view data);
  Result<void> finish_stream();

  bool is_streaming() const { return is_streaming_; }
  bool is_complete() const { return is_complete_; }
  // Whether the client has disconnected or the server is stopping.
  bool is_abandoned() const { return stream_.is_closed(); }

 private:
  Result<void> write_bytes(std::string_view bytes);

  Runtime& runtime_;
  Stream& stream_;
  bool is_streaming_ = false;
  bool is_complete_ = false;
};

// An HTTP/1.1 server with one fiber per connection.
class HttpServer {
 public:
  using Handler = std::function<void(const HttpRequest&, HttpReply&)>;

  HttpServer(Runtime& runtime, std::unique_ptr<Listener> listener, Handler handler);

  std::string get_address() const { return stream_server_.get_address(); }
  // Closes all connections and joins their handlers, as the destructor does.
  void stop() { stream_server_.stop(); }

 private:
  void serve_connection(Stream& stream);

  Runtime& runtime_;
  const Handler handler_;
  StreamServer stream_server_;
};

}  // namespace tenantdb::net
