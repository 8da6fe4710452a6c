#pragma once

#include <string_view>

#include "server/admin/request.h"
#include "server/history/dropped_snapshots.h"
#include "server/history/snapshot_archive.h"

// Fills a new copy, which was created for its snapshot's head, with an earlier state.
namespace tenantdb::server {

// Requires: `manifest` has been read from `archive`.
Result<void> install_archive(const ServerParts& server, SnapshotArchiveReader& archive,
                             const SnapshotManifest& manifest, txn::Account& copy);
Result<void> install_dropped_snapshot(const ServerParts& server, const DroppedSnapshot& snapshot,
                                      txn::Account& copy);
// `records` continue the copy's log. Returns once their complete commits are applied.
Result<void> apply_records(txn::Account& copy, std::string_view records);

}  // namespace tenantdb::server
