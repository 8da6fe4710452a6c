#include "sql/types/fixed_binary.h"

#include "sql/types/ip_address.h"
#include "sql/types/uuid.h"

namespace tenantdb::sql {
namespace {

template <std::size_t kByteCount>
std::optional<std::string> normalize_address(std::string_view text, bool is_binary) {
  const std::string bytes = is_binary ? std::string(text) : parse_ip_address(text);
  return bytes.size() == kByteCount ? std::optional(format_ip_address(bytes)) : std::nullopt;
}

std::string get_uuid_bytes(std::string_view text) {
  return parse_uuid(text).value_or("");
}

}  // namespace

constinit const FixedBinaryType kUuidType{"uuid",         kUuidBytes,     kNilUuid.size(), kNilUuid,
                                          normalize_uuid, get_uuid_bytes, make_uuid_key};
constinit const FixedBinaryType kInet4Type{
    "inet4", 4, 15, "0.0.0.0", normalize_address<4>, parse_ip_address, parse_ip_address};
constinit const FixedBinaryType kInet6Type{
    "inet6", 16, 39, "::", normalize_address<16>, parse_ip_address, parse_ip_address};

}  // namespace tenantdb::sql
