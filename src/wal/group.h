#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/block_buffer.h"
#include "base/file_system.h"
#include "base/ids.h"

// The WAL is a stream of length-prefixed entries, cut into groups. A group is what one write and
// one sync make durable: whole blocks within one segment. docs/storage.md has the layout.
namespace tenantdb::wal {

using EntrySize = std::uint32_t;

struct GroupHeader {
  static constexpr std::uint16_t kVersion = 1;

  std::uint64_t checksum = 0;  // Of the rest of the header and the payload.
  Lsn lsn{};
  std::uint64_t incarnation = 0;
  std::uint32_t payload_bytes = 0;
  std::uint16_t version = kVersion;
  std::uint16_t is_continuation = 0;  // The payload continues the previous group's.
};
static_assert(sizeof(GroupHeader) == 32);

constexpr std::size_t get_group_bytes(std::size_t payload_bytes) {
  return (sizeof(GroupHeader) + payload_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

struct Group {
  GroupHeader header;
  std::string_view payload;
};

// Writes the padded group to the start of `output` and returns it. Customers do not know
// `checksum_seed`, so their data never parses as a group.
std::string_view encode_group(GroupHeader header, std::string_view payload,
                              std::uint64_t checksum_seed, std::span<char> output);
// Returns nullopt unless `input` starts with an intact group that was written at `lsn`. Its
// version may be unknown: every version keeps the header and its checksum.
std::optional<Group> parse_group(std::string_view input, Lsn lsn, std::uint64_t checksum_seed);

}  // namespace tenantdb::wal
