#pragma once

#include <cstdint>
#include <span>

namespace tenantdb {

// An additional interface of a File that has a page cache.
class PageCacheReader {
 public:
  // Fills `buffer` without waiting for the disk. Returns false if it cannot, for any reason.
  // The kernel then starts to read the missing pages.
  virtual bool try_read_at(std::uint64_t offset, std::span<char> buffer) = 0;

 protected:
  ~PageCacheReader() = default;
};

}  // namespace tenantdb
