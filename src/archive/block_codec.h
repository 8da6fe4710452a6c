#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tenantdb::archive {

// An object consists of blocks, each compressed, checksummed and optionally encrypted by itself.
// docs/archive.md has the layout. Thread-safe.
class BlockCodec {
 public:
  static constexpr std::size_t kMaxPlainBytes = std::size_t{60} << 20;

  // Does not encrypt.
  BlockCodec() = default;
  // `secret` is the contents of a key file. Surrounding white space does not count.
  static Result<BlockCodec> create_encrypting(std::string_view secret);

  // `label` says what the block holds. Decoding needs the same one, so no block can take the place
  // of another.
  std::string encode_block(std::string_view plain, std::string_view label) const;
  // Damage is kCorruption, a wrong or missing key kPermissionDenied, and an unknown version
  // kFailedPrecondition.
  Result<std::string> decode_block(std::string block, std::string_view label) const;

 private:
  std::string key_;
  std::uint64_t key_id_ = 0;  // 0 without a key.
};

}  // namespace tenantdb::archive
