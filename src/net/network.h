#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "net/peer_role.h"

// Addresses are "host:port", "[ipv6]:port" or "unix:path".
namespace tenantdb::net {

// A reliable byte stream. One reader and one writer may use it at the same time. Errors are
// kTimeout, kEndOfStream (closed by either side) and kUnavailable. The destructor closes it.
class Stream {
 public:
  virtual ~Stream() = default;

  // Returns at least one byte. The stream remains usable after kTimeout.
  virtual Result<std::size_t> read_some(std::span<char> buffer, TimePoint deadline) = 0;
  // After any error, an unknown prefix of `data` has been sent.
  virtual Result<void> write_all(std::string_view data, TimePoint deadline) = 0;
  // Makes current and later calls fail. Callable from any task.
  virtual void shut_down() = 0;
  // Makes the current or next read_some() that finds no data return kCancelled, once. The stream
  // remains usable. Callable from any task.
  virtual void interrupt_read() = 0;
  // Whether the stream is known to be closed or broken. Never blocks; callable from any task.
  virtual bool is_closed() const = 0;
  // While this is set, only shut_down() makes is_closed() true, and writes to a peer that has
  // closed the stream are discarded, for 2 s from the first. Each call restarts that limit.
  virtual void set_tolerates_peer_close(bool /*value*/) {}
  // How often the oldest unacknowledged data has timed out. Later data waits for its next
  // retransmission too, for up to as long as the outage has lasted.
  virtual int get_retransmission_count() const { return 0; }
  // Declares that no client waits for what this side writes. Its writes then keep to a rate that
  // builds no queue on the path; see RateController. Call it before any concurrent write.
  virtual void mark_as_bulk() {}
  virtual std::string get_peer_address() const = 0;
  // Whether it holds one of the process's last file descriptors, which files and peers need.
  virtual bool has_reserved_descriptor() const { return false; }
  // Returns the role in the peer's verified certificate, after completing the TLS handshake if
  // there is one.
  virtual Result<PeerRole> authenticate_peer(TimePoint /*deadline*/) { return PeerRole::kNone; }
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Fails only after shut_down(), with kCancelled. Hand the stream to a new fiber before using it:
  // its first use binds it to the caller's event loop.
  virtual Result<std::unique_ptr<Stream>> accept() = 0;
  // Callable from any task.
  virtual void shut_down() = 0;
  // The bound address, with the actual port where port 0 was requested.
  virtual std::string get_address() const = 0;
};

// Thread-safe.
class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address) = 0;
  virtual Result<std::unique_ptr<Stream>> connect(const std::string& address,
                                                  TimePoint deadline) = 0;
  // Whether new connections from and to this process queue for their TLS handshakes, or just have.
  virtual bool has_handshake_backlog() const { return false; }
};

// Whether `error` shows that a host has answered, and that nothing listens on the port.
bool is_connection_refused(const Error& error);

// Fills `buffer`. After an error, an unknown number of bytes has been consumed.
Result<void> read_exactly(Stream& stream, std::span<char> buffer, TimePoint deadline);

// Fails with kPermissionDenied unless the peer's certificate has `expected_role`.
Result<void> require_peer_role(Stream& stream, PeerRole expected_role, TimePoint deadline);

struct HostAndPort {
  std::string host;
  std::string port;
};
Result<HostAndPort> split_address(const std::string& address);

}  // namespace tenantdb::net
