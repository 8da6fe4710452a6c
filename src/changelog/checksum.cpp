#include "changelog/checksum.h"

#include <fmt/core.h>

#include "base/hash.h"

namespace tenantdb::changelog {

std::string Checksum::to_string() const {
  return fmt::format("{:016x}{:016x}", high, low);
}

Checksum hash_entry(SpaceId space, std::string_view key, std::string_view value) {
  const Hash128 hash = compute_hash128(value, compute_hash64(key, to_number(space)));
  return {hash.low, hash.high};
}

void SpaceTotals::apply_write(SpaceId space, std::string_view key,
                              std::optional<std::string_view> before,
                              std::optional<std::string_view> after) {
  if (before) {
    checksum -= hash_entry(space, key, *before);
    --key_count;
    byte_count -= key.size() + before->size();
  }
  if (after) {
    checksum += hash_entry(space, key, *after);
    ++key_count;
    byte_count += key.size() + after->size();
  }
}

}  // namespace tenantdb::changelog
