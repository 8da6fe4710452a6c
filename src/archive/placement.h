#pragma once

#include "archive/repository.h"
#include "cluster/directory/records.h"

// An account's number of copies. One that has always had the default has no such object.
namespace tenantdb::archive {

// Empty for the default placement.
std::string encode_placement(const cluster::AccountRecord& record);
// Makes `placement` the latest one of `listing`, unless it is that already and intact.
Result<void> update_placement(Repository& repository, const Origin& origin,
                              const AccountListing& listing, const std::string& placement);
// Empty if there is none.
std::string find_placement_key(const AccountListing& listing);
// Returns 0, the default, for an empty `key` or a damaged object.
Result<int> read_copy_count(Repository& repository, const std::string& key);

}  // namespace tenantdb::archive
