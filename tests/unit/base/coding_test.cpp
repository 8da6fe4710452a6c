#include "base/coding.h"

#include <gtest/gtest.h>

namespace tenantdb {
namespace {

TEST(CodingTest, VarintsRoundTripAtEveryLength) {
  for (int bit = 0; bit < 64; ++bit) {
    std::string encoded;
    append_varint(encoded, std::uint64_t{1} << bit);
    ByteReader reader(encoded);
    EXPECT_EQ(reader.read_varint(), std::uint64_t{1} << bit);
    EXPECT_TRUE(reader.ok() && reader.empty());
  }
}

TEST(CodingTest, BigEndianPutsTheHighByteFirst) {
  std::string encoded;
  append_big_endian(encoded, std::uint32_t{0x61626364});
  EXPECT_EQ(encoded, "abcd");
  EXPECT_EQ(load_big_endian<std::uint16_t>(encoded.data()), 0x6162);
}

TEST(CodingTest, TruncatedInputFailsTheReader) {
  std::string encoded;
  append_length_prefixed(encoded, "payload");
  encoded.pop_back();
  ByteReader reader(encoded);
  EXPECT_EQ(reader.read_length_prefixed(), "");
  EXPECT_FALSE(reader.ok());
}

}  // namespace
}  // namespace tenantdb
