#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "net/http/message.h"
#include "net/stream_server.h"

namespace tenantdb::net {

template <bool kIsRequest>
class HttpReader;

// One request and its response. The response is either one send_response(), or start_stream(), any
// number of write_chunk() and finish_stream(). If the handler leaves it incomplete, the connection
// closes, and the client sees a truncated response.
class HttpExchange {
 public:
  HttpExchange(Runtime& runtime, Stream& stream, HttpReader<true>& reader, PeerRole peer_role)
      : runtime_(runtime), stream_(stream), reader_(reader), peer_role_(peer_role) {}

  PeerRole get_peer_role() const { return peer_role_; }
  std::string_view get_method() const;
  std::string_view get_target() const;
  // Returns "" at the end of the request's body. A response first discards what is unread.
  Result<std::string> read_body_part();

  Result<void> send_response(unsigned status, std::string_view content_type, std::string_view body);

  void set_write_timeout(Duration timeout) { write_timeout_ = timeout; }
  Result<void> start_stream(std::string_view content_type);
  Result<void> write_chunk(std::string_view data);
  // An `error` that is not empty is sent as kErrorTrailer, and must be one line.
  Result<void> finish_stream(std::string_view error = {});

  bool is_streaming() const { return is_streaming_; }
  bool is_complete() const { return is_complete_; }
  // Whether the client has disconnected or the server is stopping.
  bool is_abandoned() const { return stream_.is_closed(); }
  // Makes current and later writes fail. Callable from any task.
  void close_connection() { stream_.shut_down(); }

 private:
  Result<void> discard_body();
  Result<void> write_bytes(std::string_view bytes);

  Runtime& runtime_;
  Stream& stream_;
  HttpReader<true>& reader_;
  const PeerRole peer_role_;
  Duration write_timeout_ = 1h;
  bool is_streaming_ = false;
  bool is_complete_ = false;
};

// An HTTP/1.1 server with one fiber per connection.
class HttpServer {
 public:
  using Handler = std::function<void(HttpExchange&)>;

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
