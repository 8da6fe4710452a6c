#include "mysql/gateway/client_channel.h"

#include "base/resources/session_meter.h"
#include "base/task.h"
#include "mysql/protocol/constants.h"
#include "net/tls.h"

namespace tenantdb::mysql {

ClientChannel::ClientChannel(const Context& context, net::Stream& socket)
    : context_(context),
      socket_(socket),
      reader_(context.runtime, socket, context.options.read_timeout) {
  const std::string address = socket.get_peer_address();
  is_unix_socket_ = address.starts_with("unix:");
  if (is_unix_socket_) {
    client_host_ = "localhost";
  } else if (auto parts = net::split_address(address)) {
    client_host_ = std::move(parts->host);
    // A dual-stack listener shows an IPv4 client with an IPv6 address.
    constexpr std::string_view kMappedPrefix = "::ffff:";
    if (client_host_.starts_with(kMappedPrefix) && client_host_.find('.') != std::string::npos) {
      client_host_.erase(0, kMappedPrefix.size());
    }
  }
}

Result<std::string_view> ClientChannel::read_packet(std::uint8_t sequence_id, std::size_t max_bytes,
                                                    TimePoint deadline) {
  auto payload = reader_.read_packet(sequence_id, max_bytes, deadline);
  get_writer().set_sequence_id(reader_.get_reply_sequence_id());
  if (payload.has_error(ErrorCode::kResourceExhausted)) {
    return refuse_packet(
        kPacketTooLarge,
        fmt::format("Got a packet bigger than 'max_allowed_packet' bytes ({})", max_bytes),
        deadline);
  }
  if (payload.has_error(ErrorCode::kInvalidArgument)) {
    write_error(get_writer(), kPacketsOutOfOrder, "Got " + payload.error().message);
    TDB_TRY(flush());
  }
  return payload;
}

Result<std::string_view> ClientChannel::read_command(BufferReservation& reservation) {
  // As in MariaDB, a command must be shorter than max_allowed_packet.
  const std::size_t max_bytes = context_.sql_options.max_allowed_packet - 1;
  TDB_ASSIGN(const std::size_t frame_bytes, reader_.peek_frame_bytes());
  const Result<void> reserved =
      reserve_command(frame_bytes < kMaxFramePayloadBytes ? frame_bytes : max_bytes, reservation);
  if (reserved) {
    return read_packet(0, max_bytes);
  }
  if (const auto refused = reader_.read_packet(0, 0);
      !refused.has_error(ErrorCode::kResourceExhausted)) {
    return refused.error();
  }
  return refuse_packet(kOutOfResources, reserved.error().message, kNoDeadline);
}

Result<void> ClientChannel::reserve_command(std::size_t byte_count,
                                            BufferReservation& reservation) {
  if (!reservation.try_resize(byte_count)) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "The account's connections hold too many large commands: max_account_bytes={}",
        context_.buffer_budget.get_max_account_bytes());
  }
  if (byte_count >= kLargeInputBytes) [[unlikely]] {
    TDB_TRY(SessionMeter::get_current()->admit_request(byte_count));
    reader_.reserve_payload(byte_count);
  }
  return {};
}

Result<std::optional<std::string>> ClientChannel::read_file(std::size_t max_bytes,
                                                            BufferReservation& reservation) {
  TDB_TRY(flush());
  std::optional<std::string> contents(std::in_place);
  std::uint64_t file_bytes = 0;
  while (true) {
    yield_if_due();
    TDB_ASSIGN(const std::string_view part, read_packet(get_writer().get_sequence_id(),
                                                        context_.sql_options.max_allowed_packet));
    if (part.empty()) {
      break;
    }
    file_bytes += part.size();
    if (contents && file_bytes <= max_bytes && reservation.try_resize(file_bytes) &&
        SessionMeter::get_current()->admit_request(file_bytes)) {
      contents->append(part);
    } else {
      contents.reset();
    }
  }
  if (!contents) {
    write_error(get_writer(), file_bytes > max_bytes ? kPacketTooLarge : kOutOfResources,
                fmt::format("The file of LOAD DATA exceeds 'max_allowed_packet' or the account's "
                            "buffers: file_bytes={} max_bytes={} max_account_bytes={}",
                            file_bytes, max_bytes, context_.buffer_budget.get_max_account_bytes()));
  }
  return contents;
}

Result<void> ClientChannel::flush() {
  PacketWriter& writer = get_writer();
  if (writer.get_bytes().empty()) {
    return {};
  }
  net::Stream& stream = tls_stream_ != nullptr ? *tls_stream_ : socket_;
  // The timeout applies to each piece, so that it does not limit the time for a large row.
  constexpr std::size_t kPieceBytes = 2 * kFlushThresholdBytes;
  const std::string_view bytes = writer.get_bytes();
  Result<void> result;
  for (std::size_t offset = 0; result && offset < bytes.size(); offset += kPieceBytes) {
    result = stream.write_all(
        bytes.substr(offset, kPieceBytes),
        context_.runtime.now() + context_.options.get_write_timeout(get_requested_timeout()));
  }
  writer.clear();
  if (!result) {
    socket_.shut_down();
  }
  return result;
}

Error ClientChannel::refuse_packet(ErrorNumber number, std::string message, TimePoint deadline) {
  TDB_TRY(reader_.skip_oversized_packet(
      std::min(deadline, context_.runtime.now() + context_.options.read_timeout)));
  get_writer().set_sequence_id(reader_.get_reply_sequence_id());
  write_error(get_writer(), number, message);
  TDB_TRY(flush());
  return {ErrorCode::kResourceExhausted, std::move(message)};
}

sql::ClientTls ClientChannel::describe_tls() const {
  auto [version, cipher, cipher_list] =
      uses_tls() ? net::get_tls_parameters(*tls_stream_) : net::TlsParameters();
  return {context_.options.tls_context != nullptr, std::move(version), std::move(cipher),
          std::move(cipher_list)};
}

void ClientChannel::start_tls() {
  tls_stream_ =
      net::accept_tls(*context_.options.tls_context, socket_, reader_.get_buffered_bytes());
  reader_.switch_stream(*tls_stream_);
}

}  // namespace tenantdb::mysql
