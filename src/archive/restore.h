#pragma once

#include <set>

#include "archive/chain.h"
#include "archive/name_history.h"
#include "archive/snapshots.h"
#include "txn/store.h"

// Rebuilds accounts from an archive alone.
namespace tenantdb::archive {

// What has become of the accounts that replaced a lost one. The last one that applies counts.
enum class SuccessorState : std::uint8_t {
  kPurgedUnused,  // Purged before it had committed anything, as after a restore to a wrong time.
  kPurged,
  kRetained,  // Also if the account has no successor.
};

struct ArchivedAccount {
  AccountId id{};  // Only in a RestorePlan.
  Chain chain;
  std::optional<Snapshot> base;  // Otherwise the history begins with the empty account.
  WallTime name_time;            // When it was last known to have its name.
  std::string placement_key;     // For read_copy_count(). Only in a RestorePlan.

  // Of the accounts that have replaced it after a loss, oldest first. Only in a RestorePlan.
  std::vector<Chain> successor_chains;
  SuccessorState successor_state = SuccessorState::kRetained;
  std::vector<NameSuccessor> name_successors;  // See NameHistory. Only in a RestorePlan.
  std::string later_dropped_name;  // Set if its latest state is dropped, but not the restored one.

  // It may have later commits; see RestoreEvidence.
  std::string damaged_pack_key;
  WallTime last_intact_time = WallTime::max();

  Head get_base_head() const { return base ? base->head : Head{}; }
  // Gives up a damaged base for an earlier one. Returns false if there is none.
  bool choose_earlier_base();
  // The keys of the segments and packs in all its chains.
  std::set<std::string> collect_extent_keys() const;
};

// A lost account that a plan omits, since a restore had replaced it by the target time.
struct SupersededAccount {
  AccountId id{};
  std::string name;
  WallTime last_time;               // The latest target time that restores it.
  bool has_used_successor = false;  // One has committed after its restore, or has been purged.
};

// An account that a restore created after the target time, from commits that may precede it.
struct LaterAccount {
  AccountId id{};
  std::string name;
  WallTime creation_time;
  Chain chain;
  // Those of its past and present names that no account had at the target time. Not empty.
  std::set<std::string> unused_names;
};

struct RestorePlan {
  std::map<std::string, ArchivedAccount> accounts;  // By name.
  // All accounts that had each name at the target time, or until they were superseded.
  std::map<std::string, std::vector<AccountId>> name_holders;
  std::vector<SupersededAccount> superseded_accounts;
  std::vector<LaterAccount> later_accounts;
  // Those that are neither purged, nor created by a restore after the target time.
  std::set<AccountId> covered_accounts;
  std::vector<Error> errors;  // Those that no account name is known for.
};

// The argument of `restore --all` that selects `time`.
std::string format_time_option(WallTime time);
// Fails unless `repository` is an archive that its encryption key fits.
Result<void> check_archive_access(Repository& repository);
// Finds the accounts that existed at `time`, which is WallTime::max() for the latest state.
Result<RestorePlan> plan_restore(Repository& repository, WallTime time);
// The latest state of one account, with the commits that `servers` have only packed so far. It may
// end as early as `min_sequence`, where a later state would leave a gap in the history.
Result<ArchivedAccount> find_latest_state(Repository& repository, AccountId account,
                                          const std::set<std::string>& servers,
                                          Sequence min_sequence,
                                          const CancellationCheck& check_cancelled = {});
// The same, but other servers' packs are searched only if those of `servers` do not lead to both
// `min_sequence` and the last commit that the account's owner has archived.
Result<ArchivedAccount> find_state_through(Repository& repository, AccountId account,
                                           const std::set<std::string>& servers,
                                           Sequence min_sequence,
                                           const CancellationCheck& check_cancelled);
// Returns the commit before the first one after `time`. Reads and checks the log up to it.
Result<Head> find_restore_target(Repository& repository, const ArchivedAccount& source,
                                 WallTime time);
// Visits the records of the system database after the commit `after`, and of lost commits those
// that login_changes.h has copied. Returns the ranges of expired, missing or damaged commits, in
// ascending order. kAborted if a pack of `chain` has been deleted since it was listed.
Result<std::vector<SequenceRange>> visit_later_records(Repository& repository, const Chain& chain,
                                                       Sequence after,
                                                       changelog::RecordVisitor visitor);
// Compares the earliest commit that both have. Returns false if there is none, or it is lost.
Result<bool> have_common_history(Repository& repository, const Chain& first, const Chain& second);
// Requires: `copy` is a new replica that starts at the snapshot's head. In an archive that the
// server has joined, it marks a damaged snapshot and returns kUnavailable.
Result<void> install_archived_snapshot(Repository& repository, const Snapshot& snapshot,
                                       txn::Store& store, txn::Account& copy,
                                       const CancellationCheck& check_cancelled);
// Requires: `copy` is a new replica that starts at the base's head.
Result<void> fill_copy(Repository& repository, const ArchivedAccount& source, Sequence target,
                       txn::Store& store, txn::Account& copy,
                       const CancellationCheck& check_cancelled);

}  // namespace tenantdb::archive
