#include "archive/purge_queue.h"

#include <absl/strings/numbers.h>

#include "archive/cluster_marker.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::archive {
namespace {

std::string get_queue_prefix(const std::string& archive_key) {
  return fmt::format("archive-erasures/{}/", archive_key.substr(cluster::kArchivePrefix.size()));
}

}  // namespace

Result<std::vector<QueuedPurge>> list_queued_purges(cluster::Directory& directory,
                                                    const std::string& url, TimePoint deadline) {
  std::vector<QueuedPurge> purges;
  for (const std::string& prefix :
       {std::string(cluster::kErasurePrefix), get_queue_prefix(make_directory_key(url))}) {
    TDB_ASSIGN(const auto entries, cluster::Registry(directory).list_entries(prefix, deadline));
    for (const cluster::DirectoryEntry& entry : entries) {
      if (std::uint64_t id = 0; absl::SimpleHexAtoi(entry.key.substr(prefix.size()), &id)) {
        purges.push_back({AccountId{id}, entry.key});
      }
    }
  }
  return purges;
}

// An archive that has the account was in the directory before the purge.
Result<void> complete_purge(cluster::Directory& directory, const std::string& url,
                            const QueuedPurge& purge, TimePoint deadline) {
  cluster::DirectoryTransaction transaction{.writes = {{purge.key, std::nullopt}}};
  if (purge.key.starts_with(cluster::kErasurePrefix)) {
    TDB_ASSIGN(const auto archives,
               cluster::Registry(directory).list_entries(cluster::kArchivePrefix, deadline));
    for (const cluster::DirectoryEntry& archive : archives) {
      if (archive.key != make_directory_key(url)) {
        transaction.writes.push_back(
            {fmt::format("{}{:016x}", get_queue_prefix(archive.key), to_number(purge.account)),
             std::string()});
      }
    }
  }
  TDB_TRY(directory.commit(transaction, deadline));
  return {};
}

}  // namespace tenantdb::archive
