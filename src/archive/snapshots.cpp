#include "archive/snapshots.h"

#include "archive/archive.pb.h"

namespace tenantdb::archive {

std::uint64_t SnapshotManifest::get_total_bytes() const {
  std::uint64_t byte_count = 0;
  for (const txn::SnapshotFile& file : files) {
    byte_count += file.size;
  }
  return byte_count;
}

Result<void> write_snapshot(Repository& repository, FileSystem& file_system,
                            const SnapshotUpload& upload,
                            const CancellationCheck& check_cancelled) {
  Runtime& runtime = repository.get_runtime();
  Snapshot snapshot{.origin = upload.origin,
                    .head = upload.files.get_contents().head,
                    .time = upload.files.get_contents().time,
                    .upload_time = runtime.get_wall_time(),
                    .id = runtime.generate_random()};
  std::string part;
  const auto write_part = [&]() -> Result<void> {
    TDB_TRY(check_cancelled());
    const std::string key = snapshot.get_part_key(snapshot.part_count++);
    const std::string block = repository.encode_block(std::exchange(part, {}), key);
    snapshot.part_bytes += block.size();
    return repository.put_and_verify(key, block);
  };

  stored::SnapshotManifest manifest;
  manifest.set_account_name(upload.account_name);
  for (const txn::SnapshotFile& source : upload.files.get_files()) {
    stored::SnapshotManifest::File& entry = *manifest.add_files();
    entry.set_name(source.name);
    entry.set_size(source.size);
    const std::string path = upload.files.get_directory() + "/" + source.name;
    for (std::uint64_t offset = 0; offset < source.size;) {
      const std::size_t size = std::min(source.size - offset, upload.part_bytes - part.size());
      TDB_ASSIGN(const std::size_t byte_count, runtime.run_blocking([&]() -> Result<std::size_t> {
        TDB_ASSIGN(const auto file, file_system.open_file(path, {.reads_ahead = false}));
        part.resize(part.size() + size);
        return file_system.read_in_background(*file, offset, std::span(part).last(size));
      }));
      if (byte_count != size) {
        return make_error(ErrorCode::kIoError, "a snapshot file is truncated: path={}", path);
      }
      offset += size;
      if (part.size() == upload.part_bytes) {
        TDB_TRY(write_part());
      }
    }
  }
  if (!part.empty()) {
    TDB_TRY(write_part());
  }
  const std::string key = snapshot.get_key();
  TDB_TRY(
      repository.put_and_verify(key, repository.encode_block(manifest.SerializeAsString(), key)));
  return repository.put_marker(
      make_upload_marker(upload.origin.timeline, snapshot.head.sequence, key)
          .get_key(upload.origin.account));
}

Result<SnapshotManifest> read_manifest(Repository& repository, const Snapshot& snapshot) {
  const std::string key = snapshot.get_key();
  TDB_ASSIGN(const auto message, repository.read_message<stored::SnapshotManifest>(key, {}, key));
  SnapshotManifest manifest{message.account_name()};
  for (const stored::SnapshotManifest::File& file : message.files()) {
    if (file.name().starts_with('/') || file.name().find("..") != std::string::npos) {
      return make_error(ErrorCode::kCorruption, "invalid file name in a snapshot: key={} name={}",
                        key, file.name());
    }
    manifest.files.push_back({file.name(), file.size()});
  }
  return manifest;
}

Result<void> download_snapshot(Repository& repository, const Snapshot& snapshot,
                               const FileOpener& open_file,
                               const CancellationCheck& check_cancelled) {
  Runtime& runtime = repository.get_runtime();
  TDB_ASSIGN(const SnapshotManifest manifest, read_manifest(repository, snapshot));
  std::string part;
  std::string_view unwritten;
  std::uint64_t part_index = 0;
  for (const txn::SnapshotFile& target : manifest.files) {
    TDB_ASSIGN(const auto file, open_file(target.name));
    for (std::uint64_t offset = 0; offset < target.size;) {
      if (unwritten.empty()) {
        TDB_TRY(check_cancelled());
        TDB_ASSIGN(part, repository.read_object(snapshot.get_part_key(part_index++)));
        unwritten = part;
      }
      const std::string_view bytes = unwritten.substr(0, target.size - offset);
      TDB_TRY(runtime.run_blocking([&] { return file->write_at(offset, bytes); }));
      unwritten.remove_prefix(bytes.size());
      offset += bytes.size();
    }
    TDB_TRY(runtime.run_blocking([&] { return file->sync(); }));
  }
  return {};
}

}  // namespace tenantdb::archive
