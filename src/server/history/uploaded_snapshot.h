#pragma once

#include <string>

#include "server/admin/request.h"
#include "server/history/snapshot_archive.h"

namespace tenantdb::server {

// The files of a request's snapshot archive, in a directory that the destructor removes. It blocks
// in system calls.
class UploadedSnapshot {
 public:
  explicit UploadedSnapshot(const ServerParts& server);
  UploadedSnapshot(const UploadedSnapshot&) = delete;
  ~UploadedSnapshot();

  // If change records follow the archive, the files and the result's head and time include them.
  Result<SnapshotManifest> receive_files(Request& request);
  const std::string& get_directory() const {
    return replayed_files_ ? replayed_files_->get_directory() : directory_;
  }

 private:
  Result<void> replay_records(SnapshotArchiveReader& archive, SnapshotManifest& manifest,
                              Sequence last);

  const ServerParts& server_;
  const std::string directory_;
  std::shared_ptr<txn::Account> scratch_copy_;
  std::unique_ptr<txn::FileSnapshot> replayed_files_;
};

}  // namespace tenantdb::server
