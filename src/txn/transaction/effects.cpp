#include "txn/transaction/effects.h"

#include <algorithm>

namespace tenantdb::txn {
namespace {

constexpr DatabaseId kReservedDatabase{0xffffffff};
constexpr std::string_view kReservedPrefix = "\xff\xff\xff\xff";
constexpr std::string_view kTemporaryPrefix = "\xff\xff\xff\xfe";
constexpr Space kDroppedSpaces{kReservedDatabase, SpaceId{0}};
constexpr Space kDroppedDatabases{kReservedDatabase, SpaceId{1}};
constexpr Space kAnnotations{kReservedDatabase, SpaceId{2}};

Result<void> add_effect(WriteSet& writes, Space kind, Space target, std::string_view value) {
  std::string key;
  append_engine_key(key, kind);
  append_engine_key(key, target);
  return writes.write(key, std::nullopt, value);
}

}  // namespace

Result<void> Effects::add_dropped_space(WriteSet& writes, Space space) {
  return add_effect(writes, kDroppedSpaces, space, "");
}

Result<void> Effects::add_dropped_database(WriteSet& writes, DatabaseId database) {
  return add_effect(writes, kDroppedDatabases, {database}, "");
}

Result<void> Effects::set_annotation(WriteSet& writes, DatabaseId database,
                                     std::string_view bytes) {
  return add_effect(writes, kAnnotations, {database}, bytes);
}

Result<Effects> Effects::load(const WriteSet& writes) {
  Effects effects;
  WriteSetCursor cursor;
  cursor.reset(writes.get_view(), {kReservedPrefix, {}}, Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_effect, cursor.next());
    if (!has_effect) {
      return effects;
    }
    const KeyChange& effect = cursor.get_change();
    const Space target = get_key_space(effect.get_key());
    if (effect.get_space() == kDroppedSpaces) {
      effects.dropped_spaces.push_back(target);
    } else if (effect.get_space() == kDroppedDatabases) {
      effects.dropped_databases.push_back(target.database);
    } else {
      effects.annotations.push_back({target.database, std::string(*effect.after)});
    }
  }
}

KeyRange Effects::get_data_range() {
  return {{}, kTemporaryPrefix};
}

KeyRange Effects::get_temporary_range() {
  return {kTemporaryPrefix, kReservedPrefix};
}

bool Effects::is_dropped(DatabaseId database) const {
  return std::ranges::binary_search(dropped_databases, database);
}

bool Effects::is_dropped(Space space) const {
  return is_dropped(space.database) || std::ranges::binary_search(dropped_spaces, space);
}

bool Effects::is_needed(const KeyChange& change) const {
  if (change.get_space() == kDroppedSpaces) {
    return get_key_space(change.get_key()).database != kTemporaryDatabase;
  }
  return change.before != change.after && !is_dropped(change.get_space());
}

Result<void> Effects::visit_changes(WriteSet::View writes, ChangeVisitor visitor) const {
  WriteSetCursor cursor;
  cursor.reset(std::move(writes), get_data_range(), Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_change, cursor.next());
    if (!has_change) {
      return {};
    }
    if (is_needed(cursor.get_change())) {
      TDB_TRY(visitor(cursor.get_change()));
    }
  }
}

void Effects::remove_redundant_drops() {
  std::erase_if(dropped_spaces, [&](Space space) {
    return space.database == kTemporaryDatabase || is_dropped(space.database);
  });
}

}  // namespace tenantdb::txn
