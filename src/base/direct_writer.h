#pragma once

#include "base/block_buffer.h"

namespace tenantdb {

// Fills an empty file that was opened with OpenOptions::direct. All functions block.
class DirectWriter {
 public:
  explicit DirectWriter(File& file) : file_(file) {}

  Result<void> append(std::string_view data);
  // Writes what is buffered. Unless that ends at a block boundary, it becomes the end of the file.
  Result<void> flush();

 private:
  static constexpr std::size_t kBufferBytes = std::size_t{256} << 10;

  File& file_;
  std::uint64_t offset_ = 0;
  BlockBuffer buffer_{kBufferBytes};
  std::size_t buffered_bytes_ = 0;
};

}  // namespace tenantdb
