#pragma once

#include <cstddef>

namespace tenantdb {

// Starts loading the cache lines at `address` into the CPU's caches. They need not be valid memory.
inline void prefetch_range(const void* address, std::size_t byte_count) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace tenantdb
