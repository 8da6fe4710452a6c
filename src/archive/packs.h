#pragma once

#include <map>

#include "archive/commit_batch.h"
#include "archive/repository.h"
#include "archive/snapshots.h"

// A pack holds the recent commits of many accounts of one server, until their segments do.
namespace tenantdb::archive {

struct PackEntry {
  std::string account_name;
  Extent extent;
};

// One account's part of a pack.
struct EncodedBatch {
  PackEntry entry;
  std::string block;
  std::size_t record_bytes = 0;  // Before compression.
};

EncodedBatch encode_batch(Repository& repository, const CommitBatch& batch);
// Returns the pack's key.
Result<std::string> write_pack(Repository& repository, std::string_view server,
                               const std::vector<EncodedBatch>& batches);
// nullopt if `key` is not a pack's.
std::optional<WallTime> find_pack_time(const std::string& key);
Result<std::vector<PackEntry>> read_pack_index(Repository& repository, const std::string& key);
// Reads the whole pack, and checks all its blocks.
Result<void> check_pack(Repository& repository, const std::string& key);
// Replaces the pack by one that has only `entries`, and returns its key, or "" if there are none.
Result<std::string> rewrite_pack(Repository& repository, const std::string& key,
                                 const std::vector<PackEntry>& entries);

// The indexes of packs.
struct PackCatalog {
  std::map<AccountId, std::vector<PackEntry>> accounts;
  std::map<std::string, Error> damage;  // By the key of each pack whose index is damaged.
};

// Reads the packs under `prefix` that were written since `start_time`.
Result<PackCatalog> read_pack_catalog(Repository& repository,
                                      const std::string& prefix = kPackPrefix,
                                      WallTime start_time = WallTime::min());

}  // namespace tenantdb::archive
