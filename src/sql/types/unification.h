#pragma once

#include <span>
#include <string_view>

#include "sql/types/expression_type.h"

namespace tenantdb::sql {

struct UnifiedCollation {
  const Collation* collation;  // Null when no type has a collation.
  Coercibility coercibility;
};

// Applies MySQL's coercibility rules. Throws error 1267, 1270 or 1271, naming `operation`, when the
// collations conflict. Two collations of one character set conflict only `is_for_comparison`.
UnifiedCollation unify_collations(std::span<const ExpressionType> types, std::string_view operation,
                                  bool is_for_comparison);

// A DECIMAL type for a computed value; the digits are limited to those that a type may have.
ExpressionType make_computed_decimal_type(int integer_digit_count, int scale,
                                          bool is_unsigned = false);

// The digits before the decimal point that a value has at most, in a numeric context.
int count_integer_digits(const ExpressionType& type);

}  // namespace tenantdb::sql
