#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

struct SharedState;

// The before images that turn the data as of one sequence into that of several earlier snapshots.
// A background task collects them in one pass over the change logs, so an interrupted statement
// loses no work. The task stops when this object is destroyed. Thread-safe.
class SnapshotUndo {
 public:
  // What one snapshot needs.
  struct Overlay {
    WriteSet::View old_values;
    std::vector<std::string> dropped_prefixes;
  };

  // Requires: all `snapshots` are before `base`, which is published.
  SnapshotUndo(SharedState& shared, Sequence base, std::vector<Sequence> snapshots);
  SnapshotUndo(const SnapshotUndo&) = delete;
  ~SnapshotUndo();

  // False also while the task is paused because it has collected much, and no reader has needed it.
  bool is_building() const;
  // kCancelled if the statement is killed or times out; kAborted if retention has removed history,
  // or if the before images exceed the limits of a write set.
  Result<Overlay> wait_for_overlay(Sequence snapshot, const StatementOptions& statement);
  // As WriteSet::find().
  Result<std::optional<WriteSet::Image>> find_old_value(const Overlay& overlay,
                                                        std::string_view key,
                                                        std::string& buffer) const;

 private:
  struct Builder;

  const std::shared_ptr<Builder> builder_;
};

}  // namespace tenantdb::txn
