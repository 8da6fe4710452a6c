#include "sql/types/expression_type.h"

#include <algorithm>

#include "sql/error.h"
#include "sql/types/temporal.h"

namespace tenantdb::sql {

Type ExpressionType::get_column_type() const {
  Type type = static_cast<const Type&>(*this);
  type.coercibility = Coercibility::kImplicit;
  if (traits.column_width != 0) type.length = traits.column_width;
  return type;
}

ExpressionType ExpressionType::with_full_width() const {
  ExpressionType type = *this;
  type.traits.column_width = 0;
  if (id == TypeId::kTinyInt && !is_zerofill)
    type.length = std::max(length, make_integer_type(id, is_unsigned).length);
  return type;
}

ExpressionType get_marker_type(Value value, const Collation& connection_collation) {
  if (value.is_blob()) return get_literal_type(value, get_bin_collation(Charset::kBinary));
  const Collation* own =
      value.get_collation_id() != 0 ? find_collation(value.get_collation_id()) : nullptr;
  const bool keeps_own = own != nullptr && own->charset == connection_collation.charset;
  return get_literal_type(value, keeps_own ? *own : connection_collation);
}

std::uint8_t get_parameter_scale(Value value) {
  if (value.kind() == ValueKind::kDecimal) {
    return static_cast<std::uint8_t>(value.as_decimal().scale());
  }
  if (value.kind() != ValueKind::kDatetime && value.kind() != ValueKind::kTime) return 0;
  if (value.get_declared_scale() != 0) return value.get_declared_scale();
  return value.as_integer() % kMicrosecondsPerSecond != 0 ? kMaxFractionDigits : 0;
}

ExpressionType get_literal_type(Value value, const Collation& collation) {
  ExpressionType type;
  if (value.is_integral()) {
    const bool is_unsigned = value.kind() == ValueKind::kUnsigned;
    const auto digit_count =
        static_cast<std::uint32_t>(fmt::formatted_size("{}", value.as_wide_integer()));
    type = make_integer_type(digit_count < 10 ? TypeId::kInt : TypeId::kBigInt, is_unsigned,
                             digit_count + !is_unsigned);
  } else if (value.kind() == ValueKind::kDecimal) {
    const Decimal number = value.as_decimal();
    const int scale = std::min(number.scale(), Decimal::kMaxScale);
    type = make_decimal_type(std::max(number.count_integer_digits(), 1) + scale, scale);
    if (number.scale() > scale)
      type.traits.extended_scale = static_cast<std::uint8_t>(number.scale());
  } else if (value.kind() == ValueKind::kDouble) {
    type = make_floating_type();
  } else if (value.get_hint() == ParameterHint::kUuid) {
    return make_uuid_type().with_nullable(false);
  } else if (value.kind() == ValueKind::kString) {
    type = make_string_type_for_length(collation,
                                       count_characters(value.as_string(), collation.charset));
  } else if (value.is_date()) {
    type = make_temporal_type(TypeId::kDate);
  } else if (!value.is_null()) {
    type = make_temporal_type(value.kind() == ValueKind::kTime ? TypeId::kTime : TypeId::kDatetime,
                              get_parameter_scale(value));
  }
  type.is_nullable = value.is_null();
  type.coercibility = value.is_null()    ? Coercibility::kIgnorable
                      : type.is_string() ? Coercibility::kLiteral
                                         : Coercibility::kNumeric;
  return type;
}

}  // namespace tenantdb::sql
