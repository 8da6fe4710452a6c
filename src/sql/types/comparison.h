#pragma once

#include <cstdint>

#include "sql/types/collation.h"
#include "sql/types/value.h"

namespace tenantdb::sql {

int compare_mixed_values(Value left, Value right, const Collation* collation);

// Returns a negative number, zero or a positive number. NULL equals NULL and precedes every other
// value. Requires: non-null values are both numbers, of any kinds, or have the same kind.
// `collation` applies to strings.
inline int compare_values(Value left, Value right, const Collation* collation) {
  if (left.kind() == ValueKind::kInteger && right.kind() == ValueKind::kInteger) {
    return (left.as_integer() > right.as_integer()) - (left.as_integer() < right.as_integer());
  }
  return compare_mixed_values(left, right, collation);
}

// Whether two values of one column type have the same stored bytes.
bool are_identical(Value left, Value right);

}  // namespace tenantdb::sql
