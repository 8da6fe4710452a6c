#include "net/http/grpc_connection.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <charconv>
#include <map>
#include <optional>

#include "base/coding.h"
#include "base/sync.h"

namespace tenantdb::net {
namespace {

// A message follows a compression flag and its big-endian size.
constexpr std::size_t kMessagePrefixBytes = 5;
constexpr std::int32_t kReceiveWindowBytes = 16 << 20;
// After this many calls in sequence have timed out without a received byte, the connection is
// presumed broken.
constexpr int kMaxSilentCalls = 4;
// So it is after a timeout with this many, since TCP would delay calls long after the outage.
constexpr int kMaxRetransmissions = 2;

std::string_view to_text(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  const auto to_bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {to_bytes(name), to_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

// It has no task of its own: one of the waiting callers reads for all.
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
    Call call;
    Lock lock(mutex_);
    const std::uint64_t silence_number = silence_number_;
    TDB_TRY(submit_request(call, method, message));
    calls_[call.stream_id] = &call;
    const Result<void> result = await_response(lock, call, deadline);
    calls_.erase(call.stream_id);
    if (result.has_error(ErrorCode::kTimeout) && !error_) {
      cancel_call(lock, call, silence_number, deadline);
    }
    TDB_TRY(result);
    return make_response(std::move(call));
  }

  bool is_reusable() const override {
    const Lock lock(mutex_);
    return !error_ && !is_silent_ && nghttp2_session_check_request_allowed(session_) != 0 &&
           !stream_->is_closed();
  }

  void shut_down() override { stream_->shut_down(); }

 private:
  using Lock = std::unique_lock<Mutex>;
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
    const auto& calls = static_cast<Http2Connection*>(connection)->calls_;
    const auto entry = calls.find(stream_id);
    return entry == calls.end() ? nullptr : entry->second;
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

  Result<void> await_response(Lock& lock, const Call& call, TimePoint deadline) {
    send_frames(lock, deadline);
    while (!call.has_ended) {
      if (error_) {
        return *error_;
      }
      if (!is_reading_) {
        TDB_TRY(receive_frames(lock, deadline));
        send_frames(lock, deadline);
      } else if (!changed_.wait_until(lock, deadline) && !call.has_ended) {
        return make_error(ErrorCode::kTimeout, "no gRPC response in time: address={}", address_);
      }
    }
    return {};
  }

  // Keeps the connection, so that a slow server is not burdened with a handshake for each timeout.
  // `silence_number` dates from the start of the call.
  void cancel_call(Lock& lock, const Call& call, std::uint64_t silence_number, TimePoint deadline) {
    if (silence_number == silence_number_) {
      ++silence_number_;
      is_silent_ |= ++silent_call_count_ >= kMaxSilentCalls ||
                    stream_->get_retransmission_count() >= kMaxRetransmissions;
    }
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, call.stream_id, NGHTTP2_CANCEL);
    send_frames(lock, deadline);
  }

  // Fails all calls unless `result` is ok.
  void record_result(const Result<void>& result) {
    if (!result.ok() && !error_) {
      error_ = result.error();
      stream_->shut_down();
      changed_.notify_all();
    }
  }

  Result<void> check_result(ssize_t result) const {
    if (result < 0) {
      return make_error(ErrorCode::kUnavailable, "HTTP/2 failed: address={}: {}", address_,
                        nghttp2_strerror(static_cast<int>(result)));
    }
    return {};
  }

  Result<void> submit_request(Call& call, std::string_view method, std::string_view message) {
    call.request.assign(1, '\0');
    append_big_endian(call.request, static_cast<std::uint32_t>(message.size()));
    call.request += message;
    const std::array headers = {make_header(":method", "POST"),
                                make_header(":scheme", "https"),
                                make_header(":authority", address_),
                                make_header(":path", method),
                                make_header("content-type", "application/grpc"),
                                make_header("te", "trailers")};
    const nghttp2_data_provider body{.read_callback = read_request};
    call.stream_id =
        nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr);
    return check_result(call.stream_id);
  }

  // Uses one write for all frames that are ready. A caller that is writing already sends them.
  void send_frames(Lock& lock, TimePoint deadline) TDB_NO_LOCK_ANALYSIS {
    while (!is_writing_ && !error_) {
      std::string frames;
      const std::uint8_t* data = nullptr;
      ssize_t size = 0;
      while ((size = nghttp2_session_mem_send(session_, &data)) > 0) {
        frames += to_text(data, size);
      }
      record_result(check_result(size));
      if (frames.empty()) {
        return;
      }
      is_writing_ = true;
      lock.unlock();
      const Result<void> result = stream_->write_all(frames, deadline);
      lock.lock();
      is_writing_ = false;
      record_result(result);
    }
  }

  // Fails only with kTimeout.
  Result<void> receive_frames(Lock& lock, TimePoint deadline) TDB_NO_LOCK_ANALYSIS {
    std::array<char, 16 << 10> buffer;
    is_reading_ = true;
    lock.unlock();
    const Result<std::size_t> size = stream_->read_some(buffer, deadline);
    lock.lock();
    is_reading_ = false;
    changed_.notify_all();
    if (size.has_error(ErrorCode::kTimeout)) {
      return size.error();
    }
    ++silence_number_;
    silent_call_count_ = 0;
    record_result(size.ok()
                      ? check_result(nghttp2_session_mem_recv(
                            session_, reinterpret_cast<const std::uint8_t*>(buffer.data()), *size))
                      : size.error());
    return {};
  }

  Result<GrpcResponse> make_response(Call call) const {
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
  mutable Mutex mutex_;  // Guards the members below, and the calls.
  ConditionVariable changed_;
  nghttp2_session* session_ = nullptr;
  std::map<std::int32_t, Call*> calls_;  // By stream.
  std::optional<Error> error_;
  bool is_reading_ = false;
  bool is_writing_ = false;
  // Rises with each read and each counted timeout, so that concurrent calls count as one.
  std::uint64_t silence_number_ = 0;
  int silent_call_count_ = 0;
  bool is_silent_ = false;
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
