#pragma once

#include <set>

#include "archive/archived_commits.h"

namespace tenantdb::archive {

// A copy's whole history: its own files, and before them the archive. It accesses the archive only
// for commits that those files lack. Used by one task at a time, and outlives what it returns.
class AccountHistory final : public txn::RecordExpander {
 public:
  // The commits after `sequence` are readable.
  struct Start {
    Sequence sequence{};
    WallTime time = WallTime::max();  // No commit up to `sequence` is later. It may be unknown.
  };

  // `repository` is null without an archive. `pack_servers` is for add_packed_extents().
  AccountHistory(Repository* repository, txn::Account& account, std::set<std::string> pack_servers)
      : repository_(repository), account_(account), pack_servers_(std::move(pack_servers)) {}

  txn::Account& get_account() const { return account_; }
  // Only segments then stand in for the copy's own files.
  void ignore_packs() { reads_packs_ = false; }

  Result<Start> find_local_start();
  Result<Start> find_start();
  // A start from which the commits after `time` can be found, without reading much earlier ones.
  Result<Start> find_start_before(WallTime time);
  Result<LogPosition> find_oldest_position(const txn::DatabaseStatus& database);
  // The newest archived snapshot of this history at or before `sequence`, if there is one.
  Result<std::optional<Snapshot>> find_snapshot(Sequence sequence);
  // Whether objects that this history reads have expired or been replaced since it listed them.
  Result<bool> is_outdated();

  // As in txn::Account, for applied commits. find_head() also serves a quarantined copy.
  Result<Head> find_head(Sequence sequence);
  Result<std::unique_ptr<txn::CommitStream>> open_stream(Sequence after);
  Result<std::unique_ptr<changelog::Reader>> open_log(DatabaseId database, LogPosition first);
  Result<void> visit_expanded(const changelog::Record& record,
                              changelog::RecordVisitor visitor) override;
  // Visits the expanded records of the applied commits in `range`.
  Result<void> visit_commits(SequenceRange range, changelog::RecordVisitor visitor);

 private:
  class LogReader;

  // Returns the commits that end where the copy's own begin.
  Result<std::shared_ptr<ArchivedCommits>> load_commits();
  Result<Chain> find_earlier_chain(Head end);
  Result<Chain> list_earlier_chain(Head end);
  Result<std::unique_ptr<txn::CommitStream>> open_quarantined_stream(Sequence after);
  Result<std::unique_ptr<changelog::Reader>> open_archived_log(DatabaseId database,
                                                               LogPosition first);

  Repository* const repository_;
  txn::Account& account_;
  const std::set<std::string> pack_servers_;
  bool reads_packs_ = true;
  std::shared_ptr<ArchivedCommits> commits_;
};

}  // namespace tenantdb::archive
