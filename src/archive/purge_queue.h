#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/directory/directory.h"

// The purges that the directory holds until an archive has their tombstones. Servers use several
// archives while the URL changes, so the first server that takes a purge queues it for the others.
namespace tenantdb::archive {

struct QueuedPurge {
  AccountId account{};
  std::string key;
};

// Those for any archive, and those for the one at `url`.
Result<std::vector<QueuedPurge>> list_queued_purges(cluster::Directory& directory,
                                                    const std::string& url, TimePoint deadline);
// Requires: the archive at `url` has the tombstone.
Result<void> complete_purge(cluster::Directory& directory, const std::string& url,
                            const QueuedPurge& purge, TimePoint deadline);

}  // namespace tenantdb::archive
