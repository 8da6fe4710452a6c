#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace tenantdb::changelog {

// The sum, modulo 2^128, of hash_entry() over a set of entries. The empty set has checksum 0.
struct Checksum {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  Checksum& operator+=(const Checksum& other) {
    const bool carry = __builtin_add_overflow(low, other.low, &low);
    high += other.high + carry;
    return *this;
  }
  Checksum& operator-=(const Checksum& other) {
    const bool borrow = __builtin_sub_overflow(low, other.low, &low);
    high -= other.high + borrow;
    return *this;
  }
  bool operator==(const Checksum&) const = default;

  // 32 hexadecimal digits.
  std::string to_string() const;
};

// Part of the stored format.
Checksum hash_entry(SpaceId space, std::string_view key, std::string_view value);

// Describes the entries of one space. Part of the stored format.
struct SpaceTotals {
  Checksum checksum;
  std::uint64_t key_count = 0;
  std::uint64_t byte_count = 0;

  // nullopt means absent.
  void apply_write(SpaceId space, std::string_view key, std::optional<std::string_view> before,
                   std::optional<std::string_view> after);
  bool operator==(const SpaceTotals&) const = default;
};

}  // namespace tenantdb::changelog
