#include <algorithm>
#include <cfloat>

#include "sql/expression/call.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

Value convert_argument(const Arguments& arguments) {
  return convert_value(arguments.get_original(0), arguments.get_original_type(0),
                       arguments.node.type(), arguments.context);
}

void warn_out_of_range(const ConversionContext& context) {
  context.warn(ErrorNumber::kOutOfRangeForColumn, "Out of range value in CAST");
}

// Integers and strings wrap around; decimals, doubles and times saturate.
Value cast_to_integer(const Arguments& arguments) {
  const ExpressionType& target = arguments.node.type();
  const ValueKind kind = arguments.values[0].kind();
  if (kind != ValueKind::kDecimal && kind != ValueKind::kDouble && kind != ValueKind::kTime)
    return convert_argument(arguments);
  const __int128 number =
      kind == ValueKind::kDouble
          ? round_to_integer(arguments.get_double(0))
          : arguments.get_decimal(0).to_integer(
                kind == ValueKind::kTime ? Rounding::kTowardZero : Rounding::kHalfAwayFromZero);
  const IntegerRange range = get_integer_range(target);
  if (!range.contains(number)) {
    arguments.context.warn(ErrorNumber::kDataOverflow,
                           fmt::format("Got overflow when converting '{}' to {}. Value truncated",
                                       arguments.get_bytes(0), format_type(target)));
  }
  return make_integer_value(std::clamp(number, range.minimum, range.maximum), target.is_unsigned);
}

Value cast_to_decimal(const Arguments& arguments) {
  const ExpressionType& target = arguments.node.type();
  Decimal number = arguments.get_decimal(0).round(target.scale);
  if (number.count_integer_digits() > count_integer_digits(target)) {
    warn_out_of_range(arguments.context);
    const Decimal maximum = Decimal::get_maximum(target.get_precision(), target.scale);
    number = number.is_negative() ? maximum.negate() : maximum;
  }
  return Value::from_decimal(number, *arguments.context.arena);
}

Value cast_to_floating(const Arguments& arguments) {
  const Value number = Value::from_double(arguments.get_double(0));
  ConversionContext context = arguments.context;
  context.are_warnings_errors = false;
  return convert_for_assignment(number, make_floating_type(), arguments.node.type(), {"CAST"},
                                context);
}

Value cast_to_temporal(const Arguments& arguments) {
  const Value value = convert_argument(arguments);
  if (value.is_null()) return value;
  const std::int64_t packed = truncate_fraction(value.as_integer(), arguments.node.type().scale);
  if (value.kind() == ValueKind::kTime) return Value::from_time(packed);
  if (!is_forbidden_date(unpack_datetime(packed), arguments.context.sql_mode)) {
    return Value::from_datetime(packed);
  }
  arguments.context.warn(ErrorNumber::kTruncatedWrongValue,
                         fmt::format("Incorrect datetime value: '{}'", arguments.get_bytes(0)));
  return {};
}

// A client's literal may be invalid in its own character set. A cast checks it like bytes.
Value cast_to_text(const Arguments& arguments) {
  const Value text = convert_argument(arguments);
  if (get_valid_length(text.as_string(), arguments.charset) == text.as_string().size()) return text;
  return convert_value(text,
                       make_string_type(TypeId::kLongText, get_bin_collation(Charset::kBinary)),
                       arguments.node.type(), arguments.context);
}

Value cast_to_length(const Arguments& arguments, std::uint32_t length) {
  const std::string_view text = cast_to_text(arguments).as_string();
  const std::string_view prefix = get_prefix(text, length, arguments.charset);
  const bool is_binary = arguments.charset == Charset::kBinary;
  if (prefix.size() < text.size()) {
    arguments.context.warn(
        ErrorNumber::kTruncatedWrongValue,
        fmt::format("Truncated incorrect {}({}) value: '{}'", is_binary ? "BINARY" : "CHAR", length,
                    describe_value(arguments.values[0], arguments.get_type(0), arguments.context)));
  }
  if (!is_binary || prefix.size() == length) return Value::from_string(prefix);
  if (!arguments.check_result_size(length)) return {};
  return arguments.make_string(std::string(prefix).append(length - prefix.size(), '\0'));
}

// Malformed bytes make the result NULL in strict mode, and end it otherwise.
Value cast_character_codes(const Arguments& arguments) {
  const std::string_view bytes = arguments.get_bytes(0);
  const std::size_t valid_length = get_valid_length(bytes, arguments.charset);
  if (valid_length == bytes.size() || !is_multibyte(arguments.charset))
    return Value::from_string(bytes);
  arguments.context.warn(ErrorNumber::kInvalidCharacterString,
                         fmt::format("Invalid {} character string at byte {} of CHAR()",
                                     get_charset_name(arguments.charset), valid_length));
  return arguments.context.sql_mode.is_strict() ? Value()
                                                : Value::from_string(bytes.substr(0, valid_length));
}

