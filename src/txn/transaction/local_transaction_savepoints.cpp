// The partial rollbacks of a LocalTransaction.

#include <algorithm>

#include "txn/transaction/cursors.h"
#include "txn/transaction/effects.h"
#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {

Result<void> LocalTransaction::set_savepoint(std::string_view name) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  TDB_TRY(savepoints_.push_savepoint(name, writes_.get_mark(), locks_.keys.size()));
  complete_writes();
  return {};
}

Result<void> LocalTransaction::rollback_to_savepoint(std::string_view name) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  TDB_ASSIGN(const std::size_t index, savepoints_.find_savepoint(name));
  const SavepointStack::Marks marks = savepoints_.get_marks(index);
  TDB_TRY(roll_back_writes(marks.write_mark));
  release_inserts(marks.write_mark, marks.key_lock_count, /*keeps_unwritten=*/true);
  if (!locks_.holds_data_locks()) {
    for (const Space space : savepoints_.take_metadata_locks(marks)) {
      shared_.locks.unlock_space(locks_, space, SpaceLockMode::kMetadata);
    }
  }
  savepoints_.remove_savepoints(index + 1);
  ++version_;
  return {};
}

Result<void> LocalTransaction::try_restore_version(std::uint64_t version) {
  if (!undo_point_ || undo_point_->version != version || version_ != version + 1) {
    return {};
  }
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  const UndoPoint undo_point = *undo_point_;
  complete_writes(undo_point.write_mark);
  release_inserts(undo_point.write_mark, undo_point.key_lock_count, /*keeps_unwritten=*/false);
  savepoints_.restore_savepoints(undo_point.released_savepoints);
  version_ = version;
  set_idle(true);
  return {};
}

void LocalTransaction::release_inserts(WriteSet::Mark mark, std::size_t first_index,
                                       bool keeps_unwritten) {
  absl::erase_if(unlocked_inserts_, [mark](const auto& insert) { return insert.second >= mark; });
  shared_.locks.unlock_inserts(locks_, first_index, keeps_unwritten);
}

Result<void> LocalTransaction::release_savepoint(std::string_view name) {
  TDB_TRY(confirm_reads());
  TDB_TRY(wait_for_dependencies());
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  TDB_ASSIGN(const std::size_t index, savepoints_.find_savepoint(name));
  undo_point_ = {version_, completed_writes_.end, locks_.keys.size(),
                 savepoints_.remove_savepoints(index)};
  ++version_;
  has_released_savepoint_ = true;
  return {};
}

Result<void> LocalTransaction::preserve_space(Space space) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  savepoints_.add_preserved_space({space, writes_.get_mark()});
  return {};
}

Result<void> LocalTransaction::roll_back_writes(WriteSet::Mark mark) {
  TDB_ASSIGN(const Effects effects, load_effects());
  const auto is_needed = [&](const KeyChange& change) { return effects.is_needed(change); };
  WriteSet preserved_writes(shared_.write_sets);
  engine::OwnedKeyRange range;
  for (const SavepointStack::PreservedSpace& preserved : savepoints_.get_preserved_spaces()) {
    if (const WriteSet::Mark end = std::min(preserved.mark, writes_.get_mark()); end > mark) {
      assign_engine_range(range, preserved.space, {});
      TDB_TRY(preserved_writes.copy_changes(writes_.get_view().get_prefix(end), range.view(),
                                            is_needed));
    }
  }
  complete_writes(mark);

  TDB_TRY(writes_.copy_changes(preserved_writes.get_view(), {}, is_needed));
  for (SavepointStack::PreservedSpace& preserved : savepoints_.get_preserved_spaces()) {
    if (preserved.mark > mark) {
      preserved.mark = writes_.get_mark();
    }
  }
  TDB_ASSIGN(const Effects remaining_effects, load_effects());
  for (const Space space : effects.dropped_spaces) {
    if (space.database == kTemporaryDatabase && !remaining_effects.is_dropped(space)) {
      TDB_TRY(Effects::add_dropped_space(writes_, space));
    }
  }
  complete_writes();
  return {};
}

}  // namespace tenantdb::txn
