#include "sql/expression/comparison_domain.h"

#include <algorithm>
#include <cfloat>

#include "sql/types/comparison.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

bool is_exact_number(const ExpressionType& type) {
  return type.is_numeric() && !type.is_floating();
}

ExpressionType get_temporal_domain(const Expression& temporal, const Expression& other,
                                   const TypingOptions& options) {
  const TypeId id = temporal.type().id;
  if (id == TypeId::kTime && (other.type().id == id || !other.type().is_temporal())) {
    return make_temporal_type(id, kMaxFractionDigits);
  }
  // Converting the other operand to UTC keeps a TIMESTAMP column's index usable. That
  // requires each local time to have one instant.
  const bool is_utc = id == TypeId::kTimestamp &&
                      (other.type().id == id ||
                       (other.is_statement_constant() && !options.has_time_zone_transitions));
  return make_temporal_type(is_utc ? id : TypeId::kDatetime, kMaxFractionDigits);
}

// Whether `number` is compared exactly with `other`, which is not an exact number.
bool prefers_exact_domain(const Expression& number, const Expression& other) {
  if (!is_exact_number(number.type())) return false;
  if (other.type().has_collation()) {
    return number.type().id != TypeId::kDecimal || other.type().traits.is_hex_literal ||
           (other.is_typed_as_constant() && !number.is_typed_as_constant());
  }
  return number.type().id == TypeId::kBigInt && number.is_column() && other.is_statement_constant();
}

bool is_bit_column_with_bytes(const Expression& column, const Expression& other) {
  return column.type().id == TypeId::kBit && column.is_column() && other.is_statement_constant() &&
         other.type().is_string() && other.type().get_charset() == Charset::kBinary &&
         !other.type().traits.is_hex_literal;
}

// Comparisons and IN take the date's year. BETWEEN and CASE do not.
bool is_year_column_with_date(const Expression& column, const Expression& other) {
  return column.type().id == TypeId::kYear && column.is_column() && other.is_statement_constant() &&
         other.type().is_temporal() && other.type().id != TypeId::kTime;
}

// Returns kVarchar, without a collation, for strings.
ExpressionType get_pair_domain(const Expression& left, const Expression& right,
                               const TypingOptions& options) {
  const ExpressionType& left_type = left.type();
  const ExpressionType& right_type = right.type();
  if (left_type.id == TypeId::kNull && right_type.id == TypeId::kNull) return {};
  if (right_type.id == TypeId::kNull) return get_pair_domain(left, left, options);
  if (left_type.id == TypeId::kNull) return get_pair_domain(right, right, options);
  if (left_type.is_uuid() || right_type.is_uuid()) {
    check_uuid_operand(left_type);
    check_uuid_operand(right_type);
    return make_uuid_type();
  }
  if (right_type.id == TypeId::kTimestamp) return get_temporal_domain(right, left, options);
  if (left_type.is_temporal()) return get_temporal_domain(left, right, options);
  if (right_type.is_temporal()) return get_temporal_domain(right, left, options);
  if (left_type.has_collation() && right_type.has_collation()) return Type(TypeId::kVarchar);
  if ((left_type.id == TypeId::kYear && left.is_column() && right.is_statement_constant()) ||
      (right_type.id == TypeId::kYear && right.is_column() && left.is_statement_constant())) {
    return make_year_type();
  }
  if (is_bit_column_with_bytes(left, right) || is_bit_column_with_bytes(right, left)) {
    return left_type.id == TypeId::kBit ? left_type : right_type;
  }
  if ((is_exact_number(left_type) && is_exact_number(right_type)) ||
      prefers_exact_domain(left, right) || prefers_exact_domain(right, left)) {
    const bool keeps_dynamic_fraction = (left.has_dynamic_type() || right.has_dynamic_type()) &&
                                        !(left_type.is_integer() && right_type.is_integer());
    return make_decimal_type(Decimal::kMaxPrecision,
                             keeps_dynamic_fraction ? Decimal::kMaxScale : 0);
  }
  return get_double_result();
}

ExpressionType get_string_domain(const ExpressionList& operands, std::string_view operation,
                                 bool is_equality) {
  const Collation& collation = *find_comparison_collation(operands, operation);
  // Comparing ordinals keeps an ENUM column's index usable. Ordinal 0 reads as ''.
  const ExpressionType& first = operands.front()->type();
  if (is_equality && first.id == TypeId::kEnum && first.collation == &collation &&
      std::all_of(operands.begin() + 1, operands.end(),
                  [](const ExpressionPtr& operand) { return operand->is_statement_constant(); }) &&
      !find_member(first, "")) {
    return first;
  }
  return make_string_type(TypeId::kLongText, collation);
}

