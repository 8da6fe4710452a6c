#include "txn/transaction/read_view.h"

#include <algorithm>
#include <utility>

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

std::shared_ptr<SnapshotUndo> ReadView::begin_reconstruction(std::span<ReadView* const> views,
                                                             SharedState& shared) {
  for (ReadView* const view : views) {
    view->contents_.has_flushed_base &= view->is_exact() || view->contents_.undo != nullptr;
  }
  return begin_reconstruction(views, shared, shared.engine.get_snapshot());
}

std::shared_ptr<SnapshotUndo> ReadView::begin_reconstruction(std::span<ReadView* const> views,
                                                             SharedState& shared,
                                                             const engine::Snapshot& base) {
  std::vector<ReadView*> outdated_views;
  std::vector<Sequence> sequences;
  for (ReadView* const view : views) {
    if (view->is_exact() || view->contents_.undo != nullptr) {
      continue;
    }
    view->attach(base);
    if (view->contents_.snapshot && !view->is_exact()) {
      outdated_views.push_back(view);
      sequences.push_back(view->sequence_);
    }
  }
  if (outdated_views.empty()) {
    return nullptr;
  }
  auto undo = std::make_shared<SnapshotUndo>(shared, base.get_sequence(), std::move(sequences));
  for (ReadView* const view : outdated_views) {
    view->contents_.undo = undo;
  }
  return undo;
}

ReadView::Contents ReadView::detach(const engine::Snapshot& current,
                                    const engine::Snapshot& flushed_state) {
  Contents previous = std::exchange(contents_, {});
  const bool is_flushed = sequence_ <= flushed_state.get_sequence();
  attach(is_flushed ? flushed_state : current);
  contents_.has_flushed_base = is_flushed;
  return previous;
}

void ReadView::attach(engine::Snapshot snapshot) {
  if (snapshot.get_sequence() == sequence_) {
    contents_.snapshot = std::move(snapshot);
  } else if (snapshot.get_sequence() > sequence_) {
    contents_.snapshot = snapshot.rewind(sequence_).value_or(snapshot);
  }
}

Result<void> ReadView::reconstruct(Space space, SharedState& shared,
                                   const StatementOptions& statement) {
  while (contents_.overlay == nullptr) {
    const bool is_own_attempt = contents_.undo == nullptr;
    ReadView* const view = this;
    const engine::Snapshot base =
        contents_.has_flushed_base ? contents_.snapshot : shared.engine.get_snapshot();
    begin_reconstruction({&view, 1}, shared, base);
    if (is_exact()) {
      return {};
    }
    TDB_CHECK(contents_.undo != nullptr, "a snapshot is ahead of its owner: sequence={}",
              to_number(sequence_));
    Result<SnapshotUndo::Overlay> overlay = contents_.undo->wait_for_overlay(sequence_, statement);
    if (overlay.ok()) {
      contents_.overlay = std::make_unique<SnapshotUndo::Overlay>(std::move(*overlay));
    } else if (overlay.has_error(ErrorCode::kCancelled)) {
      return overlay.error();
    } else if (contents_.undo = nullptr; is_own_attempt) {
      return overlay.error();  // The error of an earlier attempt may be outdated.
    }
  }
  std::string space_prefix;
  append_engine_key(space_prefix, space);
  if (std::ranges::any_of(contents_.overlay->dropped_prefixes, [&](const std::string& prefix) {
        return space_prefix.starts_with(prefix);
      })) {
    return make_error(ErrorCode::kAborted,
                      "a table was dropped or rebuilt after the snapshot: sequence={}",
                      to_number(sequence_));
  }
  return {};
}

Result<WriteSet::Image> ReadView::get(std::string_view engine_key, std::string& buffer) const {
  if (contents_.overlay != nullptr) {
    TDB_ASSIGN(const auto old_value,
               contents_.undo->find_old_value(*contents_.overlay, engine_key, buffer));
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
  return contents_.overlay == nullptr
             ? std::move(cursor)
             : make_overlay_cursor(contents_.overlay->old_values, std::move(cursor));
}

}  // namespace tenantdb::txn
