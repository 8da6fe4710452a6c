#include "server/history/copy_loader.h"

namespace tenantdb::server {
namespace {

Result<void> install_files(const ServerParts& server, const SnapshotManifest& manifest,
                           txn::Account& copy, absl::FunctionRef<Result<void>()> write_files) {
  {
    TDB_ASSIGN(const auto reservation,
               server.store.reserve_disk(manifest.get_total_bytes(), manifest.files.size()));
    TDB_TRY(write_files());
  }
  return copy.install_snapshot();
}

}  // namespace

Result<void> install_archive(const ServerParts& server, SnapshotArchiveReader& archive,
                             const SnapshotManifest& manifest, txn::Account& copy) {
  return install_files(server, manifest, copy, [&] {
    return archive.extract_files(server.runtime,
                                 std::bind_front(&txn::Account::open_snapshot_file, &copy));
  });
}

Result<void> install_dropped_snapshot(const ServerParts& server, const DroppedSnapshot& snapshot,
                                      txn::Account& copy) {
  return install_files(server, snapshot.manifest, copy, [&]() -> Result<void> {
    for (const txn::SnapshotFile& entry : snapshot.manifest.files) {
      TDB_ASSIGN(const auto file, copy.open_snapshot_file(entry.name));
      std::uint64_t offset = 0;
      TDB_TRY(read_snapshot_file(server.runtime, server.store.get_file_system(), snapshot.directory,
                                 entry, [&](std::string_view part) {
                                   return server.runtime.run_blocking([&] {
                                     return file->write_at(
                                         std::exchange(offset, offset + part.size()), part);
                                   });
                                 }));
      TDB_TRY(server.runtime.run_blocking([&] { return file->sync(); }));
    }
    return {};
  });
}

Result<void> apply_records(txn::Account& copy, std::string_view records) {
  TDB_TRY(copy.append_records(records));
  const Sequence sequence = copy.get_progress().sequenced.sequence;
  copy.commit_through(sequence);
  return copy.wait_until_applied(sequence, kNoDeadline);
}

}  // namespace tenantdb::server
