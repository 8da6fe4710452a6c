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

  // Fails unless a restore would accept the files.
  Result<SnapshotManifest> receive_files(Request& request);
  const std::string& get_directory() const { return directory_; }

 private:
  const ServerParts& server_;
  const std::string directory_;
};

}  // namespace tenantdb::server
