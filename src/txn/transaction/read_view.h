#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "engine/snapshot.h"
#include "txn/commit_pipeline.h"
#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

// Returns a cursor on `base` as changed by `writes`. `base` may be null, for no keys. Call reset()
// before next().
std::unique_ptr<engine::Cursor> make_overlay_cursor(WriteSet::View writes,
                                                    std::unique_ptr<engine::Cursor> base);

// The committed data as of one sequence, which a transaction's plain reads see.
//
// A view that a move has carried here may be older than any version that this engine holds. It is
// then a later engine snapshot, overlaid with the before images of the commits in between, which
// the first read fetches from the change logs.
class ReadView {
 public:
  ReadView(engine::Snapshot snapshot, Sequence sequence, Sequence catalog_version);

  Sequence get_sequence() const { return sequence_; }
  Sequence get_catalog_version() const { return catalog_version_; }

  // Call it before reading `space`. kAborted if the view can no longer be reconstructed.
  Result<void> prepare(Space space, CommitPipeline& pipeline,
                       const WriteSetEnvironment& environment) {
    return snapshot_.get_sequence() == sequence_ ? Result<void>()
                                                 : reconstruct(space, pipeline, environment);
  }
  Result<WriteSet::Image> get(std::string_view engine_key, std::string& buffer) const;
  // Call reset() on the result before next().
  std::unique_ptr<engine::Cursor> open_cursor() const;

 private:
  struct Undo {
    WriteSet old_values;
    std::vector<std::string> dropped_prefixes;
  };

  Result<void> reconstruct(Space space, CommitPipeline& pipeline,
                           const WriteSetEnvironment& environment);
  Result<void> load_undo(CommitPipeline& pipeline, const WriteSetEnvironment& environment);

  engine::Snapshot snapshot_;
  Sequence sequence_;
  Sequence catalog_version_;
  std::unique_ptr<Undo> undo_;
};

}  // namespace tenantdb::txn
