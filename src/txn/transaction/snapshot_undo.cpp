#include "txn/transaction/snapshot_undo.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <utility>

#include "base/probe.h"
#include "txn/transaction/shared_state.h"

namespace tenantdb::txn {
namespace {

// Many idle transactions never read again, so more is collected only for a waiting reader.
constexpr WriteSet::Mark kMaxUnrequestedBytes = std::uint64_t{256} << 20;
constexpr std::size_t kChangesPerYield = 64;

}  // namespace

// The snapshots divide the history into segments, which are written to one write set, the newest
// first. Each snapshot reads it through the end of its own segment, where a key's last write is its
// oldest before image.
struct SnapshotUndo::Builder {
  struct SegmentEnd {
    WriteSet::Mark mark = 0;
    std::size_t dropped_prefix_count = 0;
  };

  explicit Builder(SharedState& shared) : shared(shared), old_values(shared.write_sets) {}

  Result<void> load_segments(Sequence base, std::vector<Sequence> snapshots) {
    TDB_PROBE("txn.snapshot_reconstructed");
    std::ranges::sort(snapshots, std::greater());
    for (Sequence through = base; const Sequence after : snapshots) {
      if (after < through) {
        TDB_TRY(load_segment(after, std::exchange(through, after)));
      }
    }
    return {};
  }

  Result<void> load_segment(Sequence after, Sequence through) {
    const WriteSet::Mark start_mark = old_values.get_mark();
    std::vector<std::string> prefixes;
    std::size_t change_count = 0;
    const auto add_change = [&](const KeyChange& change) -> Result<void> {
      if (change_count++ % kChangesPerYield == 0) {
        yield_if_due();
      }
      TDB_TRY(wait_until_needed());
      TDB_ASSIGN(const bool is_known, old_values.has_write_after(change.engine_key, start_mark));
      return is_known ? Result<void>()
                      : old_values.write(change.engine_key, std::nullopt, change.before);
    };
    TDB_TRY(shared.pipeline.visit_history(after, through, add_change, [&](std::string_view prefix) {
      prefixes.emplace_back(prefix);
    }));
    WriteSet::View view = old_values.get_view();
    const std::lock_guard guard(lock);
    std::ranges::move(prefixes, std::back_inserter(dropped_prefixes));
    segment_ends[after] = {view.end, dropped_prefixes.size()};
    std::swap(loaded_values, view);
    changed.notify_all();
    return {};
  }

  Result<void> wait_until_needed() {
    if (old_values.get_mark() > kMaxUnrequestedBytes && reader_count == 0) {
      std::unique_lock guard(lock);
      is_paused = true;
      changed.wait(guard, [this] { return reader_count > 0 || is_abandoned; });
      is_paused = false;
    }
    return is_abandoned ? Error{ErrorCode::kCancelled, "the snapshots have ended"} : Result<void>();
  }

  SharedState& shared;
  WriteSet old_values;  // Only the task changes it.
  SpinLock lock;
  ConditionVariable changed;
  // Both change under `lock`.
  std::atomic<std::size_t> reader_count = 0;
  std::atomic<bool> is_abandoned = false;
  bool is_paused TDB_GUARDED_BY(lock) = false;
  WriteSet::View loaded_values TDB_GUARDED_BY(lock);
  std::vector<std::string> dropped_prefixes TDB_GUARDED_BY(lock);
  absl::btree_map<Sequence, SegmentEnd> segment_ends TDB_GUARDED_BY(lock);  // By snapshot.
  std::optional<Result<void>> result TDB_GUARDED_BY(lock);  // Once the task has ended.
};

SnapshotUndo::SnapshotUndo(SharedState& shared, Sequence base, std::vector<Sequence> snapshots)
    : builder_(std::make_shared<Builder>(shared)) {
  shared.spawn_background_task([builder = builder_, base, snapshots = std::move(snapshots)] {
    Result<void> result = builder->load_segments(base, snapshots);
    const std::lock_guard guard(builder->lock);
    builder->result = std::move(result);
    builder->changed.notify_all();
  });
}

SnapshotUndo::~SnapshotUndo() {
  const std::lock_guard guard(builder_->lock);
  builder_->is_abandoned = true;
  builder_->changed.notify_all();
}

bool SnapshotUndo::is_building() const {
  const std::lock_guard guard(builder_->lock);
  return !builder_->result && !builder_->is_paused;
}

Result<SnapshotUndo::Overlay> SnapshotUndo::wait_for_overlay(Sequence snapshot,
                                                             const StatementOptions& statement) {
  Builder& builder = *builder_;
  const Runtime& runtime = builder.shared.write_sets.runtime;
  std::unique_lock guard(builder.lock);
  ++builder.reader_count;
  builder.changed.notify_all();
  while (!builder.segment_ends.contains(snapshot) && !builder.result && !statement.is_cancelled() &&
         runtime.now() < statement.deadline) {
    builder.changed.wait_until(guard, runtime.now() + kCancellationPollInterval);
  }
  --builder.reader_count;
  if (const auto end = builder.segment_ends.find(snapshot); end != builder.segment_ends.end()) {
    const auto prefixes =
        std::span(builder.dropped_prefixes).first(end->second.dropped_prefix_count);
    return Overlay{builder.loaded_values.get_prefix(end->second.mark),
                   {prefixes.begin(), prefixes.end()}};
  }
  if (!builder.result) {
    return Error{ErrorCode::kCancelled, "the wait for a snapshot's history was interrupted"};
  }
  // The limits of a write set also bound the before images.
  if (builder.result->has_error(ErrorCode::kNotFound) ||
      builder.result->has_error(ErrorCode::kResourceExhausted) ||
      builder.result->has_error(ErrorCode::kUnavailable)) {
    return make_error(ErrorCode::kAborted, "snapshot is too old: sequence={} cause={}",
                      to_number(snapshot), builder.result->error().message);
  }
  return builder.result->error();
}

Result<std::optional<WriteSet::Image>> SnapshotUndo::find_old_value(const Overlay& overlay,
                                                                    std::string_view key,
                                                                    std::string& buffer) const {
  return builder_->old_values.find_in_view(overlay.old_values, key, buffer);
}

}  // namespace tenantdb::txn
