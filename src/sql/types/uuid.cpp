#include "sql/types/uuid.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <cstdint>

namespace tenantdb::sql {
namespace {

constexpr std::size_t kVersionOffset = 6;
constexpr std::size_t kVariantOffset = 8;

// Versions 1 to 5 order by their segments from last to first.
bool has_reversed_order(std::string_view bytes) {
  const auto version = static_cast<std::uint8_t>(bytes[kVersionOffset]);
  return version > 0 && version < 0x60 && (bytes[kVariantOffset] & 0x80) != 0;
}

// Such a value could have the key of one whose order is reversed.
bool is_reserved(std::string_view bytes) {
  const auto variant = static_cast<std::uint8_t>(bytes[kVariantOffset]);
  return (bytes[kVersionOffset] & 0x80) != 0 && variant > 0 && variant <= 0x80;
}

}  // namespace

std::optional<std::string> parse_uuid(std::string_view text) {
  std::string digits(text);
  std::erase(digits, '-');
  if (digits.size() != 2 * kUuidBytes || text.starts_with('-') || text.ends_with('-') ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return absl::HexStringToBytes(digits);
}

std::string format_uuid(std::string_view bytes) {
  std::string text = absl::BytesToHexString({bytes.data(), bytes.size()});
  for (const std::size_t offset : {20, 16, 12, 8}) text.insert(offset, 1, '-');
  return text;
}

std::optional<std::string> normalize_uuid(std::string_view text, bool is_binary) {
  const std::optional<std::string> bytes = is_binary ? std::string(text) : parse_uuid(text);
  if (!bytes || bytes->size() != kUuidBytes || is_reserved(*bytes)) return std::nullopt;
  return format_uuid(*bytes);
}

std::string make_uuid_key(std::string_view text) {
  std::string bytes = parse_uuid(text).value_or(std::string(kUuidBytes, '\0'));
  if (!has_reversed_order(bytes)) return bytes;
  return bytes.substr(10) + bytes.substr(8, 2) + bytes.substr(6, 2) + bytes.substr(4, 2) +
         bytes.substr(0, 4);
}

}  // namespace tenantdb::sql