bool is_ordered_as_domain(const ExpressionType& type, const ExpressionType& domain) {
  switch (domain.id) {
    case TypeId::kDecimal:
      return is_exact_number(type);
    case TypeId::kDouble:
      // make_key_probe relies on the limit of DBL_DIG digits.
      if (type.is_floating()) return domain.scale == kFloatingScale;
      return is_exact_number(type) && type.get_precision() <= DBL_DIG;
    case TypeId::kDatetime:
      return type.id == TypeId::kDatetime || type.id == TypeId::kDate;
    case TypeId::kChar:
      return type.is_uuid();
    case TypeId::kLongText:
      return type.is_string() && type.collation == domain.collation;
    default:
      return type.id == domain.id && type.members == domain.members;
  }
}

Value find_ordinal(std::string_view text, const ExpressionType& domain) {
  if (domain.collation->compare(text, "") == 0) return Value::from_unsigned(0);
  return Value::from_unsigned(find_member(domain, text).value_or(domain.members->size()) + 1);
}

Value convert_to_year(Value value, const ExpressionType& type, const ConversionContext& context) {
  if (type.is_temporal() || type.traits.is_temporal_text) {
    return Value::from_small_decimal(
        unpack_datetime(to_datetime(value, type, context).value_or(0)).year, 0);
  }
  const Decimal number = to_decimal(value, type, context);
  const __int128 year = number.to_integer();
  const bool is_short_zero = year == 0 && type.is_string() && value.as_string().size() != 4 &&
                             Decimal::parse(value.as_string()).length != 0;
  if ((year > 0 && year < 100) || is_short_zero) {
    return Value::from_small_decimal(expand_two_digit_year(static_cast<int>(year)), 0);
  }
  return Value::from_decimal(number, *context.arena);
}

// Connectors send a BIT value back as the bytes that they received. As in MariaDB, digits are a
// decimal number instead, unless their bytes fit an indexed `column`.
Value convert_to_bits(Value value, const ExpressionType& type, const ExpressionType& column,
                      const ConversionContext& context) {
  const std::string_view bytes = value.as_string();
  // An ASCII digit has two leading zero bits.
  const bool is_decimal = (!column.traits.is_indexed || 8 * bytes.size() > column.length + 2) &&
                          bytes.find_first_not_of("0123456789") == std::string_view::npos;
  if (is_decimal || bytes.size() > sizeof(std::uint64_t)) {
    return Value::from_decimal(to_decimal(value, type, context), *context.arena);
  }
  return Value::from_decimal(to_number(value, type, context).as_decimal(), *context.arena);
}

// A date that the calendar lacks has no instant. The last one before it orders alike.
std::int64_t round_down_to_calendar(std::int64_t packed) {
  const CivilTime time = unpack_datetime(packed);
  const int day_count = get_days_in_month(time.year, time.month);
  if (time.year == 0 || (!time.has_zero_in_date() && time.day <= day_count)) return packed;
  const CivilTime next = {time.year, std::max(time.month, 1),
                          time.has_zero_in_date() ? 1 : day_count + 1};
  return pack_datetime(*from_day_microseconds(to_day_microseconds(next) - 1));
}

// Applications use bounds such as '2021-02-31'. Text that is no date compares as the zero date.
Value convert_to_temporal(Value value, const ExpressionType& type, const ExpressionType& domain,
                          ConversionContext context) {
  context.sql_mode.flags |= SqlMode::kAllowInvalidDates;
  if (domain.id == TypeId::kTimestamp) {
    const std::int64_t local = to_datetime(value, type, context).value_or(0);
    return Value::from_datetime(context.time_zone->to_utc(round_down_to_calendar(local)));
  }
  const Value converted = convert_value(value, type, domain, context);
  return converted.is_null() ? get_implicit_default(domain) : converted;
}

