#include "engine/rocksdb/manifest_cache.h"

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>
#include <cstdint>
#include <utility>

#include "base/coding.h"

namespace tenantdb::engine {
namespace {

// RocksDB's log format. No record crosses a block boundary, and zeros fill the end of a block that
// is too short for a header. The checksum covers the header's last byte and the payload.
constexpr std::size_t kLogBlockBytes = std::size_t{32} << 10;
constexpr std::size_t kHeaderBytes = 7;

std::uint32_t compute_masked_crc32c(std::string_view bytes) {
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc32c;
  crc32c.process_bytes(bytes.data(), bytes.size());
  return std::rotr<std::uint32_t>(crc32c.checksum(), 15) + 0xa282ead8;
}

std::size_t count_valid_bytes(std::string_view log) {
  for (std::size_t end = 0;;) {
    const std::size_t block_remainder = kLogBlockBytes - end % kLogBlockBytes;
    ByteReader reader(log.substr(end));
    reader.read_bytes(block_remainder < kHeaderBytes ? block_remainder : 0);
    const auto checksum = reader.read_fixed<std::uint32_t>();
    const std::string_view covered = reader.read_bytes(reader.read_fixed<std::uint16_t>() + 1);
    if (!reader.ok() || checksum != compute_masked_crc32c(covered)) {
      return end;
    }
    end = log.size() - reader.get_remaining().size();
  }
}

}  // namespace

Result<void> ManifestCache::load_files(FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (names.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  TDB_TRY(names);
  const std::string current_path = fmt::format("{}/{}", directory, kCurrentFileName);
  if (std::ranges::count(*names, kCurrentFileName) == 0) {
    if (std::ranges::any_of(*names, [](const auto& name) { return name.ends_with(".sst"); })) {
      return make_error(ErrorCode::kCorruption, "file is missing: path={}", current_path);
    }
    return {};
  }
  TDB_ASSIGN(const std::string line, read_file(file_system, current_path));
  const auto name = std::ranges::find(*names, line, [](const auto& entry) { return entry + "\n"; });
  if (name == names->end() || !name->starts_with(kManifestPrefix)) {
    return make_error(ErrorCode::kCorruption, "file names no existing MANIFEST: path={}",
                      current_path);
  }
  TDB_ASSIGN(std::string records, read_file(file_system, directory + "/" + *name));
  records.resize(count_valid_bytes(records));
  const std::lock_guard guard(mutex_);
  current_ = {*name, std::move(records)};
  return {};
}

Result<void> ManifestCache::compare_files(FileSystem& file_system,
                                          const std::string& directory) const {
  const std::optional<Manifest> expected = get_manifest();
  if (!expected) {
    return {};
  }
  TDB_ASSIGN(const std::string line,
             read_file(file_system, fmt::format("{}/{}", directory, kCurrentFileName)));
  TDB_ASSIGN(const std::string records, read_file(file_system, directory + "/" + expected->name));
  if (line != expected->get_current_file_contents() || !records.starts_with(expected->records)) {
    return make_error(ErrorCode::kCorruption, "CURRENT or {} is damaged: directory={}",
                      expected->name, directory);
  }
  return {};
}

std::optional<Manifest> ManifestCache::get_manifest() const {
  const std::lock_guard guard(mutex_);
  return current_;
}

void ManifestCache::begin_manifest(std::string_view name) {
  const std::lock_guard guard(mutex_);
  next_ = {std::string(name)};
}

void ManifestCache::add_synced_records(std::string_view name, std::string_view records) {
  const std::lock_guard guard(mutex_);
  (name == next_.name ? next_ : current_.value()).records += records;
}

void ManifestCache::switch_manifest() {
  const std::lock_guard guard(mutex_);
  current_ = std::exchange(next_, {});
}

}  // namespace tenantdb::engine
