#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// MariaDB's UUID, INET4 and INET6. A value is its canonical text, in a CHAR with a collation of its
// own, and converts to and from a binary string of a fixed size.
namespace tenantdb::sql {

struct FixedBinaryType {
  std::string_view name;
  std::uint32_t byte_count;
  std::uint32_t max_text_length;
  std::string_view zero_text;
  // Returns the canonical text of a valid value, which a binary string gives as its bytes.
  std::optional<std::string> (*normalize_text)(std::string_view text, bool is_binary);
  // Both take the canonical text. Keys have `byte_count` bytes, and order as the values do.
  std::string (*get_bytes)(std::string_view text);
  std::string (*make_key)(std::string_view text);
};

extern const FixedBinaryType kUuidType;
extern const FixedBinaryType kInet4Type;
extern const FixedBinaryType kInet6Type;

}  // namespace tenantdb::sql
