#pragma once

#include "archive/chain.h"
#include "archive/options.h"
#include "archive/snapshots.h"
#include "txn/store.h"

namespace tenantdb::archive {

// One update of the objects under an account's prefix, by its owner.
struct AccountWriter {
  struct Outcome {
    Origin origin;
    Sequence through{};  // The prefix alone restores this commit.
    std::vector<SequenceRange> gaps;
  };

  // Writes segments for the retained commits that the archive lacks, and a snapshot if one is due.
  // Does not open an account that lacks nothing.
  Result<Outcome> update_archive() const;
  // Reads the objects that a restore of the latest state needs. Marks the damaged ones, so that the
  // next update replaces them, and describes them in the result.
  Result<std::string> mark_damaged_objects() const;

  Repository& repository;
  txn::Store& store;
  const ArchiveOptions& options;
  txn::Account& account;
  std::string account_name;
  CancellationCheck check_cancelled;

 private:
  Result<Origin> choose_origin(const Tip& tip) const;
  // Returns the last head that it wrote, if any.
  Result<std::optional<Head>> write_segments(const Origin& origin, SequenceRange range) const;
  Result<std::string> read_archived_name(const Chain& chain) const;
  bool is_snapshot_due(const Chain& chain) const;
  Result<Head> upload_snapshot(const Origin& origin) const;
};

}  // namespace tenantdb::archive
