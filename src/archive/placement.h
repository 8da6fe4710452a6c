#pragma once

#include "archive/repository.h"
#include "cluster/directory/records.h"

// An account's number of copies and required labels, which `restore --all` needs before it chooses
// a server. An account that has always had the default placement has no such object.
namespace tenantdb::archive {

// Empty for the default placement.
std::string encode_placement(const cluster::AccountRecord& record);
// Makes `placement` the latest one of `listing`, unless it is that already and intact.
Result<void> update_placement(Repository& repository, const Origin& origin,
                              const AccountListing& listing, const std::string& placement);
// Empty if there is none.
std::string find_placement_key(const AccountListing& listing);
// An empty `key` yields the default placement.
Result<cluster::PlacementChange> read_placement(Repository& repository, const std::string& key);

}  // namespace tenantdb::archive
