#include "cluster/replication/chunk_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tenantdb::cluster {
namespace {

std::size_t measure_encoded_size(const std::string& chunk, double link_bytes_per_second) {
  std::string message = chunk;
  ChunkEncoder().encode_chunk(message, link_bytes_per_second);
  EXPECT_TRUE(decode_chunk(message).value() == chunk);
  return message.size();
}

TEST(ChunkCodecTest, CompressesOnlyCompressibleChunksOnSlowLinks) {
  std::string chunk(kChunkBytes, 'x');
  EXPECT_LT(measure_encoded_size(chunk, 1e7), kChunkBytes / 10);
  EXPECT_EQ(measure_encoded_size(chunk, 1e9), kChunkBytes + 1);
  std::ranges::generate(chunk, std::mt19937(1));
  EXPECT_EQ(measure_encoded_size(chunk, 1e7), kChunkBytes + 1);
}

TEST(ChunkCodecTest, RefusesMalformedMessages) {
  for (const char* message : {"", "text\1", "text\2"}) {
    EXPECT_TRUE(decode_chunk(message).has_error(ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace tenantdb::cluster
