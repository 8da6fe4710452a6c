#pragma once

#include <cstdint>
#include <string_view>

namespace tenantdb {

struct Hash128 {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
};

// XXH3. The results are stable across builds and machines, so they may be stored.
std::uint64_t compute_hash64(std::string_view bytes, std::uint64_t seed = 0);
Hash128 compute_hash128(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace tenantdb
