#include "sql/types/value.h"

#include <cstring>

namespace tenantdb::sql {

static_assert(sizeof(Value) == 16 && std::is_trivially_copyable_v<Value>);

Value Value::from_decimal(const Decimal& number, Arena& arena) {
  if (const auto coefficient = number.get_small_coefficient()) {
    return from_small_decimal(*coefficient, number.scale());
  }
  Value value = from_string(arena.copy({reinterpret_cast<const char*>(&number), sizeof number}));
  value.kind_ = ValueKind::kDecimal;
  return value;
}

Decimal Value::as_decimal() const {
  if (size_ == 0) return Decimal::from_integer(as_wide_integer(), scale_);
  Decimal number;
  std::memcpy(&number, data_, sizeof number);
  return number;
}

}  // namespace tenantdb::sql
