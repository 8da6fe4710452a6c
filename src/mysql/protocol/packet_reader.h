#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/result.h"
#include "base/runtime.h"
#include "net/network.h"

namespace tenantdb::mysql {

// These follow ByteReader's convention for malformed input.
std::uint64_t read_length_encoded_integer(ByteReader& reader);
std::string_view read_length_encoded_string(ByteReader& reader);
// The terminator is optional at the end of the input.
std::string_view read_null_terminated(ByteReader& reader);

// Reassembles a client's packets. A packet that fits the inline buffer costs no copy and no
// allocation; a larger one takes memory in proportion to the bytes that have actually arrived.
class PacketReader {
 public:
  // `read_timeout` limits each silence within a packet.
  PacketReader(const Runtime& runtime, net::Stream& stream, Duration read_timeout)
      : runtime_(runtime), stream_(&stream), read_timeout_(read_timeout) {}

  // Waits for the first byte of the next packet. Returns kCancelled after interrupt_read().
  Result<void> wait_for_packet(TimePoint deadline);
  // The size of the next packet's first frame, which stays unread.
  Result<std::size_t> peek_frame_bytes();
  // Allocates room for the next packet. The next wait_for_packet() frees it.
  void reserve_payload(std::size_t byte_count) { large_payload_.reserve(byte_count); }
  // Returns the payload, which is valid until the next call on this object. Ignores interrupts.
  // Fails with kResourceExhausted for a payload above `max_bytes`, and with kInvalidArgument unless
  // its frames are numbered from `sequence_id`.
  Result<std::string_view> read_packet(std::uint8_t sequence_id, std::size_t max_bytes,
                                       TimePoint deadline = kNoDeadline);
  // After kResourceExhausted, discards the rest of the packet, so that a client that is still
  // sending it goes on to read the error.
  Result<void> skip_oversized_packet(TimePoint deadline);
  // The sequence id with which the reply to the last packet starts.
  std::uint8_t get_reply_sequence_id() const { return sequence_id_; }

  // Bytes that were read from the stream and belong to no packet returned so far.
  std::string_view get_buffered_bytes() const { return {buffer_.data() + begin_, end_ - begin_}; }
  // Continues on `stream`, discarding the buffered bytes.
  void switch_stream(net::Stream& stream);

 private:
  Result<std::size_t> read_some(std::span<char> buffer, TimePoint deadline);
  // Requires: `byte_count` <= buffer_.size().
  Result<void> fill_buffer(std::size_t byte_count, TimePoint deadline);
  std::string_view consume_bytes(std::size_t byte_count);
  Result<void> read_frame_header(TimePoint deadline);
  Result<void> append_frame_payload(TimePoint deadline);

  const Runtime& runtime_;
  net::Stream* stream_;
  const Duration read_timeout_;
  std::uint8_t sequence_id_ = 0;
  std::size_t frame_bytes_ = 0;  // Of the last frame whose header was read.
  std::string large_payload_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::array<char, 16 << 10> buffer_;  // Uninitialized, so that unused pages stay untouched.
};

}  // namespace tenantdb::mysql
