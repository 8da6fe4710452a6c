#include "server/history/uploaded_snapshot.h"

#include "cluster/directory/copy_label.h"
#include "server/history/copy_loader.h"

namespace tenantdb::server {

UploadedSnapshot::UploadedSnapshot(const ServerParts& server)
    : server_(server),
      directory_(
          fmt::format("{}/{:016x}", server.upload_directory, server.runtime.generate_random())) {}

UploadedSnapshot::~UploadedSnapshot() {
  // The next start removes what remains.
  std::ignore = remove_tree(server_.file_system, directory_);
  if (scratch_copy_) {
    std::ignore = server_.store.delete_copy(scratch_copy_->get_key());
  }
}

Result<SnapshotManifest> UploadedSnapshot::receive_files(Request& request) {
  SnapshotArchiveReader archive([&request] { return request.read_attachment_part(); });
  TDB_ASSIGN(SnapshotManifest manifest, archive.read_manifest());
  if (const auto last = find_number(request.get_parameters(), "last_attached_sequence");
      last > to_number(manifest.head.sequence)) {
    TDB_TRY(replay_records(archive, manifest, Sequence{*last}));
    return manifest;
  }
  TDB_ASSIGN(const auto reservation,
             server_.store.reserve_disk(manifest.get_total_bytes(), manifest.files.size()));
  TDB_TRY(archive.extract_files(
      server_.runtime, [this](const std::string& name) -> Result<std::unique_ptr<File>> {
        const std::string path = directory_ + "/" + name;
        TDB_TRY(create_directories(server_.file_system, get_parent_path(path)));
        return server_.file_system.open_file(path, {OpenMode::kTruncate});
      }));
  return manifest;
}

// Only a copy in the store can apply staged transactions. It has the label of an account whose
// creation has not succeeded, so it never gets a role.
Result<void> UploadedSnapshot::replay_records(SnapshotArchiveReader& archive,
                                              SnapshotManifest& manifest, Sequence last) {
  const txn::CopyKey key{AccountId{server_.runtime.generate_random()},
                         CopyId{server_.runtime.generate_random()}};
  const cluster::AccountRecord draft{
      .name = manifest.account_name, .id = key.account, .owner = {server_.name, key.copy}};
  TDB_ASSIGN(scratch_copy_,
             server_.store.create_copy(key, {.metadata = cluster::encode_label({draft.name, draft}),
                                             .snapshot_head = manifest.head}));
  TDB_TRY(install_archive(server_, archive, manifest, *scratch_copy_));
  TDB_TRY(archive.read_records(last, std::bind_front(apply_records, std::ref(*scratch_copy_))));
  TDB_ASSIGN(replayed_files_, scratch_copy_->create_snapshot(txn::SnapshotScope::kTablesOnly));
  manifest.head = replayed_files_->get_contents().head;
  manifest.time = replayed_files_->get_contents().time;
  return {};
}

}  // namespace tenantdb::server
