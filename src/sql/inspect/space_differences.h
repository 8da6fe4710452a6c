#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>

#include "txn/account.h"

namespace tenantdb::sql {

// The value of a key in two states. nullopt means absent.
struct KeyDifference {
  std::string_view key;
  std::optional<std::string_view> live;
  std::optional<std::string_view> source;
};
using DifferenceVisitor = absl::FunctionRef<void(const KeyDifference&)>;

std::unique_ptr<engine::Cursor> open_space_cursor(const engine::Snapshot& snapshot,
                                                  txn::Space space, std::string_view prefix = {});
// Visits every key of either cursor, in order. A null `source` is empty. Throws SqlError.
void visit_key_pairs(engine::Cursor& live, engine::Cursor* source, DifferenceVisitor visitor);

// Knows which keys of a live account may differ from an earlier state. It finds them without any
// lock, so that a restore holds its locks only for those keys. Methods throw SqlError.
class SpaceDifferences {
 public:
  // `account` must retain the commits after `live`, which is one of its snapshots.
  SpaceDifferences(txn::Account& account, engine::Snapshot source, const engine::Snapshot& live)
      : account_(account), source_(std::move(source)), sequence_(live.get_sequence()) {}

  // Requires: `live` is the constructor's. Calls `check_cancelled` for each key.
  void compare_spaces(txn::Space source_space, const engine::Snapshot& live, txn::Space live_space,
                      absl::FunctionRef<void()> check_cancelled);
  // Adds the keys that the account's applied commits have written since.
  void follow_commits();
  // Visits all keys that differ in `live`, and possibly others. Returns false, and visits none, if
  // it does not know them. Requires: it has followed the commits that `live` has in that space.
  bool visit_candidates(txn::Space source_space, const engine::Snapshot& live,
                        txn::Space live_space, DifferenceVisitor visitor) const;

 private:
  struct Candidates {
    txn::Space source_space;
    absl::btree_set<std::string> keys;
    std::size_t byte_count = 0;
  };
  using CandidateMap = std::map<txn::Space, Candidates>;  // By the live space.

  // Forgets the space once there are too many keys, which a scan then finds about as fast.
  void add_key(txn::Space live_space, std::string_view key);
  Result<void> read_commits();

  txn::Account& account_;
  const engine::Snapshot source_;
  Sequence sequence_;
  CandidateMap candidates_;
  std::size_t byte_count_ = 0;
};

}  // namespace tenantdb::sql
