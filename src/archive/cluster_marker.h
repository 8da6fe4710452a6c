#pragma once

#include "archive/repository.h"
#include "cluster/directory/directory.h"

namespace tenantdb::archive {

// Holds the cluster's identifier for the archive at `url`.
std::string make_directory_key(const std::string& url);
// Returns this cluster's identifier for the archive at `url`. Writes
// the marker only if the directory shows that no server has done so.
Result<std::string> join_archive(Repository& repository, cluster::Directory& directory,
                                 const std::string& url);
// Restores the directory's entry after a rebuild.
Result<void> publish_cluster_id(Runtime& runtime, cluster::Directory& directory,
                                const std::string& url, const std::string& cluster_id);
// As Repository::check_marker(), but replaces a damaged marker. A missing one is never written,
// since the archive may not be mounted. Requires: `server` has joined the archive.
Result<void> check_and_repair_marker(Repository& repository, const std::string& server);

}  // namespace tenantdb::archive
