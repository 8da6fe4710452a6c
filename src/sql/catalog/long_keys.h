#pragma once

#include <algorithm>

#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

// Whether the index is a unique key on a whole TEXT or BLOB column. MariaDB implements such a key
// with a hash, and checks it before the others.
inline bool is_long_unique_key(const TableDefinition& definition, const IndexDefinition& index) {
  return index.kind == IndexKind::kUnique &&
         std::ranges::any_of(index.parts, [&](const KeyPart& part) {
           return part.prefix_length == 0 &&
                  definition.columns[part.column_index].type.is_large_object();
         });
}

}  // namespace tenantdb::sql
