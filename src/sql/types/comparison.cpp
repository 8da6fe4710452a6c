#include "sql/types/comparison.h"

#include <algorithm>
#include <cmath>

#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

template <typename T>
int compare_numbers(T left, T right) {
  return (left > right) - (left < right);
}

}  // namespace

int compare_mixed_values(Value left, Value right, const Collation* collation) {
  if (left.is_null() || right.is_null()) return right.is_null() - left.is_null();
  if (left.kind() == ValueKind::kString) {
    return collation->compare(left.as_string(), right.as_string());
  }
  if (left.kind() == ValueKind::kDatetime || left.kind() == ValueKind::kTime) {
    return compare_numbers(left.as_integer(), right.as_integer());
  }
  if (has_small_coefficient(left) && has_small_coefficient(right)) {
    const int scale = std::max(left.small_decimal_scale(), right.small_decimal_scale());
    return compare_numbers(get_coefficient(left, scale), get_coefficient(right, scale));
  }
  if (left.kind() == ValueKind::kDouble || right.kind() == ValueKind::kDouble) {
    return compare_numbers(get_approximation(left), get_approximation(right));
  }
  return Decimal::compare(left.as_decimal(), right.as_decimal());
}

bool are_identical(Value left, Value right) {
  if (left.kind() != right.kind()) return false;
  if (left.kind() == ValueKind::kString) return left.as_string() == right.as_string();
  if (left.kind() == ValueKind::kDouble &&
      std::signbit(left.as_double()) != std::signbit(right.as_double())) {
    return false;
  }
  return compare_values(left, right, nullptr) == 0;
}

}  // namespace tenantdb::sql
