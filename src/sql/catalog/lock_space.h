#pragma once

#include "engine/hashed_key.h"
#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

// The space that statements lock to keep DDL from changing a base table or view. A view has no
// space, so its name selects one in a database that holds no data.
inline txn::Space get_lock_space(const Table& table) {
  if (table.definition->kind != TableKind::kView) return table.get_row_space();
  constexpr std::uint32_t kViewLockBit = 0x40000000;
  return {DatabaseId{to_number(table.database) | kViewLockBit},
          SpaceId{static_cast<std::uint32_t>(engine::hash_key(table.definition->name, 0).hash)}};
}

}  // namespace tenantdb::sql
