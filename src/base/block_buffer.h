#pragma once

#include <memory>
#include <span>

#include "base/file_system.h"

namespace tenantdb {

// Uninitialized memory for direct I/O.
class BlockBuffer {
 public:
  explicit BlockBuffer(std::size_t size)
      : blocks_(std::make_unique_for_overwrite<Block[]>(size / kBlockBytes)), size_(size) {}

  std::span<char> get_span() { return {reinterpret_cast<char*>(blocks_.get()), size_}; }

 private:
  struct alignas(kBlockBytes) Block {
    char bytes[kBlockBytes];
  };

  std::unique_ptr<Block[]> blocks_;
  std::size_t size_;
};

}  // namespace tenantdb
