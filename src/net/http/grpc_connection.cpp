#include "net/http/grpc_connection.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <charconv>
#include <optional>

#include "base/coding.h"

namespace tenantdb::net {
namespace {

// A message follows a compression flag and its big-endian size.
constexpr std::size_t kMessagePrefixBytes = 5;
constexpr std::int32_t kReceiveWindowBytes = 16 << 20;
// After this many timeouts without a received byte, the connection is presumed broken.
constexpr int kMaxSilentCalls = 4;

std::string_view to_text(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  const auto to_bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {to_bytes(name), to_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

class Http2Connection final : public GrpcConnection {
 public:
  Http2Connection(std::unique_ptr<Stream> stream, std::string address)
      : stream_(std::move(stream)), address_(std::move(address)) {
    nghttp2_session_callbacks* callbacks = nullptr;
    TDB_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0, "out of memory");
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_stream_close);
    TDB_CHECK(nghttp2_session_client_new(&session_, callbacks, this) == 0, "out of memory");
    nghttp2_session_callbacks_del(callbacks);
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kReceiveWindowBytes};
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &window, 1);
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kReceiveWindowBytes);
  }

  ~Http2Connection() override { nghttp2_session_del(session_); }

  Result<GrpcResponse> call(std::string_view method, std::string_view message,
                            TimePoint deadline) override {
    is_intact_ = false;
    TDB_TRY(submit_request(method, message));
    TDB_TRY(send_frames(deadline));
    while (!call_.has_ended) {
      const Result<void> received = receive_frames(deadline);
      if (received.has_error(ErrorCode::kTimeout)) {
        cancel_call(deadline);
      }
      TDB_TRY(received);
      TDB_TRY(send_frames(deadline));
    }
    is_intact_ = true;
    return take_response();
  }

  bool is_reusable() const override {
    return is_intact_ && nghttp2_session_check_request_allowed(session_) != 0 &&
           !stream_->is_closed();
  }

  void shut_down() override { stream_->shut_down(); }

 private:
  struct Call {
    std::int32_t stream_id = -1;
    std::string request;
    std::size_t sent_bytes = 0;
    std::string response;
    std::optional<std::uint8_t> status;
    std::string error_text;
    bool has_ended = false;
  };

  // Returns nullptr for the stream of a call that was cancelled.
  static Call* find_call(void* connection, std::int32_t stream_id) {
    Call& call = static_cast<Http2Connection*>(connection)->call_;
    return call.stream_id == stream_id ? &call : nullptr;
  }

  static ssize_t read_request(nghttp2_session*, std::int32_t stream_id, std::uint8_t* buffer,
                              std::size_t capacity, std::uint32_t* flags, nghttp2_data_source*,
                              void* connection) {
    Call* call = find_call(connection, stream_id);
    if (call == nullptr) {
      return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    }
    const std::size_t byte_count =
        call->request.copy(reinterpret_cast<char*>(buffer), capacity, call->sent_bytes);
    call->sent_bytes += byte_count;
    if (call->sent_bytes == call->request.size()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF;
    }
    return static_cast<ssize_t>(byte_count);
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name,
                       std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                       std::uint8_t, void* connection) {
    Call* call = find_call(connection, frame->hd.stream_id);
    if (call == nullptr) {
      return 0;
    }
    const std::string_view text = to_text(value, value_size);
    std::uint8_t status = 0;
    if (to_text(name, name_size) == "grpc-message") {
      call->error_text = text;
    } else if (to_text(name, name_size) == "grpc-status" &&
               std::from_chars(text.data(), text.data() + text.size(), status).ec == std::errc()) {
      call->status = status;
    }
    return 0;
  }

  static int on_data(nghttp2_session*, std::uint8_t, std::int32_t stream_id,
                     const std::uint8_t* data, std::size_t size, void* connection) {
    if (Call* call = find_call(connection, stream_id)) {
      call->response += to_text(data, size);
    }
    return 0;
  }

  static int on_stream_close(nghttp2_session*, std::int32_t stream_id, std::uint32_t,
                             void* connection) {
    if (Call* call = find_call(connection, stream_id)) {
      call->has_ended = true;
    }
    return 0;
  }

  // Keeps the connection, so that a slow server is not burdened with a handshake for each timeout.
  void cancel_call(TimePoint deadline) {
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, call_.stream_id, NGHTTP2_CANCEL);
    call_ = Call();
    is_intact_ = ++silent_call_count_ < kMaxSilentCalls && send_frames(deadline).ok();
  }

  Result<void> check_result(ssize_t result) const {
    if (result < 0) {
      return make_error(ErrorCode::kUnavailable, "HTTP/2 failed: address={}: {}", address_,
                        nghttp2_strerror(static_cast<int>(result)));
    }
    return {};
  }

  Result<void> submit_request(std::string_view method, std::string_view message) {
    call_ = {.request = std::string(1, '\0')};
    append_big_endian(call_.request, static_cast<std::uint32_t>(message.size()));
    call_.request += message;
    const std::array headers = {make_header(":method", "POST"),
                                make_header(":scheme", "https"),
                                make_header(":authority", address_),
                                make_header(":path", method),
                                make_header("content-type", "application/grpc"),
                                make_header("te", "trailers")};
    const nghttp2_data_provider body{.read_callback = read_request};
    call_.stream_id =
        nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr);
    return check_result(call_.stream_id);
  }

  // Uses one write for all frames that are ready.
  Result<void> send_frames(TimePoint deadline) {
    std::string frames;
    while (true) {
      const std::uint8_t* data = nullptr;
      const ssize_t size = nghttp2_session_mem_send(session_, &data);
      TDB_TRY(check_result(size));
      if (size == 0) {
        return frames.empty() ? Result<void>() : stream_->write_all(frames, deadline);
      }
      frames += to_text(data, size);
    }
  }

  Result<void> receive_frames(TimePoint deadline) {
    std::array<char, 16 << 10> buffer;
    TDB_ASSIGN(const std::size_t size, stream_->read_some(buffer, deadline));
    silent_call_count_ = 0;
    return check_result(nghttp2_session_mem_recv(
        session_, reinterpret_cast<const std::uint8_t*>(buffer.data()), size));
  }

  Result<GrpcResponse> take_response() {
    Call call = std::exchange(call_, Call());
    if (call.status && GrpcStatus{*call.status} != GrpcStatus::kOk) {
      return GrpcResponse{GrpcStatus{*call.status}, std::move(call.error_text)};
    }
    const std::string& bytes = call.response;
    if (!call.status || bytes.size() < kMessagePrefixBytes || bytes[0] != '\0' ||
        load_big_endian<std::uint32_t>(&bytes[1]) != bytes.size() - kMessagePrefixBytes) {
      return make_error(ErrorCode::kUnavailable, "incomplete gRPC response: address={}", address_);
    }
    return GrpcResponse{GrpcStatus::kOk, bytes.substr(kMessagePrefixBytes)};
  }

  const std::unique_ptr<Stream> stream_;
  const std::string address_;
  nghttp2_session* session_ = nullptr;
  Call call_;
  bool is_intact_ = true;
  int silent_call_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<GrpcConnection>> open_grpc_connection(Network& network,
                                                             const std::string& address,
                                                             TimePoint deadline) {
  TDB_ASSIGN(auto stream, network.connect(address, deadline));
  TDB_TRY(require_peer_role(*stream, PeerRole::kEtcd, deadline));
  return std::make_unique<Http2Connection>(std::move(stream), address);
}

}  // namespace tenantdb::net
