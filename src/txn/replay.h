#pragma once

#include <string_view>

#include "base/result.h"
#include "txn/account.h"

namespace tenantdb::txn {

// Replays an account's history in scratch space to verify it. Used by one task at a time.
class Replay {
 public:
  // Removes the scratch files. Suspends.
  virtual ~Replay() = default;

  // As of the last record. The head is that of the last complete commit.
  virtual AccountContents get_contents() = 0;
  virtual engine::Snapshot get_snapshot() = 0;
  // Applies records from a CommitStream. Checks their order, their checksums, and each before image
  // against the replayed data; a mismatch is kCorruption. An insert over an existing key shows only
  // when its space is dropped, or in verify_contents().
  virtual Result<void> apply_records(std::string_view records) = 0;
  // Checks that the records of `reader`, which may start anywhere in the database's change log,
  // lead to the replay's current state: each before image and checksum must follow from the earlier
  // records, and the last ones must equal the data. A mismatch is kCorruption. Calls `on_record`
  // for each checked record. Requires: `reader` starts at or before the database's position.
  virtual Result<void> check_earlier_log(DatabaseId database, changelog::Reader& reader,
                                         changelog::RecordVisitor on_record) = 0;
  // Gives each key that `records` write its first before image since the replay was opened. So the
  // commits from any point up to the snapshot's, in order, take the data back to that point, except
  // in spaces that they drop. Afterwards only get_snapshot() and get_counter() are meaningful.
  virtual Result<void> undo_records(std::string_view records) = 0;
  virtual std::uint64_t get_counter(Space space) = 0;
  // As Account::verify_contents().
  virtual Result<AccountContents> verify_contents() = 0;
};

}  // namespace tenantdb::txn
