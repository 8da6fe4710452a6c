#pragma once

#include <string>

#include "archive/layout.h"
#include "server/admin/request.h"
#include "server/history/snapshot_archive.h"

namespace tenantdb::server {

// The files of a request's snapshot, or of an archived one, in a directory that the destructor
// removes. It blocks in system calls.
class UploadedSnapshot {
 public:
  explicit UploadedSnapshot(const ServerParts& server);
  UploadedSnapshot(const UploadedSnapshot&) = delete;
  ~UploadedSnapshot();

  // Fails unless a restore would accept the files.
  Result<SnapshotManifest> receive_files(Request& request);
  Result<void> download_files(archive::Repository& repository, const archive::Snapshot& snapshot,
                              const Request& request);
  const std::string& get_directory() const { return directory_; }

 private:
  Result<std::unique_ptr<File>> create_file(const std::string& name);

  const ServerParts& server_;
  const std::string directory_;
};

}  // namespace tenantdb::server
