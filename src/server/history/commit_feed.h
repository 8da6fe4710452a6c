#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "txn/account.h"

namespace tenantdb::server {

// A replay includes the commits that are within both bounds.
struct ReplayTarget {
  Sequence sequence{};
  WallTime time = WallTime::max();
};

// Passes the records of `stream` up to `target` to `sink`, in batches. Requires: the stream's
// account has applied `target.sequence`.
Result<void> feed_commits(txn::CommitStream& stream, const ReplayTarget& target,
                          absl::FunctionRef<Result<void>(std::string_view records)> sink);

}  // namespace tenantdb::server
