#pragma once

#include <set>

#include "archive/chain.h"
#include "archive/login_changes.h"
#include "archive/options.h"
#include "archive/snapshots.h"
#include "cluster/directory/directory.h"
#include "cluster/router.h"
#include "txn/store.h"

namespace tenantdb::archive {

// Returns when a restore created the account, or nullopt if none did or that is no longer known.
using CreationTimeFinder = std::function<Result<std::optional<WallTime>>(txn::Account&)>;

// One update of the objects under an account's prefix, by its owner.
struct AccountWriter {
  struct Outcome {
    Origin origin;
    Head end;  // The prefix alone restores this commit.
    std::vector<SequenceRange> gaps;
  };

  // Writes segments for the retained commits that the archive lacks, and a snapshot if one is due.
  // Deletes what has expired. Does not open an account that lacks nothing.
  Result<Outcome> update_archive() const;
  // Writes only the segments after `previous`, without a listing. nullopt if that does not suffice.
  Result<std::optional<Outcome>> append_segments(const Outcome& previous) const;
  // Replaces the history up to `previous` or later by a snapshot. Packs may still have some of it.
  Result<Outcome> erase_history(const Outcome& previous) const;

  Repository& repository;
  txn::Store& store;
  cluster::Directory& directory;
  cluster::Router& router;
  const CreationTimeFinder& find_creation_time;  // May be empty.
  const LoginRecordFilter& is_login_record;      // May be empty.
  const ArchiveOptions& options;
  txn::Account& account;
  std::string account_name;
  std::optional<WallTime> name_time;   // When the account got that name.
  std::string placement;               // From encode_placement().
  std::set<std::string> pack_servers;  // For add_packed_extents().
  bool is_known_to_be_archived = false;
  std::optional<Timeline> diverged_timeline;  // Its packs have a commit that the account lacks.
  CancellationCheck check_cancelled;

 private:
  AccountId get_id() const { return account.get_key().account; }
  Result<Outcome> upload_and_expire() const;
  Result<void> expire_without_upload() const;
  // Fails if the account has been purged.
  Result<AccountListing> list_live_account() const;
  Result<Origin> choose_origin(const Tip& tip) const;
  // Writes the markers that precede an account's first segment.
  Result<void> begin_history(const Origin& origin, Sequence end, AccountListing& listing) const;
  Sequence find_oldest_retained(SequenceRange range) const;
  // These return the last head that they wrote, if any.
  Result<std::optional<Head>> fill_gap(const Origin& origin, const AccountListing& listing,
                                       SequenceRange gap) const;
  // Ends early at a commit that the copy cannot read.
  Result<std::optional<Head>> copy_local_commits(const Origin& origin, SequenceRange range) const;
  Result<std::optional<Head>> copy_packed_commits(const Origin& origin, AccountListing listing,
                                                  SequenceRange range) const;
  Result<void> upload_segment(const CommitBatch& batch) const;
  Result<std::string> read_archived_name(const Chain& chain) const;
  bool is_snapshot_due(const Chain& chain) const;
  // Unless `segment_end` is null, first writes the segments from there through the snapshot, and
  // advances it. A restore from that snapshot then leaves no gap in the history.
  Result<Head> upload_snapshot(const Origin& origin, Head* segment_end) const;
  // Returns the gaps that remain.
  Result<std::vector<SequenceRange>> expire_history(const Origin& origin, AccountListing listing,
                                                    Chain chain) const;
  WallTime get_time_before(Duration age) const;
};

}  // namespace tenantdb::archive
