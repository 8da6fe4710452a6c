#pragma once

#include <optional>

#include "archive/account_history.h"
#include "base/result.h"
#include "changelog/record.h"
#include "server/admin/request.h"

namespace tenantdb::server {

// Finds the last commit that an account had made at a given time, or refuses to. Commit times come
// from the owners' wall clocks, so they can contradict the commit order.
class RestorePointSearch {
 public:
  struct Commit {
    Sequence sequence{};
    WallTime time = WallTime::min();
  };

  // The history begins after `start`. Requires: `start.time` is not after `target_time`.
  RestorePointSearch(WallTime target_time, Commit start)
      : target_time_(target_time), last_included_(start), latest_included_(start) {}

  // Call it for each later commit, in order, to the end of the history. `is_restore` marks the
  // first commit of a restored account: the original may have had others before that time.
  Result<void> add_commit(Commit commit, bool is_restore);
  Result<Sequence> finish_search(WallTime now) const;

 private:
  Error make_clock_error(Commit earlier, Commit later) const;

  const WallTime target_time_;
  Commit last_included_;
  Commit latest_included_;  // By time.
  std::optional<Commit> first_excluded_;
};

// Whether a snapshot of `snapshot_account` at `head` shows the account, or one that it was restored
// from.
Result<bool> is_snapshot_of(AccountId account_id, archive::AccountHistory& history,
                            AccountId snapshot_account, changelog::Head head);
// Fails if `history` has another commit at `head.sequence`, as after `account recover`.
Result<void> check_history_continues(archive::AccountHistory& history, changelog::Head head);

// Searches the commits of `history` after `start`. Those through `end.sequence` must be applied,
// and include all up to `end.time`. `history` is null if no change log continues `start`.
Result<Sequence> find_sequence_at(Runtime& runtime, const Request& request,
                                  archive::AccountHistory* history, WallTime time,
                                  RestorePointSearch::Commit start, RestorePointSearch::Commit end);
// The same within all retained history.
Result<Sequence> find_retained_sequence_at(Runtime& runtime, const Request& request,
                                           archive::AccountHistory& history, WallTime time,
                                           RestorePointSearch::Commit end);

}  // namespace tenantdb::server
