#include "txn/transaction/cursors.h"

#include "base/probe.h"
#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {
namespace {

// What both kinds of cursor share: the range, and an engine cursor under the transaction's writes.
class SpaceCursor : public Cursor {
 public:
  SpaceCursor(LocalTransaction& transaction, Space space)
      : transaction_(transaction), space_(space) {}

  void reset(KeyRange range, Direction direction) final {
    assign_engine_range(range_, space_, range);
    direction_ = direction;
    if (writes_ != transaction_.get_writes()) {
      writes_ = transaction_.get_writes();
      source_.reset();
    }
    if (source_ != nullptr) {
      source_->reset(range_.view(), direction_);
    }
  }

 protected:
  void open_source(std::unique_ptr<engine::Cursor> committed) {
    source_ = make_overlay_cursor(writes_, std::move(committed));
    source_->reset(range_.view(), direction_);
  }

  void expose_source_entry() {
    key_ = source_->key().substr(kSpacePrefixBytes);
    value_ = source_->value();
  }

  LocalTransaction& transaction_;
  const Space space_;
  engine::OwnedKeyRange range_;
  Direction direction_ = Direction::kForward;
  WriteSet::View writes_;
  std::unique_ptr<engine::Cursor> source_;  // Opened by next(), which can report errors.
};

class SnapshotCursor final : public SpaceCursor {
 public:
  SnapshotCursor(LocalTransaction& transaction, Space space, ReadOptions options)
      : SpaceCursor(transaction, space), options_(options) {}

  Result<bool> next() override {
    if (source_ == nullptr) [[unlikely]] {
      TDB_TRY(open_snapshot());
    }
    Result<bool> has_key = transaction_.check_read(source_->next());
    if (has_key.ok() && *has_key) {
      expose_source_entry();
    }
    return has_key;
  }

 private:
  Result<void> open_snapshot() {
    if (space_.database == kTemporaryDatabase) {
      open_source(nullptr);
      return {};
    }
    TDB_ASSIGN(const ReadView* view, transaction_.prepare_read_view(space_, options_));
    open_source(view->open_cursor());
    return {};
  }

  const ReadOptions options_;
};

// Reads the next key from the latest data, locks it and the gap before it, and then checks that no
// commit has changed that stretch in between. `range_` shrinks to the part not yet passed.
class LockingCursor final : public SpaceCursor {
 public:
  LockingCursor(LocalTransaction& transaction, Space space, ReadOptions options)
      : SpaceCursor(transaction, space), options_(options) {}

  Result<bool> next() override {
    // A stretch that was locked before it was read needs no check. Every flush fails the check, so
    // a slow step would otherwise repeat for as long as flushes interrupt it.
    std::optional<LockedStep> locked_step;
    while (true) {
      if (source_ == nullptr) {
        latest_ = transaction_.get_latest();
        open_source(latest_.create_cursor(engine::ScanKind::kInteractive));
      }
      TDB_ASSIGN(const bool has_key, transaction_.check_read(source_->next()));
      const KeyRange passed = get_passed_range(has_key);
      if (has_key) {
        expose_source_entry();
      }
      TDB_ASSIGN(
          const LockOutcome outcome,
          transaction_.lock_scan_step(space_, remove_prefix(passed),
                                      has_key ? std::optional(key_) : std::nullopt, options_));
      const std::string_view boundary =
          direction_ == Direction::kForward ? passed.upper : passed.lower;
      if (outcome == LockOutcome::kWaited ||
          (transaction_.get_latest().may_differ_from(latest_, passed) &&
           locked_step != LockedStep(boundary, has_key))) {
        TDB_PROBE("txn.locking_scan_repeated");
        if (outcome == LockOutcome::kLocked) {
          locked_step.emplace(boundary, has_key);
        }
        source_.reset();
        continue;
      }
      transaction_.add_dependency(source_->get_newest_sequence());
      if (!has_key) {
        return false;
      }
      (direction_ == Direction::kForward ? range_.lower : range_.upper).swap(boundary_);
      if (outcome == LockOutcome::kLocked) {
        if (options_.scan_locking == ScanLocking::kAllKeys) {
          TDB_TRY(transaction_.record_locked_entry(space_, key_, value_));
        }
        return true;
      }
    }
  }

 private:
  // The far end of a stretch, and whether a key lies there.
  using LockedStep = std::pair<std::string, bool>;

  // From the previous key through the source's current one, or to the end of the range.
  KeyRange get_passed_range(bool has_key) {
    if (!has_key) {
      return range_.view();
    }
    boundary_.assign(source_->key());
    if (direction_ == Direction::kReverse) {
      return {boundary_, range_.upper};
    }
    boundary_.push_back('\0');
    return {range_.lower, boundary_};
  }

  // The end of the space becomes the empty upper bound.
  static KeyRange remove_prefix(KeyRange range) {
    return {range.lower.substr(kSpacePrefixBytes), range.upper.substr(kSpacePrefixBytes)};
  }

  const ReadOptions options_;
  engine::Snapshot latest_;
  std::string boundary_;
};

}  // namespace

void assign_engine_range(engine::OwnedKeyRange& output, Space space, KeyRange range) {
  output.lower.clear();
  output.upper.clear();
  append_engine_key(output.lower, space, range.lower);
  const Space next_space{space.database, get_successor(space.id)};
  append_engine_key(output.upper, range.upper.empty() ? next_space : space, range.upper);
}

std::unique_ptr<Cursor> make_snapshot_cursor(LocalTransaction& transaction, Space space,
                                             ReadOptions options) {
  return std::make_unique<SnapshotCursor>(transaction, space, options);
}

std::unique_ptr<Cursor> make_locking_cursor(LocalTransaction& transaction, Space space,
                                            ReadOptions options) {
  return std::make_unique<LockingCursor>(transaction, space, options);
}

}  // namespace tenantdb::txn
