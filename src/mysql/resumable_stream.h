#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "net/rpc.h"

namespace tenantdb::mysql {

// One end of a forwarded session's stream. It can continue on another RPC stream, its transport,
// without losing or repeating a message, so that a session outlasts a change of its network path.
//
// Each message ends with the number of messages that its sender has received (4 bytes, modulo
// 2^32). One that has nothing else is the owner's answer to a new transport.
//
// Only one task may call send(), receive() and the functions for the gateway. After an error
// other than kTimeout and kCancelled, it must call neither of the two again.
class ResumableStream final : public net::RpcStream {
 public:
  using Transport = std::shared_ptr<net::RpcStream>;
  using MessageCount = std::uint32_t;

  // More than flow control lets be in transit, by way of a relay.
  static constexpr std::size_t kMaxRetainedBytes = 1536 << 10;

  explicit ResumableStream(Transport transport)
      : transport_(transport), used_transport_(std::move(transport)) {}

  // Requires: `message` is not empty.
  Result<void> send(std::string_view message, TimePoint deadline) override;
  Result<std::string> receive(TimePoint deadline) override;
  void interrupt_receive() override { get_transport()->interrupt_receive(); }
  // Requires: accept_transport() does not run.
  void set_idle_callback(std::function<void()> callback) override;
  void close() override;
  bool is_closed() const override;
  bool is_stalled() const override { return get_transport()->is_stalled(); }

  // Of the sent messages that the peer has not acknowledged.
  std::size_t get_retained_bytes() const { return retained_bytes_; }
  // The stream then fails if a new transport needs them.
  void discard_retained_messages() { drop_messages(retained_messages_.size() - resend_count_); }

  // For the gateway.

  MessageCount get_received_count() const;
  // The caller has sent get_received_count() on `transport`. Returns the previous one; closing that
  // ends the session unless the owner has accepted its successor.
  Transport replace_transport(Transport transport);

  // For the owner. Returns false if the stream has ended, or has a transport with a higher
  // `number`. Callable from any one task at a time; never suspends.
  bool accept_transport(Transport transport, std::uint32_t number,
                        MessageCount peer_received_count);

 private:
  Transport get_transport() const;
  // Makes the newest transport the used one, and sends the messages that the peer lacks on it.
  Result<void> prepare_transport(TimePoint deadline);
  // Returns whether `used_transport_` has been replaced. If not, it counts a received message.
  bool check_replacement(bool has_received = false);
  // Returns false if the peer lacks a message that is not retained.
  bool acknowledge_messages(MessageCount peer_received_count);
  void drop_messages(std::size_t count);

  std::function<void()> idle_callback_;
  std::uint32_t transport_number_ = 0;
  mutable ThreadMutex mutex_;
  Transport transport_ TDB_GUARDED_BY(mutex_);
  MessageCount received_count_ TDB_GUARDED_BY(mutex_) = 0;
  // What the peer had received when `transport_` was accepted.
  std::optional<MessageCount> accepted_count_ TDB_GUARDED_BY(mutex_);
  bool is_closed_ TDB_GUARDED_BY(mutex_) = false;

  // The remaining members belong to the task that sends and receives.
  Transport used_transport_;
  bool awaits_acceptance_ = false;
  MessageCount sent_count_ = 0;
  std::vector<std::string> retained_messages_;  // The last of the sent ones.
  std::size_t retained_bytes_ = 0;
  std::size_t resend_count_ = 0;  // The last retained messages that `used_transport_` lacks.
};

}  // namespace tenantdb::mysql
