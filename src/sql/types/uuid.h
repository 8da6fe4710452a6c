#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

// A value of MariaDB's UUID type is its canonical text, in a CHAR(36) with a collation of its own.
namespace tenantdb::sql {

inline constexpr std::size_t kUuidBytes = 16;
inline constexpr std::string_view kNilUuid = "00000000-0000-0000-0000-000000000000";

// Returns the 16 bytes of 32 hexadecimal digits with any hyphens between them.
std::optional<std::string> parse_uuid(std::string_view text);
// Requires: `bytes` has kUuidBytes.
std::string format_uuid(std::string_view bytes);
// Returns the canonical text of a valid UUID, which a binary string gives as its 16 bytes.
std::optional<std::string> normalize_uuid(std::string_view text, bool is_binary);
// Returns 16 bytes that order as the UUID `text` does.
std::string make_uuid_key(std::string_view text);

}  // namespace tenantdb::sql
