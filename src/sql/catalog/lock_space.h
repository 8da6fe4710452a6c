#pragma once

#include "engine/hashed_key.h"
#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

// Views and routines have no space, so a name selects one in a database that holds no data.
inline txn::Space get_name_lock_space(DatabaseId database, std::string_view name,
                                      std::uint64_t seed) {
  constexpr std::uint32_t kNameLockBit = 0x40000000;
  return {DatabaseId{to_number(database) | kNameLockBit},
          SpaceId{static_cast<std::uint32_t>(engine::hash_key(name, seed).hash)}};
}

// The space that statements lock to keep DDL from changing a base table or view.
inline txn::Space get_lock_space(const Table& table) {
  return table.definition->kind == TableKind::kView
             ? get_name_lock_space(table.database, table.definition->name, 0)
             : table.get_row_space();
}

// Likewise, for a stored procedure or function.
inline txn::Space get_lock_space(DatabaseId database, const ProgramDefinition& routine) {
  return get_name_lock_space(database, routine.name, 1 + static_cast<std::uint64_t>(routine.kind));
}

}  // namespace tenantdb::sql
