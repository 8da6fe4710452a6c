#pragma once

#include <optional>

#include "sql/types/value.h"

// Exact arithmetic that operators and aggregates share.
namespace tenantdb::sql {

struct Call;

// The scale of argument `index` as a double. As in MariaDB, DATE_ADD of a string has the scale of a
// time, unlike other strings.
int get_operand_scale(const Call& call, std::size_t index);

// The operands are integers or decimals. Throws error 1690 on overflow.
Value add_decimals(Value left, Value right, Arena& arena);

// Computes as many digits as MariaDB does, which can exceed the scale of the result's type: they
// show in 1/3*3. `guard_digit_count` further digits follow. Requires: `divisor` is not zero.
std::optional<Decimal> divide_decimals(const Decimal& dividend, const Decimal& divisor,
                                       int scale_increment, int guard_digit_count = 0);

}  // namespace tenantdb::sql
