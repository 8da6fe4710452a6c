#include "archive/block_codec.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::archive {
namespace {

TEST(BlockCodecTest, RefusesEveryChangedByteAlsoUnderAValidChecksum) {
  constexpr std::size_t kVersionOffset = 8;
  const BlockCodec codec = BlockCodec::create_encrypting(std::string(32, 'k')).value();
  const std::string block = codec.encode_block("records", "label");
  EXPECT_EQ(codec.decode_block(block, "label").value(), "records");
  EXPECT_TRUE(codec.decode_block(block, "other").has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(BlockCodec().decode_block(block, "label").has_error(ErrorCode::kPermissionDenied));
  for (std::size_t offset = kVersionOffset; offset < block.size(); ++offset) {
    std::string changed = block;
    changed[offset] ^= 2;
    EXPECT_TRUE(codec.decode_block(changed, "label").has_error(ErrorCode::kCorruption));
    store_fixed(changed.data(), compute_hash64(changed.substr(kVersionOffset)));
    const Result<std::string> result = codec.decode_block(changed, "label");
    ASSERT_FALSE(result.ok()) << offset;
    EXPECT_EQ(result.error().message.find("unknown version") != std::string::npos,
              offset < kVersionOffset + sizeof(std::uint32_t));
  }
}

}  // namespace
}  // namespace tenantdb::archive
