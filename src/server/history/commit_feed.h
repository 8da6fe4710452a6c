#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <string_view>

#include "archive/account_history.h"
#include "server/admin/request.h"

namespace tenantdb::server {

archive::AccountHistory open_history(const ServerParts& server, const LocalCopy& copy);

// An account's applied commits in order, up to successive targets. It pins those that it has not
// read yet.
class CommitFeed {
 public:
  // kNotFound if the commit after `after` is no longer retained.
  static Result<CommitFeed> open(archive::AccountHistory& history, Sequence after);
  // The same for the commits after a snapshot file, with an error that names the remedy.
  static Result<CommitFeed> open_after_snapshot(archive::AccountHistory& history, Sequence after);

  // The last commit that has been fed completely.
  Sequence get_sequence() const { return sequence_; }
  // Passes the records up to `target` to `sink`, in batches. Requires: the account has applied
  // `target`.
  Result<void> feed_commits(Sequence target,
                            absl::FunctionRef<Result<void>(std::string_view records)> sink);

 private:
  CommitFeed(std::unique_ptr<txn::CommitStream> stream, Sequence sequence)
      : stream_(std::move(stream)), sequence_(sequence) {}

  // Advances `sequence_` over the pending records within `target`, and returns their size.
  std::size_t take_records(Sequence target);

  std::unique_ptr<txn::CommitStream> stream_;
  Sequence sequence_;
  std::string pending_;  // Read from `stream_` and not yet fed.
};

}  // namespace tenantdb::server
