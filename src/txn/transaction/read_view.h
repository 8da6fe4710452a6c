#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "engine/snapshot.h"
#include "txn/transaction/snapshot_undo.h"
#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

// Returns a cursor on `base` as changed by `writes`. `base` may be null, for no keys. Call reset()
// before next().
std::unique_ptr<engine::Cursor> make_overlay_cursor(WriteSet::View writes,
                                                    std::unique_ptr<engine::Cursor> base);

// The committed data as of one sequence, which a transaction's plain reads see.
//
// A view that a move has carried here, or that has been detached, may be older than any version
// that the engine holds. It is then a later engine snapshot, overlaid with the before images of the
// commits in between; see SnapshotUndo.
class ReadView {
 public:
  struct Contents {
    engine::Snapshot snapshot;
    std::shared_ptr<SnapshotUndo> undo;
    std::unique_ptr<SnapshotUndo::Overlay> overlay;
    // `snapshot` is a flushed state without memtables, and the base of any later SnapshotUndo.
    bool has_flushed_base = false;
  };

  // The view is detached if `snapshot` is older than `sequence`.
  ReadView(engine::Snapshot snapshot, Sequence sequence, Sequence catalog_version);

  // Starts one SnapshotUndo for those of `views` that need one and lack it. Returns null if there
  // are none.
  static std::shared_ptr<SnapshotUndo> begin_reconstruction(std::span<ReadView* const> views,
                                                            SharedState& shared);

  Sequence get_sequence() const { return sequence_; }
  Sequence get_catalog_version() const { return catalog_version_; }
  // Empty until the engine has reached the view's sequence.
  const engine::Snapshot& get_engine_snapshot() const { return contents_.snapshot; }
  bool pins_memtables() const { return contents_.snapshot && !contents_.has_flushed_base; }
  // Replaces the contents, and returns the previous ones. The view continues on `flushed_state`, so
  // that its reconstruction needs no later commit, or on `current` if the view is newer than that.
  Contents detach(const engine::Snapshot& current, const engine::Snapshot& flushed_state);

  // Call it before reading `space`. kAborted if the view can no longer be reconstructed.
  Result<void> prepare(Space space, SharedState& shared, const StatementOptions& statement) {
    return is_exact() ? Result<void>() : reconstruct(space, shared, statement);
  }
  Result<WriteSet::Image> get(std::string_view engine_key, std::string& buffer) const;
  // Call reset() on the result before next().
  std::unique_ptr<engine::Cursor> open_cursor() const;

 private:
  static std::shared_ptr<SnapshotUndo> begin_reconstruction(std::span<ReadView* const> views,
                                                            SharedState& shared,
                                                            const engine::Snapshot& base);

  bool is_exact() const {
    return contents_.snapshot && contents_.snapshot.get_sequence() == sequence_;
  }
  void attach(engine::Snapshot snapshot);
  Result<void> reconstruct(Space space, SharedState& shared, const StatementOptions& statement);

  Sequence sequence_;
  Sequence catalog_version_;
  Contents contents_;
};

}  // namespace tenantdb::txn
