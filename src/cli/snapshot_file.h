#pragma once

#include <optional>
#include <string>

#include "cli/cluster_client.h"
#include "server/history/snapshot_archive.h"

namespace tenantdb::cli {

// A snapshot archive on the operator's machine.
struct SnapshotFile {
  bool is_present() const { return !attachment.empty(); }

  Attachment attachment;
  server::SnapshotManifest manifest;
  // From a backup, the change records through this sequence follow the archive.
  std::optional<std::uint64_t> last_attached_sequence;
};

// Reads the whole file and checks its hash.
Result<SnapshotFile> open_snapshot_file(const std::string& path);

// Whether `account` is the one of which the snapshot was taken, or was restored from that one at or
// after the snapshot's commit. Fails if retention has removed the commit that would show it.
Result<bool> continues_snapshot(const ClusterClient& cluster, const cluster::AccountRecord& account,
                                const server::SnapshotManifest& manifest);

}  // namespace tenantdb::cli