Value convert_operand_value(const Expression& operand, Value value, const ExpressionType& type,
                            const ExpressionType& domain, const ConversionContext& context) {
  if (domain.id == TypeId::kYear) return convert_to_year(value, type, context);
  if (domain.id == TypeId::kBit) return convert_to_bits(value, type, domain, context);
  if (domain.is_temporal()) return convert_to_temporal(value, type, domain, context);
  if (domain.is_uuid()) return to_uuid(value, type, context);
  if (domain.has_collation()) {
    const std::string_view text = coerce_text(operand, value, type, domain.get_charset(), context);
    return domain.id == TypeId::kEnum ? find_ordinal(text, domain) : Value::from_string(text);
  }
  const Value converted = convert_value(value, type, domain, context);
  if (domain.id == TypeId::kDouble && domain.scale < kFloatingScale) {
    return Value::from_double(round_fraction(converted.as_double(), domain.scale));
  }
  return converted;
}

}  // namespace

ExpressionType get_comparison_domain(const ExpressionFactory& factory,
                                     const ExpressionList& operands, std::string_view operation,
                                     bool is_equality) {
  if (operands.size() == 2 && (is_year_column_with_date(*operands[0], *operands[1]) ||
                               is_year_column_with_date(*operands[1], *operands[0]))) {
    return make_year_type();
  }
  ExpressionType domain = get_pair_domain(*operands[0], *operands[1], factory.options());
  for (std::size_t index = 2; index < operands.size(); ++index) {
    const ExpressionType next = get_pair_domain(*operands[0], *operands[index], factory.options());
    if (operands[index]->type().id == TypeId::kNull) continue;
    if (next.id == domain.id || operands[1]->type().id == TypeId::kNull) {
      domain = next.scale >= domain.scale || next.id != domain.id ? next : domain;
    } else if (next.is_uuid() || domain.is_uuid()) {
      domain = make_uuid_type();
    } else if (next.is_temporal() || domain.is_temporal()) {
      const bool is_time = next.is_temporal() != domain.is_temporal() &&
                           (next.id == TypeId::kTime || domain.id == TypeId::kTime);
      domain = make_temporal_type(is_time ? TypeId::kTime : TypeId::kDatetime, kMaxFractionDigits);
    } else {
      domain = get_double_result();
    }
  }
  // As in MariaDB, only the binary operators round floating-point numbers to their scale.
  if (domain.id == TypeId::kDouble && operands.size() == 2 && operation != "in") {
    return get_double_result(
        std::max(get_numeric_scale(operands[0]->type()), get_numeric_scale(operands[1]->type())));
  }
  return domain.id == TypeId::kVarchar ? get_string_domain(operands, operation, is_equality)
                                       : domain;
}

// MariaDB combines the types from left to right: an integer and text make a DECIMAL, and a DECIMAL
// and text a DOUBLE. It converts bounds to an integer column's type, and an index is exact too.
ExpressionType get_between_domain(const Call& call) {
  ExpressionType domain = get_comparison_domain(call.factory, call.arguments, call.name, false);
  const Expression& operand = *call.arguments[0];
  const bool may_use_index = !call.factory.options().is_table_expression &&
                             std::ranges::any_of(call.arguments, [](const ExpressionPtr& argument) {
                               return argument->is_column() && argument->type().traits.is_indexed;
                             });
  if (call.factory.options().has_legacy_rules || may_use_index ||
      (domain.id != TypeId::kDecimal && domain.id != TypeId::kDouble) ||
      (operand.is_column() && operand.type().is_integer())) {
    return domain;
  }
  std::optional<TypeId> combined;
  for (const ExpressionPtr& argument : call.arguments) {
    const ExpressionType& type = argument->type();
    const bool is_text =
        type.is_string() && !type.traits.is_hex_literal && !type.traits.is_extracted_json;
    if (argument->has_dynamic_type() ||
        !(is_text || type.is_integer() || type.id == TypeId::kDecimal)) {
      return domain;
    }
    const TypeId id = is_text             ? TypeId::kVarchar
                      : type.is_integer() ? TypeId::kBigInt
                                          : TypeId::kDecimal;
    if (!combined || combined == id) {
      combined = id;
    } else if (combined == TypeId::kBigInt || id == TypeId::kBigInt) {
      combined = TypeId::kDecimal;
    } else {
      return get_double_result();
    }
  }
  return make_decimal_type(Decimal::kMaxPrecision, 0);
}

