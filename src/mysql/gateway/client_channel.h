#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/protocol/packet_reader.h"
#include "mysql/protocol/replies.h"
#include "net/network.h"

namespace tenantdb::mysql {

// Packets to and from one client, with or without TLS.
class ClientChannel final : public ReplyChannel {
 public:
  ClientChannel(const Context& context, net::Stream& socket);

  Result<void> wait_for_packet(TimePoint deadline) { return reader_.wait_for_packet(deadline); }
  // As PacketReader::read_packet(), and sets the writer's sequence id for the reply. On a protocol
  // violation it also sends the error packet.
  Result<std::string_view> read_packet(std::uint8_t sequence_id, std::size_t max_bytes,
                                       TimePoint deadline = kNoDeadline);
  // The next two require a SessionMeter::Request.
  // Reads the packet that starts a command, having reserved its memory.
  Result<std::string_view> read_command(BufferReservation& reservation);
  // Sends the pending request for a file, and reads the file. If it exceeds `max_bytes` or the
  // account's budget, discards it, writes the error packet and returns nothing.
  Result<std::optional<std::string>> read_file(std::size_t max_bytes,
                                               BufferReservation& reservation);
  Result<void> flush() override;

  // Requires: the server has a TLS context.
  void start_tls();
  // Whether nobody else can read the traffic.
  bool is_private() const { return uses_tls() || is_unix_socket_; }
  bool uses_tls() const { return tls_stream_ != nullptr; }
  sql::ClientTls describe_tls() const;
  net::Stream& get_socket() const { return socket_; }
  // An IP address, or "localhost" for a Unix socket.
  const std::string& get_client_host() const { return client_host_; }

 private:
  Result<void> reserve_command(std::size_t byte_count, BufferReservation& reservation);
  // Discards the packet that the reader has refused, and answers it.
  Error refuse_packet(ErrorNumber number, std::string message, TimePoint deadline);

  const Context& context_;
  net::Stream& socket_;
  std::string client_host_;
  bool is_unix_socket_ = false;
  std::unique_ptr<net::Stream> tls_stream_;
  PacketReader reader_;
};

}  // namespace tenantdb::mysql
