#include "cluster/replication/chunk_codec.h"

#include <zstd.h>

namespace tenantdb::cluster {
namespace {

constexpr char kPlainTag = 0;
constexpr char kCompressedTag = 1;
constexpr int kCompressionLevel = 1;
// About a quarter of the rate at which one CPU compresses.
constexpr double kSlowLinkBytesPerSecond = 100e6;
// After a chunk that shrinks by less than a tenth, as those of SST files do.
constexpr int kSkippedChunkCount = 15;

}  // namespace

void ChunkEncoder::encode_chunk(std::string& chunk, double link_bytes_per_second) {
  if (chunks_to_skip_ > 0) {
    --chunks_to_skip_;
  } else if (link_bytes_per_second < kSlowLinkBytesPerSecond) {
    std::string compressed(chunk.size() * 9 / 10, '\0');
    const std::size_t size = ZSTD_compress(compressed.data(), compressed.size(), chunk.data(),
                                           chunk.size(), kCompressionLevel);
    if (ZSTD_isError(size) == 0) {
      chunk.assign(compressed, 0, size).push_back(kCompressedTag);
      return;
    }
    chunks_to_skip_ = kSkippedChunkCount;
  }
  chunk.push_back(kPlainTag);
}

Result<std::string> decode_chunk(std::string message) {
  if (message.ends_with(kPlainTag)) {
    message.pop_back();
    return message;
  }
  if (message.ends_with(kCompressedTag)) {
    std::string chunk(kChunkBytes, '\0');
    const std::size_t size =
        ZSTD_decompress(chunk.data(), chunk.size(), message.data(), message.size() - 1);
    if (ZSTD_isError(size) == 0) {
      chunk.resize(size);
      return chunk;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "malformed file chunk: size={}", message.size());
}

}  // namespace tenantdb::cluster
