#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

// What a copy of a write set on another server lacks, for WriteSet::import_update(). It refers only
// to immutable data, which it keeps alive, so the write set may change or end meanwhile.
class WriteSetDelta {
 public:
  // How much of the write set the copy has.
  struct Position {
    WriteSet::Mark mark = 0;
    std::size_t run_count = 0;
  };

  WriteSetDelta() = default;
  // Advances `position` to the end of `view`. The writes through `unchanged_mark` are the same as
  // when it was last advanced. Requires: no rollback below the view's end runs during this call.
  WriteSetDelta(WriteSet::View view, WriteSet::Mark unchanged_mark, Position& position);

  bool is_empty() const {
    return !rollback_mark_ && run_index_ == view_.get_runs().size() &&
           write_index_ == writes_.size();
  }
  // Of the keys and values that have yet to be exported.
  std::uint64_t get_byte_count() const { return byte_count_; }
  // Moves the next piece to `output`. Suspends to read a run.
  Result<void> export_piece(transfer::Update& output);

 private:
  Result<void> export_run_piece(transfer::Update& output);

  WriteSet::View view_;
  std::optional<WriteSet::Mark> rollback_mark_;
  std::size_t run_index_ = 0;
  std::uint64_t run_offset_ = 0;
  std::vector<const engine::Memtable::Version*> writes_;
  std::size_t write_index_ = 0;
  std::uint64_t byte_count_ = 0;
};

}  // namespace tenantdb::txn
