#include "base/direct_writer.h"

#include <algorithm>
#include <utility>

namespace tenantdb {

Result<void> DirectWriter::append(std::string_view data) {
  while (!data.empty()) {
    const std::size_t byte_count =
        data.copy(buffer_.get_span().data() + buffered_bytes_, kBufferBytes - buffered_bytes_);
    data.remove_prefix(byte_count);
    buffered_bytes_ += byte_count;
    if (buffered_bytes_ == kBufferBytes) {
      TDB_TRY(flush());
    }
  }
  return {};
}

Result<void> DirectWriter::flush() {
  if (buffered_bytes_ == 0) {
    return {};
  }
  const std::span<char> blocks =
      buffer_.get_span().first((buffered_bytes_ + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  std::ranges::fill(blocks.subspan(buffered_bytes_), '\0');
  TDB_TRY(file_.write_at(offset_, {blocks.data(), blocks.size()}));
  offset_ += std::exchange(buffered_bytes_, 0);
  return offset_ % kBlockBytes == 0 ? Result<void>() : file_.truncate(offset_);
}

}  // namespace tenantdb
