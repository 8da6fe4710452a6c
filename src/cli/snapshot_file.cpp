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
  TDB_ASSIGN(const auto file, get_posix_file_system().open_file(path, {}));
  Result<server::SnapshotManifest> manifest = check_archive(*file);
  if (!manifest) {
    return make_error(manifest.error().code, "{}: {}", path, manifest.error().message);
  }
  TDB_ASSIGN(const std::uint64_t size, file->get_size());
  return SnapshotFile{{{path, 0, size}}, std::move(*manifest)};
}

Result<bool> continues_snapshot(const ClusterClient& cluster, const cluster::AccountRecord& account,
                                const server::SnapshotManifest& manifest) {
  if (account.id == manifest.account_id) {
    return true;
  }
  const std::uint64_t sequence = to_number(manifest.head.sequence);
  TDB_ASSIGN(const OwnerResponse status, cluster.call_owner(account.name, {"account/show"}));
  if (server::get_number(status.body, "sequence") < sequence) {
    return false;
  }
  TDB_ASSIGN(const OwnerResponse head,
             cluster.call_owner(account.name, {"history/hash", {{"sequence", sequence}}}));
  return server::get_text(head.body, "hash") == fmt::format("{:016x}", manifest.head.hash);
}

}  // namespace tenantdb::cli
