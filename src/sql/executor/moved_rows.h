#pragma once

#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/executor/buffers.h"

namespace tenantdb::sql {

// Tracks the rows whose keys a multi-table UPDATE or its cascades have changed, so that the
// buffered assignments of later targets reach the rows for which they were computed.
class MovedRows {
 public:
  void track_table(const Table& table, Execution& execution) {
    tables_.try_emplace({table.database, table.row_space}, execution);
  }

  void record_move(const Table& table, std::string_view old_key, std::string_view new_key) {
    const auto entry = tables_.find({table.database, table.row_space});
    if (entry == tables_.end() || old_key == new_key) return;
    Keys& keys = entry->second;
    const std::string_view* original_key = keys.original_by_current.find(old_key);
    const auto original = keys.current_by_original.insert(original_key ? *original_key : old_key);
    const auto current = keys.original_by_current.insert(new_key);
    moves_.push_back({&keys, original.key, original.is_new ? original.key : original.mapped});
    original.mapped = current.key;
    current.mapped = original.key;
  }

  std::size_t get_move_count() const { return moves_.size(); }

  // Forgets all but the first `move_count` moves, after IGNORE has undone a row's cascades.
  void undo_moves(std::size_t move_count) {
    for (; moves_.size() > move_count; moves_.pop_back()) {
      const Move& move = moves_.back();
      move.keys->current_by_original.insert(move.original_key).mapped = move.previous_key;
      move.keys->original_by_current.insert(move.previous_key).mapped = move.original_key;
    }
  }

  std::string_view get_current_key(const Table& table, std::string_view original_key) {
    const auto entry = tables_.find({table.database, table.row_space});
    const std::string_view* key =
        entry == tables_.end() ? nullptr : entry->second.current_by_original.find(original_key);
    return key != nullptr ? *key : original_key;
  }

 private:
  struct Keys {
    explicit Keys(Execution& execution)
        : current_by_original(execution), original_by_current(execution) {}

    KeyMap<std::string_view> current_by_original;
    KeyMap<std::string_view> original_by_current;
  };

  struct Move {
    Keys* keys;
    std::string_view original_key;
    std::string_view previous_key;
  };

  std::map<std::pair<DatabaseId, SpaceId>, Keys> tables_;
  std::vector<Move> moves_;
};

}  // namespace tenantdb::sql
