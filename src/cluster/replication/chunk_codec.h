#pragma once

#include <string>

#include "base/result.h"
#include "base/time.h"

// A chunk of a file on the wire: its bytes or one Zstandard frame, and then a byte that is 0 or 1
// accordingly.
namespace tenantdb::cluster {

inline constexpr std::uint64_t kChunkBytes = std::uint64_t{256} << 10;

// Compresses the chunks of one stream while sending them takes far longer than that would.
class ChunkEncoder {
 public:
  // Replaces `chunk`, of at most kChunkBytes, by its encoding.
  void encode_chunk(std::string& chunk, double link_bytes_per_second);

 private:
  int chunks_to_skip_ = 0;
};

Result<std::string> decode_chunk(std::string message);

}  // namespace tenantdb::cluster
