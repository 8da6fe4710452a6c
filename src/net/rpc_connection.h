#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/sync.h"
#include "net/delay_window.h"
#include "net/rpc.h"

namespace tenantdb::net {

inline bool is_bulk(Lane lane) {
  return lane == Lane::kBulk || lane == Lane::kDownload;
}

// Multiplexes message streams over one transport. Only the dialing side opens streams.
//
// A frame is a 4-byte payload length, a 1-byte type, an 8-byte stream identifier and the payload.
class RpcConnection : public std::enable_shared_from_this<RpcConnection> {
 public:
  class MessageStream;
  using OpenHandler = absl::FunctionRef<void(std::string method, std::unique_ptr<MessageStream>)>;

  enum class Side : std::uint8_t { kDialer, kAcceptor };

  RpcConnection(Runtime& runtime, Lane lane, Side side);

  // Returns nullptr if the connection has failed or is stalled.
  std::unique_ptr<RpcStream> open_stream(std::string_view method);
  // Exchanges frames on the caller's loop until the connection fails, or until it has had no
  // streams for `idle_timeout`. `on_open` receives the streams that the peer opens.
  void serve_transport(Stream& transport, Duration idle_timeout, OpenHandler on_open);
  // Fails all streams with kUnavailable and ends serve_transport().
  void fail_connection(const Error& cause);
  // Returns false if the connection fails, or at `deadline`.
  bool wait_until_open(TimePoint deadline) {
    return opened_or_failed_.wait_until(deadline) && restart_idle_timer();
  }
  // Returns false if the connection has failed.
  bool restart_idle_timer();
  std::size_t get_stream_count();

 private:
  enum class FrameType : std::uint8_t {
    kOpen = 1,
    kMessage,
    kCredit,
    kClose,
    kReceipt,
    kHeartbeat
  };

  Result<void> read_frames(Stream& transport, OpenHandler on_open);
  Result<void> write_frames(Stream& transport, Duration idle_timeout);
  Result<void> write_paced(Stream& transport, std::string_view data);
  // Returns false, and sends nothing, if there are no streams.
  bool send_heartbeat();
  void send_receipt(std::uint64_t received_bytes);
  Result<void> handle_frame(FrameType type, std::uint64_t stream_id, std::string payload,
                            OpenHandler on_open);
  void queue_frame(FrameType type, std::uint64_t stream_id, std::string_view payload)
      TDB_REQUIRES(mutex_);
  // Returns whether the connection is stalled. Call it before `streams_` becomes empty or
  // non-empty.
  bool update_silence() TDB_REQUIRES(mutex_);
  void fail_streams(const Error& cause) TDB_REQUIRES(mutex_);

  Runtime& runtime_;
  const std::int64_t window_bytes_;
  const bool sends_receipts_;
  const bool is_prioritized_;  // Commits or a peer's reads wait for this connection's fibers.
  const bool can_stall_;
  std::atomic<TimePoint> read_time_ = TimePoint::min();
  ThreadMutex mutex_;  // Guards the members below and the state of all streams.
  Result<void> failure_ TDB_GUARDED_BY(mutex_);
  absl::btree_map<std::uint64_t, MessageStream*> streams_ TDB_GUARDED_BY(mutex_);
  std::uint64_t last_stream_id_ TDB_GUARDED_BY(mutex_) = 0;
  // The time with streams between the last read and `silence_update_time_`.
  Duration silence_ TDB_GUARDED_BY(mutex_){};
  TimePoint silence_update_time_ TDB_GUARDED_BY(mutex_);
  std::string output_ TDB_GUARDED_BY(mutex_);
  ConditionVariable output_ready_;
  Event opened_or_failed_;
  bool restarts_idle_timer_ TDB_GUARDED_BY(mutex_) = false;
  // On the bulk lane, the dialer paces its writes by the acceptor's receipts.
  std::optional<DelayWindow> delay_window_ TDB_GUARDED_BY(mutex_);
  Stream* transport_ TDB_GUARDED_BY(mutex_) = nullptr;
};

class RpcConnection::MessageStream final : public RpcStream {
 public:
  // Requires: the connection's mutex is held.
  MessageStream(std::shared_ptr<RpcConnection> connection, std::uint64_t id);
  ~MessageStream() override { close(); }

  Result<void> send(std::string_view message, TimePoint deadline) override;
  Result<std::string> receive(TimePoint deadline) override;
  void interrupt_receive() override;
  void set_idle_callback(std::function<void()> callback) override;
  void close() override { close_with_result({}); }
  bool is_closed() const override;
  bool is_stalled() const override;
  double get_link_bytes_per_second() const override;
  // The peer receives the error of `result`, or else kEndOfStream.
  void close_with_result(const Result<void>& result);

 private:
  friend class RpcConnection;

  // These require the connection's mutex.
  void notify_receiver();
  void end_stream(Error reason) TDB_NO_LOCK_ANALYSIS;

  const std::shared_ptr<RpcConnection> connection_;
  const std::uint64_t id_;
  std::list<std::string> received_;
  std::int64_t send_credit_bytes_;
  std::int64_t consumed_bytes_ = 0;  // Received, and not yet returned to the peer as credit.
  bool is_interrupted_ = false;
  bool is_receiving_ = false;
  std::function<void()> idle_callback_;
  Result<void> end_reason_;
  ConditionVariable can_receive_;
  ConditionVariable can_send_;
};

}  // namespace tenantdb::net
