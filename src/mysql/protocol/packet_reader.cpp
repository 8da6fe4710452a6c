#include "mysql/protocol/packet_reader.h"

#include <algorithm>
#include <cstring>

#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {

std::uint64_t read_length_encoded_integer(ByteReader& reader) {
  switch (const auto first = reader.read_fixed<std::uint8_t>()) {
    case 0xfc:
      return reader.read_fixed<std::uint16_t>();
    case 0xfd: {
      const std::uint64_t low = reader.read_fixed<std::uint16_t>();
      return low | std::uint64_t{reader.read_fixed<std::uint8_t>()} << 16;
    }
    case 0xfe:
      return reader.read_fixed<std::uint64_t>();
    case 0xfb:
    case 0xff:
      reader.mark_failed();
      return 0;
    default:
      return first;
  }
}

std::string_view read_length_encoded_string(ByteReader& reader) {
  return reader.read_bytes(read_length_encoded_integer(reader));
}

std::string_view read_null_terminated(ByteReader& reader) {
  const std::string_view remaining = reader.get_remaining();
  const std::string_view text = remaining.substr(0, remaining.find('\0'));
  reader.read_bytes(std::min(text.size() + 1, remaining.size()));
  return text;
}

Result<void> PacketReader::wait_for_packet(TimePoint deadline) {
  if (!large_payload_.empty()) [[unlikely]] {
    std::string().swap(large_payload_);
  }
  if (begin_ == end_) {
    begin_ = end_ = 0;
    TDB_ASSIGN(end_, stream_->read_some(buffer_, deadline));
  }
  return {};
}

Result<std::size_t> PacketReader::peek_frame_bytes() {
  TDB_TRY(fill_buffer(kFrameHeaderBytes, kNoDeadline));
  return load_fixed<std::uint32_t>(get_buffered_bytes().data()) & kMaxFramePayloadBytes;
}

Result<std::string_view> PacketReader::read_packet(std::uint8_t sequence_id, std::size_t max_bytes,
                                                   TimePoint deadline) {
  sequence_id_ = sequence_id;
  large_payload_.clear();
  do {
    TDB_TRY(read_frame_header(deadline));
    if (large_payload_.size() + frame_bytes_ > max_bytes) {
      return make_error(ErrorCode::kResourceExhausted, "packet exceeds the limit: max_bytes={}",
                        max_bytes);
    }
    if (large_payload_.empty() && frame_bytes_ <= buffer_.size()) [[likely]] {
      TDB_TRY(fill_buffer(frame_bytes_, deadline));
      return consume_bytes(frame_bytes_);
    }
    TDB_TRY(append_frame_payload(deadline));
  } while (frame_bytes_ == kMaxFramePayloadBytes);
  return std::string_view(large_payload_);
}

Result<void> PacketReader::skip_oversized_packet(TimePoint deadline) {
  std::string().swap(large_payload_);
  while (true) {
    for (std::size_t remaining = frame_bytes_; remaining > 0;) {
      TDB_TRY(fill_buffer(1, deadline));
      remaining -= consume_bytes(std::min(remaining, end_ - begin_)).size();
    }
    if (frame_bytes_ < kMaxFramePayloadBytes) {
      return {};
    }
    TDB_TRY(read_frame_header(deadline));
  }
}

void PacketReader::switch_stream(net::Stream& stream) {
  stream_ = &stream;
  begin_ = end_ = 0;
}

Result<std::size_t> PacketReader::read_some(std::span<char> buffer, TimePoint deadline) {
  deadline = std::min(deadline, runtime_.now() + read_timeout_);
  while (true) {
    auto byte_count = stream_->read_some(buffer, deadline);
    if (!byte_count.has_error(ErrorCode::kCancelled)) {
      return byte_count;
    }
  }
}

Result<void> PacketReader::fill_buffer(std::size_t byte_count, TimePoint deadline) {
  if (end_ - begin_ >= byte_count) [[likely]] {
    return {};
  }
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= begin_;
  begin_ = 0;
  while (end_ < byte_count) {
    TDB_ASSIGN(const std::size_t received, read_some(std::span(buffer_).subspan(end_), deadline));
    end_ += received;
  }
  return {};
}

std::string_view PacketReader::consume_bytes(std::size_t byte_count) {
  const std::string_view bytes(buffer_.data() + begin_, byte_count);
  begin_ += byte_count;
  return bytes;
}

Result<void> PacketReader::read_frame_header(TimePoint deadline) {
  TDB_TRY(fill_buffer(kFrameHeaderBytes, deadline));
  const auto header = load_fixed<std::uint32_t>(consume_bytes(kFrameHeaderBytes).data());
  if (header >> 24 != sequence_id_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "packets out of order: expected_sequence_id={} actual_sequence_id={}",
                      sequence_id_, header >> 24);
  }
  ++sequence_id_;
  frame_bytes_ = header & kMaxFramePayloadBytes;
  return {};
}

Result<void> PacketReader::append_frame_payload(TimePoint deadline) {
  const std::size_t final_bytes = large_payload_.size() + frame_bytes_;
  large_payload_.append(consume_bytes(std::min(frame_bytes_, end_ - begin_)));
  for (std::size_t filled = large_payload_.size(); filled < final_bytes;) {
    if (filled == large_payload_.size()) {
      large_payload_.resize(std::min(final_bytes, 2 * filled + buffer_.size()));
    }
    TDB_ASSIGN(const std::size_t received,
               read_some(std::span(large_payload_).subspan(filled), deadline));
    filled += received;
  }
  return {};
}

}  // namespace tenantdb::mysql