ExpressionPtr make_string_cast(const ExpressionPtr& operand, const ExpressionType& target,
                               const Collation& collation) {
  if (target.id == TypeId::kChar) {
    return make_function(make_string_type_for_length(collation, target.length), {operand},
                         [length = target.length](const Arguments& arguments) {
                           return cast_to_length(arguments, length);
                         });
  }
  const ExpressionType& source = operand->type();
  const std::uint64_t length =
      std::uint64_t{source.get_display_length()} *
      (collation.charset == Charset::kBinary ? get_max_character_bytes(source.get_charset()) : 1);
  return make_function(make_string_type_for_length(collation, length), {operand},
                       source.traits.is_character_codes ? cast_character_codes : cast_to_text);
}

Value coerce_argument(const Arguments& arguments) {
  const ExpressionType& type = arguments.node.type();
  return type.is_string() && !type.is_uuid() ? Value::from_string(arguments.get_text(0))
                                             : convert_argument(arguments);
}

Value round_to_type(const Arguments& arguments) {
  return round_to_scale(convert_argument(arguments), arguments.node.type().get_display_scale(),
                        *arguments.context.arena);
}

}  // namespace

ExpressionPtr ExpressionFactory::make_cast(ExpressionPtr operand, ExpressionType target) const {
  if (target.is_uuid()) return make_conversion(std::move(operand), target);
  if (target.id == TypeId::kJson) return make_call("cast as json", {std::move(operand)});
  if (target.is_string()) {
    return make_string_cast(operand, target,
                            target.collation ? *target.collation : *options_.connection_collation);
  }
  validate_column_type(target, "CAST");
  target.coercibility = Coercibility::kNumeric;
  target.is_nullable = target.is_temporal();
  if (target.is_temporal()) {
    const ExpressionPtr cast =
        make_function(target, {std::move(operand)}, cast_to_temporal,
                      {.raw_implementation = allow_invalid_dates<cast_to_temporal>});
    return target.id == TypeId::kTime ? keep_invalid_dates(*this, cast) : cast;
  }
  const auto implementation = target.is_integer()    ? cast_to_integer
                              : target.is_floating() ? cast_to_floating
                                                     : cast_to_decimal;
  return make_function(std::move(target), {std::move(operand)}, implementation);
}

ExpressionPtr ExpressionFactory::make_collate(ExpressionPtr operand,
                                              const Collation& collation) const {
  const ExpressionType& source = operand->type();
  if ((source.has_collation() || source.id == TypeId::kNull) &&
      source.get_charset() != collation.charset) {
    throw_error(ErrorNumber::kCollationCharsetMismatch,
                "COLLATION '{}' is not valid for CHARACTER SET '{}'", collation.name,
                get_charset_name(source.get_charset()));
  }
  ExpressionType type = make_string_type_for_length(collation, source.get_display_length());
  type.coercibility = Coercibility::kExplicit;
  type.is_nullable = false;
  return make_function(std::move(type), {std::move(operand)}, convert_argument);
}

ExpressionPtr ExpressionFactory::make_conversion(ExpressionPtr operand,
                                                 const ExpressionType& target) const {
  const ExpressionType& source = operand->type();
  const bool has_same_values =
      source.get_value_kind() == target.get_value_kind() &&
      source.get_charset() == target.get_charset() && (source.is_uuid() || !target.is_uuid()) &&
      (source.id == TypeId::kTimestamp) == (target.id == TypeId::kTimestamp) &&
      (target.id != TypeId::kDate || source.id == TypeId::kDate) &&
      (target.id != TypeId::kDecimal || source.get_display_scale() == target.get_display_scale()) &&
      source.traits.prints_value_digits == target.traits.prints_value_digits;
  if (source.id == TypeId::kNull || has_same_values) return operand;
  ExpressionType type =
      target.with_nullable(target.is_uuid() || (target.is_temporal() && !source.is_temporal()));
  return make_function(
      std::move(type), {std::move(operand)}, coerce_argument,
      {.raw_implementation = target.is_temporal() ? allow_invalid_dates<coerce_argument> : nullptr,
       .unified_arguments = {0, target.is_string() ? 1U : 0U}});
}

ExpressionPtr ExpressionFactory::make_result(ExpressionPtr operand) const {
  const bool is_computed =
      operand->kind() == ExpressionKind::kOther || operand->kind() == ExpressionKind::kSubquery;
  if (operand->type().id != TypeId::kDecimal || !is_computed) return operand;
  return make_function(operand->type(), {operand}, round_to_type);
}

}  // namespace tenantdb::sql
