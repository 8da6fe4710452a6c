#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "mysql/protocol/constants.h"
#include "mysql/protocol/packet_reader.h"
#include "mysql/protocol/packet_writer.h"
#include "unit/mysql/scripted_stream.h"

namespace tenantdb::mysql {
namespace {

std::string make_payload(std::size_t byte_count) {
  std::string payload;
  for (std::uint64_t index = 0; payload.size() < byte_count; ++index) {
    payload.append(1021, static_cast<char>(index));
  }
  payload.resize(byte_count);
  return payload;
}

void write_packet(PacketWriter& writer, std::string_view payload) {
  writer.begin_packet().append(payload);
  writer.end_packet();
}

TEST(LengthEncodedInteger, UsesTheShortestForm) {
  for (const auto& [value, byte_count] :
       std::initializer_list<std::pair<std::uint64_t, int>>{{250, 1},
                                                            {251, 3},
                                                            {0xffff, 3},
                                                            {0x10000, 4},
                                                            {0xffffff, 4},
                                                            {0x1000000, 9},
                                                            {~0UL, 9}}) {
    std::string encoded;
    append_length_encoded_integer(encoded, value);
    EXPECT_EQ(encoded.size(), byte_count);
    ByteReader reader(encoded);
    EXPECT_EQ(read_length_encoded_integer(reader), value);
    EXPECT_TRUE(reader.ok() && reader.empty());
  }
}

TEST(Packets, SurviveFramingAndFragmentedReads) {
  const SystemRuntime runtime(1);
  for (const std::size_t byte_count :
       {0UL, 1UL, 16380UL, 16384UL, 16385UL, kMaxFramePayloadBytes - 1, kMaxFramePayloadBytes,
        2 * kMaxFramePayloadBytes + 1}) {
    const std::string payload = make_payload(byte_count);
    PacketWriter writer;
    writer.set_sequence_id(255);
    write_packet(writer, payload);
    write_packet(writer, "next");
    for (const std::size_t read_bytes : {byte_count / 1000 + 1, writer.get_bytes().size()}) {
      ScriptedStream stream(writer.get_bytes(), read_bytes);
      PacketReader reader(runtime, stream, 1s);
      EXPECT_TRUE(*reader.read_packet(255, byte_count) == payload) << byte_count;
      EXPECT_EQ(reader.get_reply_sequence_id(), byte_count / kMaxFramePayloadBytes);
      EXPECT_EQ(*reader.read_packet(reader.get_reply_sequence_id(), 4), "next");
    }
  }
}

TEST(Packets, AnOversizedOneCanBeSkipped) {
  const SystemRuntime runtime(1);
  PacketWriter writer;
  write_packet(writer, make_payload(kMaxFramePayloadBytes));
  write_packet(writer, "next");
  ScriptedStream stream(writer.get_bytes(), 5000);
  PacketReader reader(runtime, stream, 1s);
  EXPECT_TRUE(reader.read_packet(0, 100).has_error(ErrorCode::kResourceExhausted));
  EXPECT_TRUE(reader.skip_oversized_packet(kNoDeadline));
  EXPECT_TRUE(reader.read_packet(0, 100).has_error(ErrorCode::kInvalidArgument));
  EXPECT_EQ(reader.get_buffered_bytes(), "next");
}

}  // namespace
}  // namespace tenantdb::mysql
