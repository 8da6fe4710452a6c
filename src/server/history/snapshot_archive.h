#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "server/admin/protocol.h"
#include "txn/account.h"

// The file that `snapshot create` writes: a line with the format's name and version, a line with
// the JSON manifest, the bytes of each file that it lists, and the XXH3-64 hash of all that.
namespace tenantdb::server {

struct SnapshotManifest {
  std::string account_name;
  AccountId account_id{};
  changelog::Head head;
  WallTime time;          // Of the last commit.
  json::array databases;  // For people and scripts.
  std::vector<txn::SnapshotFile> files;
  // If set, the change logs are omitted because of this error.
  std::optional<std::string> log_damage;

  std::uint64_t get_total_bytes() const;
};

using ByteSink = std::function<Result<void>(std::string_view part)>;
// Returns "" at the end.
using ByteSource = std::function<Result<std::string>()>;

// The manifest's files are in `directory`.
Result<void> write_snapshot_archive(Runtime& runtime, FileSystem& file_system,
                                    const SnapshotManifest& manifest, const std::string& directory,
                                    const ByteSink& sink);

class ArchiveHash;

// Damage and truncation are kCorruption.
class SnapshotArchiveReader {
 public:
  using FileOpener = std::function<Result<std::unique_ptr<File>>(const std::string& name)>;

  explicit SnapshotArchiveReader(ByteSource source);
  ~SnapshotArchiveReader();

  // Call this first. The files' names are relative paths without "..".
  Result<SnapshotManifest> read_manifest();
  // Each of these two reads the rest of the archive and checks its hash.
  Result<void> extract_files(Runtime& runtime, const FileOpener& open_file);  // Syncs them.
  Result<void> skip_files();

 private:
  Result<std::string_view> peek_bytes();
  Result<std::string> read_line(std::size_t max_bytes);
  Result<void> read_bytes(std::uint64_t byte_count, const ByteSink& sink);
  Result<void> check_hash();

  const ByteSource source_;
  const std::unique_ptr<ArchiveHash> hash_;
  std::string buffer_;
  std::size_t buffer_offset_ = 0;
  SnapshotManifest manifest_;
};

// Copies the manifest's files from `directory` as extract_files() does from an archive.
Result<void> copy_snapshot_files(Runtime& runtime, FileSystem& file_system,
                                 const SnapshotManifest& manifest, const std::string& directory,
                                 const SnapshotArchiveReader::FileOpener& open_file);

}  // namespace tenantdb::server
