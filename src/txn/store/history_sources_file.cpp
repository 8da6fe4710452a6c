#include "txn/store/history_sources_file.h"

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint32_t kVersion = 1;

std::string get_path(const std::string& copy_directory) {
  return copy_directory + "/history-sources";
}

}  // namespace

Result<std::optional<HistorySources>> read_history_sources(FileSystem& file_system,
                                                           const std::string& copy_directory) {
  const std::string path = get_path(copy_directory);
  const Result<std::string> contents = read_file(file_system, path);
  if (contents.has_error(ErrorCode::kNotFound)) {
    return std::nullopt;
  }
  TDB_TRY(contents);
  ByteReader reader(*contents);
  if (const auto hash = reader.read_fixed<std::uint64_t>();
      hash != compute_hash64(reader.get_remaining())) {
    return make_error(ErrorCode::kCorruption, "the file is damaged: path={}", path);
  }
  if (const auto version = reader.read_fixed<std::uint32_t>(); version != kVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "unknown storage format: path={} version={} max_version={}", path, version,
                      kVersion);
  }
  return HistorySources{reader.read_fixed<changelog::Head>(), std::string(reader.get_remaining())};
}

Result<void> write_history_sources(FileSystem& file_system, const std::string& copy_directory,
                                   const HistorySources& sources) {
  std::string body;
  append_fixed(body, kVersion);
  append_fixed(body, sources.snapshot_head);
  body += sources.sources;
  std::string contents;
  append_fixed(contents, compute_hash64(body));
  return replace_file(file_system, get_path(copy_directory), contents + body);
}

Result<void> remove_history_sources(FileSystem& file_system, const std::string& copy_directory) {
  return remove_tree(file_system, get_path(copy_directory));
}

}  // namespace tenantdb::txn
