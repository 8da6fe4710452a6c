#include "server/history/snapshot_archive.h"

#define XXH_STATIC_LINKING_ONLY
#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <boost/json/serialize.hpp>
#include <stdexcept>

#include "base/coding.h"
#include "server/units.h"

namespace tenantdb::server {

class ArchiveHash {
 public:
  ArchiveHash() { XXH3_64bits_reset(&state_); }

  void add_bytes(std::string_view bytes) {
    XXH3_64bits_update(&state_, bytes.data(), bytes.size());
  }

  std::string encode_digest() const {
    std::string digest;
    append_fixed<std::uint64_t>(digest, XXH3_64bits_digest(&state_));
    return digest;
  }

 private:
  XXH3_state_t state_{};
};

namespace {

constexpr std::string_view kFormatName = "tenantdb snapshot ";
// Version 2 has the layout of version 1, and its files may hold newer kinds of records.
constexpr std::uint32_t kFormatVersion = 2;
constexpr std::size_t kMaxFormatLineBytes = 32;
constexpr std::size_t kMaxManifestBytes = 256 << 20;
constexpr std::size_t kPartBytes = 1 << 20;
// Limits the dirty pages that one sync, or a WAL sync on the same disk, has to wait for.
constexpr std::size_t kBatchBytes = 4 << 20;

Error make_damage_error(std::string_view reason) {
  return make_error(ErrorCode::kCorruption, "invalid snapshot file: {}", reason);
}

std::string encode_manifest(const SnapshotManifest& manifest) {
  json::array files;
  for (const txn::SnapshotFile& file : manifest.files) {
    files.push_back({{"name", file.name}, {"size", file.size}});
  }
  json::object object{{"account", manifest.account_name},
                      {"account_id", to_number(manifest.account_id)},
                      {"sequence", to_number(manifest.head.sequence)},
                      {"hash", manifest.head.hash},
                      {"time", format_time(manifest.time)},
                      {"databases", manifest.databases},
                      {"files", std::move(files)}};
  if (manifest.log_damage) {
    object["log_damage"] = *manifest.log_damage;
  }
  return json::serialize(object);
}

Result<SnapshotManifest> decode_manifest(std::string_view text) {
  try {
    const Result<json::object> object = parse_object(text);
    const Result<WallTime> time = object ? parse_time(get_text(*object, "time")) : object.error();
    if (!time) {
      return make_damage_error(time.error().message);
    }
    SnapshotManifest manifest{
        get_text(*object, "account"),
        AccountId{get_number(*object, "account_id")},
        {Sequence{get_number(*object, "sequence")}, get_number(*object, "hash")},
        *time,
        object->at("databases").as_array()};
    for (const json::value& file : object->at("files").as_array()) {
      const std::string name = get_text(file.as_object(), "name");
      if (name.empty() || name.starts_with('/') || name.find("..") != std::string::npos) {
        return make_damage_error(fmt::format("file name=\"{}\" is not allowed", name));
      }
      manifest.files.push_back({name, get_number(file.as_object(), "size")});
    }
    manifest.log_damage = find_text(*object, "log_damage");
    return manifest;
  } catch (const std::logic_error& error) {
    return make_damage_error(error.what());
  }
}

Result<void> copy_file_prefix(Runtime& runtime, FileSystem& file_system, const std::string& path,
                              std::uint64_t size, const ByteSink& sink) {
  TDB_ASSIGN(const auto file, file_system.open_file(path, {}));
  std::string part;
  for (std::uint64_t offset = 0; offset < size; offset += part.size()) {
    part.resize(std::min(kPartBytes, size - offset));
    TDB_ASSIGN(const std::size_t byte_count,
               runtime.run_blocking([&] { return file->read_at(offset, part); }));
    if (byte_count != part.size()) {
      return make_error(ErrorCode::kCorruption, "file is shorter than size={}: path={}", size,
                        path);
    }
    TDB_TRY(sink(part));
  }
  return {};
}

}  // namespace

std::uint64_t SnapshotManifest::get_total_bytes() const {
  std::uint64_t total_bytes = 0;
  for (const txn::SnapshotFile& file : files) {
    total_bytes += file.size;
  }
  return total_bytes;
}

Result<void> write_snapshot_archive(Runtime& runtime, FileSystem& file_system,
                                    const SnapshotManifest& manifest, const std::string& directory,
                                    const ByteSink& sink) {
  ArchiveHash hash;
  const ByteSink hashing_sink = [&](std::string_view part) {
    hash.add_bytes(part);
    return sink(part);
  };
  TDB_TRY(hashing_sink(
      fmt::format("{}{}\n{}\n", kFormatName, kFormatVersion, encode_manifest(manifest))));
  for (const txn::SnapshotFile& file : manifest.files) {
    TDB_TRY(copy_file_prefix(runtime, file_system, directory + "/" + file.name, file.size,
                             hashing_sink));
  }
  return sink(hash.encode_digest());
}

SnapshotArchiveReader::SnapshotArchiveReader(ByteSource source)
    : source_(std::move(source)), hash_(std::make_unique<ArchiveHash>()) {}

SnapshotArchiveReader::~SnapshotArchiveReader() = default;

Result<SnapshotManifest> SnapshotArchiveReader::read_manifest() {
  TDB_ASSIGN(const std::string format_line, read_line(kMaxFormatLineBytes));
  std::uint32_t version = 0;
  if (!format_line.starts_with(kFormatName) ||
      !absl::SimpleAtoi(format_line.substr(kFormatName.size()), &version)) {
    return make_damage_error("it was not written by `snapshot create`");
  }
  if (version == 0 || version > kFormatVersion) {
    return make_damage_error(
        fmt::format("unknown format: version={} max_version={}", version, kFormatVersion));
  }
  TDB_ASSIGN(const std::string manifest_line, read_line(kMaxManifestBytes));
  TDB_ASSIGN(manifest_, decode_manifest(manifest_line));
  return manifest_;
}

Result<void> SnapshotArchiveReader::extract_files(Runtime& runtime, const FileOpener& open_file) {
  for (const txn::SnapshotFile& entry : manifest_.files) {
    TDB_ASSIGN(const auto file, open_file(entry.name));
    std::string batch;
    for (std::uint64_t offset = 0; offset < entry.size; offset += batch.size()) {
      batch.clear();
      TDB_TRY(read_bytes(std::min(kBatchBytes, entry.size - offset), [&](auto part) {
        batch += part;
        return Result<void>();
      }));
      TDB_TRY(runtime.run_blocking([&] { return file->write_at(offset, batch); }));
    }
    TDB_TRY(runtime.run_blocking([&] { return file->sync(); }));
  }
  return check_hash();
}

Result<void> SnapshotArchiveReader::skip_files() {
  TDB_TRY(read_bytes(manifest_.get_total_bytes(), [](auto /*part*/) { return Result<void>(); }));
  return check_hash();
}

Result<std::string_view> SnapshotArchiveReader::peek_bytes() {
  if (buffer_offset_ == buffer_.size()) {
    TDB_ASSIGN(buffer_, source_());
    buffer_offset_ = 0;
    if (buffer_.empty()) {
      return make_damage_error("it is truncated");
    }
  }
  return std::string_view(buffer_).substr(buffer_offset_);
}

// Returns the line with its line feed, or its first `max_bytes`.
Result<std::string> SnapshotArchiveReader::read_line(std::size_t max_bytes) {
  std::string line;
  while (!line.ends_with('\n') && line.size() < max_bytes) {
    TDB_ASSIGN(std::string_view part, peek_bytes());
    part = part.substr(0, max_bytes - line.size());
    part = part.substr(0, std::min(part.find('\n'), part.size()) + 1);
    line += part;
    hash_->add_bytes(part);
    buffer_offset_ += part.size();
  }
  return line;
}

Result<void> SnapshotArchiveReader::read_bytes(std::uint64_t byte_count, const ByteSink& sink) {
  while (byte_count > 0) {
    TDB_ASSIGN(std::string_view part, peek_bytes());
    part = part.substr(0, byte_count);
    hash_->add_bytes(part);
    TDB_TRY(sink(part));
    buffer_offset_ += part.size();
    byte_count -= part.size();
  }
  return {};
}

Result<void> SnapshotArchiveReader::check_hash() {
  const std::string expected = hash_->encode_digest();
  std::string stored;
  TDB_TRY(read_bytes(expected.size(), [&](auto part) {
    stored += part;
    return Result<void>();
  }));
  if (stored != expected) {
    return make_damage_error("its checksum does not match");
  }
  return {};
}

Result<void> copy_snapshot_files(Runtime& runtime, FileSystem& file_system,
                                 const SnapshotManifest& manifest, const std::string& directory,
                                 const SnapshotArchiveReader::FileOpener& open_file) {
  for (const txn::SnapshotFile& entry : manifest.files) {
    TDB_ASSIGN(const auto file, open_file(entry.name));
    std::uint64_t offset = 0;
    const auto write_part = [&](std::string_view part) {
      return runtime.run_blocking(
          [&] { return file->write_at(std::exchange(offset, offset + part.size()), part); });
    };
    TDB_TRY(copy_file_prefix(runtime, file_system, directory + "/" + entry.name, entry.size,
                             write_part));
    TDB_TRY(runtime.run_blocking([&] { return file->sync(); }));
  }
  return {};
}

}  // namespace tenantdb::server
