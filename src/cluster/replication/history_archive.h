#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "txn/account.h"

namespace tenantdb::cluster {

// The end of an account's archived history.
struct ArchivedState {
  changelog::Head end;
  Epoch epoch{};  // In which the ownership that archived `end` began.
  WallTime time;  // Of `end`.
  // The archive has all commits after this one. Only a snapshot has the effects of earlier ones.
  Sequence log_start{};
  Sequence snapshot{};                      // The last commit of the latest snapshot, or 0.
  std::vector<changelog::Head> gap_starts;  // The last commit before each gap, ascending.
};

// A snapshot can be ahead of all uploaded commits. kLog then ignores it if it can.
enum class ArchiveEnd : std::uint8_t { kLog, kLogOrSnapshot };

// Lets a new copy do without the history that the archive holds; see journal/archive.md.
// Thread-safe.
class HistoryArchive {
 public:
  // Returns commits of the local copy `key` that this server and the one at `peer_address` have
  // both found in the archive, or an empty range. Waits no longer than it would take to copy them.
  virtual txn::SequenceRange find_omittable_range(txn::CopyKey key, const std::string& peer_address,
                                                  absl::FunctionRef<bool()> is_cancelled) = 0;
  // Creates the copy `key` with the label `metadata` from the account's latest archived state.
  // `servers` may have owned it recently. Fails with kNotFound if that state is before
  // `min_sequence`. After an error, the caller deletes the copy.
  virtual Result<std::shared_ptr<txn::Account>> restore_copy(
      txn::CopyKey key, const std::string& metadata, const std::vector<std::string>& servers,
      Sequence min_sequence, const std::function<Result<void>()>& check_cancelled) = 0;
  // The last commit that restore_copy() would restore now. Fails if `copy` lacks that commit, or if
  // the archive does not answer in time.
  virtual Result<Sequence> find_restorable_sequence(txn::Account& copy,
                                                    const std::vector<std::string>& servers,
                                                    Sequence min_sequence) = 0;
  // If a gap follows the snapshot, `snapshot` is 0 for kLog, and kLogOrSnapshot ends before the
  // gap. Fails with kNotFound if the archive has no commit, with kUnavailable if it cannot be
  // listed, and with kAborted if it can, but a read fails.
  virtual Result<ArchivedState> find_state(AccountId account,
                                           const std::vector<std::string>& servers,
                                           ArchiveEnd end) = 0;
  // Makes the log of `copy` end in `target`, with the archived commits after its committed ones.
  // Changes nothing unless those lead to `target`. With `keeps_tail`, they must follow its whole
  // log. Fails with kNoSpace if they do not fit on the disk. The result is durable.
  virtual Result<void> extend_copy(txn::Account& copy, const std::vector<std::string>& servers,
                                   const changelog::Head& target, bool keeps_tail) = 0;
  // As Account::find_head(), but also for commits that only the archive has. kNotFound means that
  // both have removed the commit.
  virtual Result<changelog::Head> find_head(txn::Account& copy, Sequence sequence) = 0;

 protected:
  ~HistoryArchive() = default;
};

}  // namespace tenantdb::cluster
