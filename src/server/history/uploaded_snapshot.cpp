#include "server/history/uploaded_snapshot.h"

#include "archive/snapshots.h"

namespace tenantdb::server {

UploadedSnapshot::UploadedSnapshot(const ServerParts& server)
    : server_(server),
      directory_(
          fmt::format("{}/{:016x}", server.upload_directory, server.runtime.generate_random())) {}

UploadedSnapshot::~UploadedSnapshot() {
  (void)remove_tree(server_.file_system, directory_);  // The next start removes what remains.
}

Result<SnapshotManifest> UploadedSnapshot::receive_files(Request& request) {
  SnapshotArchiveReader archive([&request] { return request.read_attachment_part(); });
  TDB_ASSIGN(SnapshotManifest manifest, archive.read_manifest());
  TDB_ASSIGN(const auto reservation,
             server_.store.reserve_disk(manifest.get_total_bytes(), manifest.files.size()));
  TDB_TRY(archive.extract_files(server_.runtime,
                                std::bind_front(&UploadedSnapshot::create_file, this)));
  TDB_TRY(server_.store.verify_snapshot(directory_, manifest.head));
  return manifest;
}

Result<void> UploadedSnapshot::download_files(archive::Repository& repository,
                                              const archive::Snapshot& snapshot,
                                              const Request& request) {
  TDB_ASSIGN(const archive::SnapshotManifest manifest,
             archive::read_manifest(repository, snapshot));
  TDB_ASSIGN(const auto reservation,
             server_.store.reserve_disk(manifest.get_total_bytes(), manifest.files.size()));
  return archive::download_snapshot(repository, snapshot,
                                    std::bind_front(&UploadedSnapshot::create_file, this),
                                    [&] { return request.check_connected(); });
}

Result<std::unique_ptr<File>> UploadedSnapshot::create_file(const std::string& name) {
  const std::string path = directory_ + "/" + name;
  TDB_TRY(create_directories(server_.file_system, get_parent_path(path)));
  return server_.file_system.open_file(path, {OpenMode::kTruncate});
}

}  // namespace tenantdb::server
