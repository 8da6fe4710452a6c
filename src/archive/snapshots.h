#pragma once

#include <functional>

#include "archive/repository.h"
#include "txn/account.h"

// A snapshot holds an account's tables in parts of equal size. Its manifest is written last.
namespace tenantdb::archive {

struct SnapshotManifest {
  std::string account_name;
  std::vector<txn::SnapshotFile> files;

  std::uint64_t get_total_bytes() const;
};

using FileOpener = std::function<Result<std::unique_ptr<File>>(const std::string& name)>;
// Called between parts. An error ends the transfer.
using CancellationCheck = std::function<Result<void>()>;

struct SnapshotUpload {
  Origin origin;
  std::string account_name;
  const txn::FileSnapshot& files;
  std::size_t part_bytes = 0;
};

Result<void> write_snapshot(Repository& repository, FileSystem& file_system,
                            const SnapshotUpload& upload, const CancellationCheck& check_cancelled);
Result<SnapshotManifest> read_manifest(Repository& repository, const Snapshot& snapshot);
// Writes and syncs the files.
Result<void> download_snapshot(Repository& repository, const Snapshot& snapshot,
                               const FileOpener& open_file,
                               const CancellationCheck& check_cancelled);

}  // namespace tenantdb::archive
