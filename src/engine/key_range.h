#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tenantdb::engine {

// The keys in [lower, upper), in bytewise order. An empty `upper` means no upper bound.
struct KeyRange {
  std::string_view lower;
  std::string_view upper;

  bool is_below_upper(std::string_view key) const { return upper.empty() || key < upper; }
  bool contains(std::string_view key) const { return key >= lower && is_below_upper(key); }
  bool overlaps(const KeyRange& other) const {
    return is_below_upper(other.lower) && other.is_below_upper(lower);
  }
};

// A KeyRange that owns its bounds.
struct OwnedKeyRange {
  std::string lower;
  std::string upper;

  KeyRange view() const { return {lower, upper}; }
};

enum class Direction : std::uint8_t { kForward, kReverse };

// Returns the upper bound of the keys that start with `prefix`; empty if they have none.
inline std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!end.empty()) {
    ++end.back();
  }
  return end;
}

}  // namespace tenantdb::engine
