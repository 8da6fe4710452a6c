#include "engine/rocksdb/manifest_tail.h"

#include <bit>
#include <boost/crc.hpp>
#include <cstdint>

#include "base/coding.h"

namespace tenantdb::engine {
namespace {

// RocksDB's log format. A record lies within one block, and starts with a checksum (4 bytes), the
// payload's length (2) and a type (1). The checksum covers the type and the payload.
constexpr std::size_t kLogBlockBytes = 32 << 10;
constexpr std::size_t kHeaderBytes = 7;
constexpr std::size_t kSectorBytes = 512;

bool has_valid_checksum(std::string_view record) {
  const std::string_view covered = record.substr(kHeaderBytes - 1);
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc32c;
  crc32c.process_bytes(covered.data(), covered.size());
  const std::uint32_t masked = std::rotr<std::uint32_t>(crc32c.checksum(), 15) + 0xa282ead8;
  return load_fixed<std::uint32_t>(record.data()) == masked;
}

// Whether the part of `record` in some sector has only zeros. It starts at `offset` in its file.
bool has_empty_sector(std::string_view record, std::size_t offset) {
  while (!record.empty()) {
    const std::string_view part = record.substr(0, kSectorBytes - offset % kSectorBytes);
    if (part.find_first_not_of('\0') == std::string_view::npos) {
      return true;
    }
    record.remove_prefix(part.size());
    offset += part.size();
  }
  return false;
}

}  // namespace

std::string_view remove_torn_tail(std::string_view manifest) {
  for (std::size_t offset = 0; offset + kHeaderBytes <= manifest.size();) {
    if (const std::size_t rest = kLogBlockBytes - offset % kLogBlockBytes; rest < kHeaderBytes) {
      offset += rest;
      continue;
    }
    const auto payload_bytes = load_fixed<std::uint16_t>(&manifest[offset + sizeof(std::uint32_t)]);
    const std::string_view record = manifest.substr(offset, kHeaderBytes + payload_bytes);
    if (has_empty_sector(record, offset) && !has_valid_checksum(record)) {
      return manifest.substr(0, offset);
    }
    offset += record.size();
  }
  return manifest;
}

}  // namespace tenantdb::engine
