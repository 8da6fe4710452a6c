#include "mysql/protocol/packet_writer.h"

#include <algorithm>
#include <cstring>

#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {
namespace {

// A connection keeps at most this much buffer memory after a large reply.
constexpr std::size_t kMaxRetainedBytes = 256 << 10;

}  // namespace

void append_length_encoded_integer(std::string& output, std::uint64_t value) {
  if (value < 0xfb) [[likely]] {
    output.push_back(static_cast<char>(value));
  } else if (value <= 0xffff) {
    output.push_back('\xfc');
    append_fixed(output, static_cast<std::uint16_t>(value));
  } else if (value <= 0xffffff) {
    append_fixed(output, static_cast<std::uint32_t>(value << 8 | 0xfd));
  } else {
    output.push_back('\xfe');
    append_fixed(output, value);
  }
}

void append_length_encoded_string(std::string& output, std::string_view bytes) {
  append_length_encoded_integer(output, bytes.size());
  output.append(bytes);
}

void append_null_terminated(std::string& output, std::string_view text) {
  output.append(text);
  output.push_back('\0');
}

void clear_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedBytes) {
    buffer.shrink_to_fit();
  }
}

std::string& PacketWriter::begin_packet() {
  packet_offset_ = buffer_.size();
  append_fixed(buffer_, std::uint32_t{0});
  return buffer_;
}

void PacketWriter::end_packet() {
  const std::size_t payload_bytes = buffer_.size() - packet_offset_ - kFrameHeaderBytes;
  if (payload_bytes < kMaxFramePayloadBytes) [[likely]] {
    write_frame_header(packet_offset_, payload_bytes);
  } else {
    split_into_frames(payload_bytes);
  }
}

void PacketWriter::rewind(Mark mark) {
  buffer_.resize(mark.byte_count);
  untraced_offsets_.erase(std::ranges::lower_bound(untraced_offsets_, mark.byte_count),
                          untraced_offsets_.end());
  sequence_id_ = mark.sequence_id;
}

void PacketWriter::write_frame_header(std::size_t offset, std::size_t payload_bytes) {
  store_fixed(&buffer_[offset],
              static_cast<std::uint32_t>(payload_bytes | std::size_t{sequence_id_++} << 24));
}

void PacketWriter::split_into_frames(std::size_t payload_bytes) {
  // A payload that is a multiple of the frame size ends with an empty frame.
  const std::size_t frame_count = payload_bytes / kMaxFramePayloadBytes + 1;
  const auto get_frame_bytes = [&](std::size_t index) {
    return std::min(kMaxFramePayloadBytes, payload_bytes - index * kMaxFramePayloadBytes);
  };
  buffer_.resize(buffer_.size() + (frame_count - 1) * kFrameHeaderBytes);
  char* const payload = buffer_.data() + packet_offset_ + kFrameHeaderBytes;
  for (std::size_t index = frame_count - 1; index > 0; --index) {
    char* const source = payload + index * kMaxFramePayloadBytes;
    std::memmove(source + index * kFrameHeaderBytes, source, get_frame_bytes(index));
  }
  for (std::size_t index = 0; index < frame_count; ++index) {
    write_frame_header(packet_offset_ + index * (kMaxFramePayloadBytes + kFrameHeaderBytes),
                       get_frame_bytes(index));
  }
}

}  // namespace tenantdb::mysql
