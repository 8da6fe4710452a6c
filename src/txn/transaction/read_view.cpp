#include "txn/transaction/read_view.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "txn/transaction/shared_state.h"

namespace tenantdb::txn {
namespace {

class OverlayCursor final : public engine::Cursor {
 public:
  OverlayCursor(WriteSet::View writes, std::unique_ptr<engine::Cursor> base)
      : view_(std::move(writes)), base_(std::move(base)) {}

  void reset(KeyRange range, Direction direction) override {
    range_.lower.assign(range.lower);
    range_.upper.assign(range.upper);
    direction_ = direction;
    writes_.reset(view_, range_.view(), direction);
    is_write_consumed_ = true;
    is_base_consumed_ = base_ != nullptr;
    has_base_key_ = false;
    if (base_ != nullptr) {
      base_->reset(range, direction);
    }
  }

  Result<bool> next() override {
    while (true) {
      if (std::exchange(is_write_consumed_, false)) {
        TDB_ASSIGN(has_write_, writes_.next());
      }
      if (std::exchange(is_base_consumed_, false)) {
        TDB_ASSIGN(has_base_key_, base_->next());
      }
      if (!has_write_ && !has_base_key_) {
        return false;
      }
      const int order = compare_write_to_base();
      is_write_consumed_ = order <= 0;
      is_base_consumed_ = order >= 0;
      if (order > 0) {
        key_ = base_->key();
        value_ = base_->value();
        return true;
      }
      if (const KeyChange& change = writes_.get_change(); change.after) {
        key_ = change.engine_key;
        value_ = *change.after;
        return true;
      }
    }
  }

  Sequence get_newest_sequence() const override {
    return base_ == nullptr ? Sequence{} : base_->get_newest_sequence();
  }

 private:
  // Negative if the write comes first.
  int compare_write_to_base() const {
    if (!has_write_ || !has_base_key_) {
      return has_write_ ? -1 : 1;
    }
    const std::string_view key = writes_.get_change().engine_key;
    return direction_ == Direction::kForward ? key.compare(base_->key())
                                             : base_->key().compare(key);
  }

  const WriteSet::View view_;
  const std::unique_ptr<engine::Cursor> base_;
  engine::OwnedKeyRange range_;
  Direction direction_ = Direction::kForward;
  WriteSetCursor writes_;
  bool has_write_ = false;
  bool has_base_key_ = false;
  bool is_write_consumed_ = false;
  bool is_base_consumed_ = false;
};

}  // namespace

std::unique_ptr<engine::Cursor> make_overlay_cursor(WriteSet::View writes,
                                                    std::unique_ptr<engine::Cursor> base) {
  if (writes.end == 0 && base != nullptr) {
    return base;
  }
  return std::make_unique<OverlayCursor>(std::move(writes), std::move(base));
}

ReadView::ReadView(engine::Snapshot snapshot, Sequence sequence, Sequence catalog_version)
    : sequence_(sequence), catalog_version_(catalog_version) {
  attach(std::move(snapshot));
}

void ReadView::attach(engine::Snapshot snapshot) {
  contents_.snapshot = snapshot.get_sequence() == sequence_
                           ? std::move(snapshot)
                           : snapshot.rewind(sequence_).value_or(snapshot);
}

Result<void> ReadView::reconstruct(Space space, SharedState& shared) {
  if (!contents_.snapshot) {
    attach(shared.engine.get_snapshot());
  }
  if (is_exact()) {
    return {};
  }
  if (contents_.undo == nullptr) {
    TDB_TRY(load_undo(shared));
  }
  std::string space_prefix;
  append_engine_key(space_prefix, space);
  if (std::ranges::any_of(contents_.undo->dropped_prefixes, [&](const std::string& prefix) {
        return space_prefix.starts_with(prefix);
      })) {
    return make_error(ErrorCode::kAborted,
                      "a table was dropped or rebuilt after the snapshot: sequence={}",
                      to_number(sequence_));
  }
  return {};
}

Result<void> ReadView::load_undo(SharedState& shared) {
  TDB_PROBE("txn.snapshot_reconstructed");
  auto undo = std::make_unique<Undo>(Undo{WriteSet(shared.write_sets), {}});
  std::string buffer;
  const Result<void> status = shared.pipeline.visit_history(
      sequence_, contents_.snapshot.get_sequence(),
      [&](const KeyChange& change) -> Result<void> {
        TDB_ASSIGN(const auto earlier, undo->old_values.find(change.engine_key, buffer));
        return earlier ? Result<void>()
                       : undo->old_values.write(change.engine_key, std::nullopt, change.before);
      },
      [&](std::string_view prefix) { undo->dropped_prefixes.emplace_back(prefix); });
  if (status.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kAborted, "snapshot is too old: sequence={} cause={}",
                      to_number(sequence_), status.error().message);
  }
  TDB_TRY(status);
  contents_.undo = std::move(undo);
  return {};
}

Result<WriteSet::Image> ReadView::get(std::string_view engine_key, std::string& buffer) const {
  if (contents_.undo != nullptr) {
    TDB_ASSIGN(const auto old_value, contents_.undo->old_values.find(engine_key, buffer));
    if (old_value) {
      return *old_value;
    }
  }
  TDB_ASSIGN(const engine::Snapshot::Lookup lookup,
             contents_.snapshot.get(engine_key, buffer, kSpacePrefixBytes));
  return lookup.value;
}

std::unique_ptr<engine::Cursor> ReadView::open_cursor() const {
  std::unique_ptr<engine::Cursor> cursor =
      contents_.snapshot.create_cursor(engine::ScanKind::kInteractive);
  return contents_.undo == nullptr
             ? std::move(cursor)
             : make_overlay_cursor(contents_.undo->old_values.get_view(), std::move(cursor));
}

}  // namespace tenantdb::txn
