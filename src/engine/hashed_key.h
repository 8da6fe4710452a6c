#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace tenantdb::engine {

// A key with its hash, which is computed once for all the tables that a lookup passes.
struct HashedKey {
  std::string_view bytes;
  std::uint64_t hash = 0;
};

// `seed` is random, so that a tenant cannot choose colliding keys.
inline HashedKey hash_key(std::string_view key, std::uint64_t seed) {
  return {key, XXH3_64bits_withSeed(key.data(), key.size(), seed)};
}

}  // namespace tenantdb::engine
