#pragma once

#include "archive/repository.h"

// A second copy of each change of an account's name, which otherwise only a snapshot records.
namespace tenantdb::archive {

struct RecordedName {
  std::string name;
  WallTime time;
};

// Records `current`, with the present as its latest time, unless the last record has its name. The
// first record requires `is_renamed`.
Result<void> update_name_record(Repository& repository, const Origin& origin,
                                const AccountListing& listing, Sequence sequence,
                                const RecordedName& current, bool is_renamed);
// The last record by `time`. nullopt if there is none, or that one is lost.
Result<std::optional<RecordedName>> read_recorded_name(Repository& repository,
                                                       const AccountListing& listing,
                                                       WallTime time);

}  // namespace tenantdb::archive
