#pragma once

#include <memory>
#include <string>

#include "server/history/snapshot_archive.h"

namespace tenantdb::cli {

// A snapshot archive on the operator's machine.
struct SnapshotFile {
  std::unique_ptr<File> file;
  server::SnapshotManifest manifest;
};

// Reads the whole file and checks its hash.
Result<SnapshotFile> open_snapshot_file(const std::string& path);

}  // namespace tenantdb::cli
