#include "wal/end_mark.h"

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::wal {
namespace {

constexpr std::uint32_t kVersion = 1;
// Stored in place of the file's birth time: the first matches every file, and the second none.
constexpr std::uint64_t kAnyBirthTime = 0;
constexpr std::uint64_t kNoBirthTime = 1;

std::string get_mark_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, kEndMarkName);
}

std::string encode_mark(Lsn durable_lsn, std::uint64_t birth_time) {
  std::string bytes(sizeof(std::uint64_t), '\0');
  append_fixed(bytes, kVersion);
  append_fixed(bytes, durable_lsn);
  append_fixed(bytes, birth_time);
  store_fixed(bytes.data(), compute_hash64(std::string_view(bytes).substr(sizeof(std::uint64_t))));
  return bytes;
}

}  // namespace

Result<EndMark> read_end_mark(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_mark_path(directory);
  const Result<std::string> bytes = read_file(file_system, path);
  if (bytes.has_error(ErrorCode::kNotFound)) {
    return EndMark{};
  }
  TDB_TRY(bytes);
  ByteReader reader(*bytes);
  const auto hash = reader.read_fixed<std::uint64_t>();
  if (hash != compute_hash64(reader.get_remaining())) {
    return EndMark{};
  }
  if (const auto version = reader.read_fixed<std::uint32_t>(); version != kVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "unknown WAL format: path={} version={} expected_version={}", path, version,
                      kVersion);
  }
  const auto durable_lsn = reader.read_fixed<Lsn>();
  const auto stored_time = reader.read_fixed<std::uint64_t>();
  TDB_ASSIGN(const std::uint64_t birth_time, file_system.get_birth_time(path));
  return EndMark{durable_lsn, stored_time != kAnyBirthTime && stored_time != birth_time};
}

Result<void> copy_end_mark(FileSystem& file_system, const std::string& source_directory,
                           const std::string& target_directory) {
  TDB_ASSIGN(const EndMark mark, read_end_mark(file_system, source_directory));
  return replace_file(
      file_system, get_mark_path(target_directory),
      encode_mark(mark.durable_lsn, mark.is_copy_of_open_wal ? kNoBirthTime : kAnyBirthTime));
}

Result<EndMarkWriter> EndMarkWriter::open(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_mark_path(directory);
  TDB_ASSIGN(auto file, file_system.open_file(path, {.mode = OpenMode::kOpenOrCreate}));
  TDB_TRY(file_system.sync_directory(directory));
  TDB_ASSIGN(const std::uint64_t birth_time, file_system.get_birth_time(path));
  return EndMarkWriter(std::move(file), birth_time);
}

Result<void> EndMarkWriter::write_mark(Lsn durable_lsn, bool has_stopped) {
  has_written_ = true;
  return file_->write_at(0, encode_mark(durable_lsn, has_stopped ? kAnyBirthTime : birth_time_));
}

}  // namespace tenantdb::wal
