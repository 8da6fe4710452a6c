#include "cli/snapshot_file.h"

namespace tenantdb::cli {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;

Result<server::SnapshotManifest> check_archive(File& file) {
  std::uint64_t offset = 0;
  server::SnapshotArchiveReader archive([&]() -> Result<std::string> {
    std::string part(kReadBytes, '\0');
    TDB_ASSIGN(const std::size_t byte_count, file.read_at(offset, part));
    offset += byte_count;
    part.resize(byte_count);
    return part;
  });
  TDB_ASSIGN(server::SnapshotManifest manifest, archive.read_manifest());
  TDB_TRY(archive.skip_files());
  return manifest;
}

}  // namespace

Result<SnapshotFile> open_snapshot_file(const std::string& path) {
  TDB_ASSIGN(auto file, get_posix_file_system().open_file(path, {}));
  Result<server::SnapshotManifest> manifest = check_archive(*file);
  if (!manifest) {
    return make_error(manifest.error().code, "{}: {}", path, manifest.error().message);
  }
  return SnapshotFile{std::move(file), std::move(*manifest)};
}

Result<bool> continues_snapshot(const ClusterClient& cluster, const cluster::AccountRecord& account,
                                const server::SnapshotManifest& manifest) {
  if (account.id == manifest.account_id) {
    return true;
  }
  const boost::json::object parameters = {{"snapshot_account_id", to_number(manifest.account_id)},
                                          {"sequence", to_number(manifest.head.sequence)},
                                          {"hash", manifest.head.hash}};
  TDB_ASSIGN(const OwnerResponse response,
             cluster.call_owner(account.name, {"snapshot/match", parameters}));
  return server::get_flag(response.body, "is_match");
}

}  // namespace tenantdb::cli
