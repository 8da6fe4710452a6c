#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <limits>
#include "base/result.h"
#include "base/runtime.h"
#include "net/network.h"

// Message streams and unary calls, multiplexed over one connection per (peer address, lane).
// Connections open on demand and close after a minute without streams. Concurrent sends are
// coalesced into one write.
namespace tenantdb::net {

inline constexpr std::size_t kMaxRpcMessageBytes = std::size_t{1} << 30;

// Traffic on one lane never queues behind another lane's.
enum class Lane : std::uint8_t {
  kControl,  // Runs on the control loop, handlers included.
  kReplication,
  kSession,       // One connection per event loop, so that a stream is served on its opener's loop.
  kBulk,          // Several connections, so that encryption runs in parallel.
  kConfirmation,  // As kSession, for the short messages that reads wait for.
  kProbe,         // As kControl, but on a new connection, which no earlier packet loss can delay.
  kDownload,      // As kBulk, for data that flows from the handler to the caller.
};

// An ordered, flow-controlled, bidirectional sequence of messages. One task may send while another
// receives. Destroying it closes it: the peer receives what was sent, then kEndOfStream. A lost
// connection is kUnavailable, as is a peer that has sent no heartbeat for about 4 s.
class RpcStream {
 public:
  virtual ~RpcStream() = default;

  // Queues `message`; suspends only while the peer has not consumed a window of earlier messages.
  // After kTimeout the message has not been sent.
  virtual Result<void> send(std::string_view message, TimePoint deadline = kNoDeadline) = 0;
  // The stream remains usable after kTimeout. If the peer's handler failed, returns its error,
  // with kUnavailable in place of kTimeout.
  virtual Result<std::string> receive(TimePoint deadline = kNoDeadline) = 0;
  // Makes the current or next receive() that finds no message return kCancelled, once. The stream
  // remains usable. Callable from any task.
  virtual void interrupt_receive() = 0;
  // `callback` runs when a message or the end of the stream is pending and no receive() is about
  // to return it. It must not suspend or use any RpcStream, and does not run after
  // close().
  virtual void set_idle_callback(std::function<void()> callback) = 0;
  // Makes current and later calls fail with kCancelled. Callable from any task.
  virtual void close() = 0;
  // The peer receives the error of `result`, or else kEndOfStream. kUnavailable counts as a reset.
  virtual void close_with_result(const Result<void>& /*result*/) { close(); }
  // Whether either side has closed the stream or the connection is lost. Callable from any task.
  virtual bool is_closed() const = 0;
  // Whether its connection has failed for another reason than the peer's silence.
  virtual bool is_connection_reset() const { return false; }
  // Of its connection; see Stream. From the second on, new streams soon use another connection.
  virtual int get_retransmission_count() const { return 0; }
  // The event loop that serves its connection, once that is open. A user that runs there too saves
  // two wake-ups for each round trip.
  virtual std::optional<std::size_t> get_loop_index() const { return std::nullopt; }
  // The estimated rate of the stream's connection; infinite unless this side paces it.
  virtual double get_link_bytes_per_second() const {
    return std::numeric_limits<double>::infinity();
  }
};

// The RPC endpoint of one process, both client and server. Thread-safe.
class RpcNode {
 public:
  // Each handler call has its own fiber. A returned error reaches the peer.
  using StreamHandler = std::function<Result<void>(RpcStream&)>;
  using CallHandler = std::function<Result<std::string>(std::string_view request)>;

  // `network` provides the authentication: pass the result of make_tls_network(). Only
  // servers are dialed, and only servers and gateways are accepted.
  RpcNode(Runtime& runtime, Network& network);
  ~RpcNode();

  // A handler serves the peers whose certificate has the role `caller`. A method without a handler
  // fails with kUnavailable for servers, and with kPermissionDenied for other roles.
  void register_stream_handler(const std::string& method, StreamHandler handler,
                               PeerRole caller = PeerRole::kServer);
  void register_call_handler(const std::string& method, CallHandler handler,
                             PeerRole caller = PeerRole::kServer);
  // Lets peers reach the addresses that `is_allowed` accepts through this node; see rpc_relay.h.
  // Call it before listen().
  void enable_relaying(std::function<bool(const std::string& address)> is_allowed);

  // Returns the bound address.
  Result<std::string> listen(const std::string& address);
  // Fails all streams and later calls, and joins the running handlers. Call it before destroying
  // what the handlers use.
  void stop();

  // Costs no round trip and never suspends: messages queue while the connection opens, and a
  // connection failure shows in send() and receive().
  std::unique_ptr<RpcStream> open_stream(const std::string& address, Lane lane,
                                         std::string_view method);
  // After kTimeout or kUnavailable, the handler may or may not run.
  Result<std::string> call(const std::string& address, Lane lane, std::string_view method,
                           std::string_view request, TimePoint deadline);
  // Starts opening the lane's connections to `address`, so that later streams need no handshake.
  // On a bulk lane, that is only the first one.
  void warm_up(const std::string& address, Lane lane);
  // Fails the connections to `address`, except those of sessions. After an outage, TCP's back-off
  // can keep them silent for as long again.
  void reset_connections(const std::string& address);
  // See Network.
  bool has_handshake_backlog() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tenantdb::net
