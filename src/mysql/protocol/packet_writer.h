#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"

namespace tenantdb::mysql {

void append_length_encoded_integer(std::string& output, std::uint64_t value);
void append_length_encoded_string(std::string& output, std::string_view bytes);
void append_null_terminated(std::string& output, std::string_view text);
// Empties a reusable buffer, and frees its memory after an unusually large use.
void clear_buffer(std::string& buffer);

// Accumulates packets in wire form, so that a whole reply takes one write.
class PacketWriter {
 public:
  // A point between packets to which the writer can return.
  struct Mark {
    std::size_t byte_count;
    std::uint8_t sequence_id;
  };

  // Starts a packet and returns the buffer, to which the caller appends the payload.
  std::string& begin_packet();
  // Completes the packet, splitting it into frames where the protocol requires that.
  void end_packet();

  // Adds packets that another writer has framed.
  void append_packets(std::string_view bytes, std::uint8_t next_sequence_id) {
    buffer_.append(bytes);
    sequence_id_ = next_sequence_id;
  }

  std::string_view get_bytes() const { return buffer_; }
  // Drops the accumulated bytes, keeping the sequence id.
  void clear() {
    clear_buffer(buffer_);
    untraced_offsets_.clear();
  }

  // The ascending offsets in get_bytes() of the status bytes whose kStatusMoreResults a reply's
  // hash omits; see ReplyTrace.
  const std::vector<std::size_t>& get_untraced_offsets() const { return untraced_offsets_; }
  void add_untraced_offset(std::size_t offset) { untraced_offsets_.push_back(offset); }

  // The sequence id of the next frame.
  std::uint8_t get_sequence_id() const { return sequence_id_; }
  void set_sequence_id(std::uint8_t sequence_id) { sequence_id_ = sequence_id; }

  Mark get_mark() const { return {buffer_.size(), sequence_id_}; }
  // Drops all that was written since `mark`. Requires: no clear() since then.
  void rewind(Mark mark);

 private:
  void write_frame_header(std::size_t offset, std::size_t payload_bytes);
  void split_into_frames(std::size_t payload_bytes);

  std::string buffer_;
  std::vector<std::size_t> untraced_offsets_;
  std::size_t packet_offset_ = 0;
  std::uint8_t sequence_id_ = 0;
};

}  // namespace tenantdb::mysql
