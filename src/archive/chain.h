#pragma once

#include "archive/repository.h"
#include "changelog/reader.h"
#include "txn/account.h"

namespace tenantdb::archive {

// The archived part of one history, which ends at a given head.
struct Chain {
  struct Link {
    Extent extent;
    Sequence through{};  // The extent's later commits are in the next link, or abandoned.
  };

  Head end;
  Sequence floor{};
  // All ascending.
  std::vector<Link> links;
  std::vector<SequenceRange> gaps;  // Above the floor.
  std::vector<Snapshot> snapshots;
  std::vector<LoginChanges> login_changes;  // Also those of abandoned timelines.
  Timeline end_timeline{};                  // 0 if it is unknown.

  // The links have all commits after this one.
  Sequence get_contiguous_start() const { return gaps.empty() ? floor : gaps.back().through; }
  // They also have the fragments of all staged commits after this one.
  Sequence get_readable_start() const;
  // Whether a snapshot, or the empty account, and the links lead to `end`.
  bool is_restorable() const;
};

// Follows the extents of `listing` backwards from `end`. `timeline` is that of `end`, if it is
// known. Reads an extent only to compare a hash inside it, where the timeline changes.
Result<Chain> find_chain(Repository& repository, const AccountListing& listing, Head end,
                         std::optional<Timeline> timeline);

// Returns the records after the commit `after`, and checks that each follows its predecessor. A
// gap or a missing object is kCorruption. `chain` must outlive the result.
std::unique_ptr<changelog::Reader> open_chain_reader(Repository& repository, const Chain& chain,
                                                     Sequence after);

enum class LostCommits : std::uint8_t { kFail, kEndStream };

// The records of open_chain_reader(), as a stream. `chain` must outlive the result.
std::unique_ptr<txn::CommitStream> open_chain_stream(Repository& repository, const Chain& chain,
                                                     Sequence after,
                                                     LostCommits lost_commits = LostCommits::kFail);

std::string describe_range(SequenceRange range);
Error make_lost_range_error(SequenceRange range, const Error& cause);

}  // namespace tenantdb::archive