ExpressionPtr convert_to_domain(const ExpressionFactory& factory, ExpressionPtr operand,
                                const ExpressionType& domain, bool rounds_quotient) {
  if (domain.is_temporal()) operand = keep_invalid_dates(factory, std::move(operand));
  // As in MariaDB, a quotient is not rounded to its type before it becomes a double.
  const bool is_double = domain.is_floating() && domain.scale >= kFloatingScale;
  const bool keeps_digits = is_double || (domain.id == TypeId::kDecimal && !rounds_quotient);
  if (!keeps_digits || factory.options().has_legacy_rules) {
    operand = factory.make_result(std::move(operand));
  } else if (ExpressionPtr precise = is_double ? operand->get_precise_form() : nullptr) {
    operand = std::move(precise);
  }
  const bool needs_original = operand->has_dynamic_type() && domain.scale != 0;
  if (needs_original ||
      (operand->type().id != TypeId::kNull && !is_ordered_as_domain(operand->type(), domain))) {
    const ExpressionType type = domain.id == TypeId::kYear  ? get_decimal_result(4, 0)
                                : domain.id == TypeId::kBit ? get_decimal_result(20, 0)
                                                            : domain;
    operand = make_function(
        type.with_nullable(domain.is_uuid()), {operand}, [domain](const Arguments& arguments) {
          return convert_operand_value(*arguments.node.arguments()[0], arguments.get_original(0),
                                       arguments.get_original_type(0), domain, arguments.context);
        });
  }
  return cache_if_constant(std::move(operand));
}

ExpressionPtr convert_to_instant(const ExpressionPtr& local_time, TimeZone::Occurrence occurrence) {
  return cache_if_constant(make_function(
      get_temporal_result(TypeId::kTimestamp, kMaxFractionDigits), {local_time},
      [occurrence](const Arguments& arguments) {
        const TimeZone& zone = *arguments.context.time_zone;
        const std::int64_t local = round_down_to_calendar(arguments.values[0].as_integer());
        const std::int64_t utc = zone.to_utc(local, occurrence);
        return Value::from_datetime(zone.to_local(utc) == local ? utc : truncate_fraction(utc, 0));
      }));
}

EqualityMatcher::EqualityMatcher(const ExpressionFactory& factory, ExpressionList& operands,
                                 std::string_view operation) {
  for (std::size_t index = 1; index < operands.size(); ++index) {
    ExpressionType domain =
        operation != "case" && is_year_column_with_date(*operands[0], *operands[index])
            ? ExpressionType(make_year_type())
            : get_pair_domain(*operands[0], *operands[index], factory.options());
    auto known = std::ranges::find(domains_, domain.id, &Type::id);
    if (operands[index]->type().id == TypeId::kNull) {
      domain_indexes_.push_back(0);
      continue;
    }
    if (known == domains_.end()) known = domains_.insert(known, domain);
    known->scale = std::max(known->scale, domain.scale);
    domain_indexes_.push_back(static_cast<std::uint8_t>(known - domains_.begin()));
  }
  if (domains_.empty())
    domains_.push_back(get_pair_domain(*operands[0], *operands[0], factory.options()));
  for (ExpressionType& domain : domains_) {
    if (domain.id != TypeId::kVarchar) continue;
    domain = get_string_domain(operands, operation, domains_.size() == 1);
  }
  for (std::size_t index = 1; index < operands.size(); ++index) {
    operands[index] =
        convert_to_domain(factory, operands[index], domains_[domain_indexes_[index - 1]]);
  }
  if (domains_.size() == 1) {
    operands[0] = convert_to_domain(factory, operands[0], domains_[0]);
  } else if (factory.options().has_legacy_rules) {
    operands[0] = factory.make_result(operands[0]);
  }
}

EqualityMatcher::Match EqualityMatcher::find_match(const ExpressionList& operands,
                                                   EvaluationContext& context) const {
  const Value operand = operands[0]->evaluate(context);
  Match match{.is_unknown = operand.is_null()};
  for (std::size_t index = 0; index < domain_indexes_.size() && !operand.is_null(); ++index) {
    const Value candidate = operands[index + 1]->evaluate(context);
    if (candidate.is_null()) {
      match.is_unknown = true;
      continue;
    }
    const ExpressionType& domain = domains_[domain_indexes_[index]];
    const Value converted =
        domains_.size() == 1
            ? operand
            : convert_operand_value(*operands[0], operand, operands[0]->type(), domain, context);
    if (compare_values(converted, candidate, domain.collation) == 0) {
      match.candidate_index = index;
      break;
    }
  }
  return match;
}

}  // namespace tenantdb::sql
