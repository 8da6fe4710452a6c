#include "wal/group.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::wal {
namespace {

std::uint64_t compute_checksum(const char* group, std::size_t payload_bytes, std::uint64_t seed) {
  const std::string_view bytes(group, sizeof(GroupHeader) + payload_bytes);
  return compute_hash64(bytes.substr(sizeof GroupHeader::checksum), seed);
}

}  // namespace

std::string_view encode_group(GroupHeader header, std::string_view payload,
                              std::uint64_t checksum_seed, std::span<char> output) {
  TDB_CHECK(get_group_bytes(payload.size()) <= output.size(),
            "a WAL group exceeds its buffer: payload_bytes={} buffer_bytes={}", payload.size(),
            output.size());
  const std::span<char> group = output.first(get_group_bytes(payload.size()));
  header.payload_bytes = payload.size();
  store_fixed(group.data(), header);
  const auto padding = std::copy(payload.begin(), payload.end(), group.begin() + sizeof header);
  std::fill(padding, group.end(), '\0');
  store_fixed(group.data(), compute_checksum(group.data(), payload.size(), checksum_seed));
  return {group.data(), group.size()};
}

std::optional<Group> parse_group(std::string_view input, Lsn lsn, std::uint64_t checksum_seed) {
  ByteReader reader(input);
  const auto header = reader.read_fixed<GroupHeader>();
  const std::string_view payload = reader.read_bytes(header.payload_bytes);
  if (!reader.ok() || header.lsn != lsn ||
      header.checksum != compute_checksum(input.data(), payload.size(), checksum_seed)) {
    return std::nullopt;
  }
  return Group{header, payload};
}

}  // namespace tenantdb::wal
