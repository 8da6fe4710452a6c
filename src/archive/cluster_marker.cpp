#include "archive/cluster_marker.h"

#include "archive/server_state.h"
#include "base/hash.h"
#include "base/log.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::archive {
namespace {

constexpr Duration kDirectoryTimeout = 2s;
// Precedes the identifier in the directory until the marker has been written.
constexpr std::string_view kPendingPrefix = "pending ";

// Returns the key's value, which is `value` unless the key existed.
Result<std::string> create_entry(Runtime& runtime, cluster::Directory& directory,
                                 const std::string& key, const std::string& value) {
  TDB_ASSIGN(const cluster::DirectoryOutcome outcome,
             directory.commit({.conditions = {{key}}, .writes = {{key, value}}},
                              runtime.now() + kDirectoryTimeout));
  return outcome.applied ? value : outcome.current_entries.front().value;
}

}  // namespace

std::string make_directory_key(const std::string& url) {
  return fmt::format("{}{:016x}", cluster::kArchivePrefix, compute_hash64(url));
}

Result<std::string> join_archive(Repository& repository, cluster::Directory& directory,
                                 const std::string& url) {
  Runtime& runtime = repository.get_runtime();
  const std::string key = make_directory_key(url);
  TDB_ASSIGN(std::string cluster_id,
             create_entry(runtime, directory, key,
                          fmt::format("{}{:016x}", kPendingPrefix, runtime.generate_random())));
  if (cluster_id.starts_with(kPendingPrefix)) {
    cluster_id.erase(0, kPendingPrefix.size());
    if (repository.read_object(kMarkerKey).has_error(ErrorCode::kNotFound)) {
      TDB_TRY(repository.put_object(kMarkerKey, repository.encode_block(cluster_id, kMarkerKey)));
    }
    TDB_TRY(repository.check_marker(cluster_id));
    TDB_TRY(directory.commit({.writes = {{key, cluster_id}}}, runtime.now() + kDirectoryTimeout));
  }
  TDB_TRY(repository.check_marker(cluster_id));
  return cluster_id;
}

Result<void> check_and_repair_marker(Repository& repository, const std::string& server) {
  Result<void> result = repository.check_marker();
  if (!result.has_error(ErrorCode::kCorruption)) {
    return result;
  }
  TDB_TRY(read_server_state(repository, server));  // Fails if the encryption key is wrong.
  log_warning("replacing the archive's marker: error={}", result.error().message);
  return repository.put_and_verify(
      kMarkerKey, repository.encode_block(repository.get_cluster_id(), kMarkerKey));
}

Result<void> publish_cluster_id(Runtime& runtime, cluster::Directory& directory,
                                const std::string& url, const std::string& cluster_id) {
  const std::string key = make_directory_key(url);
  TDB_ASSIGN(const auto entries, directory.get_entries({key}, runtime.now() + kDirectoryTimeout));
  // A new server may have proposed another identifier, which the marker then refuses.
  if (const cluster::DirectoryEntry& entry = entries.front();
      entry.revision == cluster::kAbsent || entry.value.starts_with(kPendingPrefix)) {
    TDB_TRY(directory.commit({.conditions = {{key, entry.revision}}, .writes = {{key, cluster_id}}},
                             runtime.now() + kDirectoryTimeout));
  }
  return {};
}

}  // namespace tenantdb::archive
