#include "sql/types/unification.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "sql/error.h"

namespace tenantdb::sql {
namespace {

[[noreturn]] void throw_illegal_mix(std::span<const ExpressionType> types,
                                    std::string_view operation) {
  static constexpr std::string_view kCoercibilityNames[] = {
      "EXPLICIT", "NONE", "IMPLICIT", "SYSCONST", "COERCIBLE", "NUMERIC", "IGNORABLE"};
  if (types.size() > 3) {
    throw_error(ErrorNumber::kIllegalMixOfCollations,
                "Illegal mix of collations for operation '{}'", operation);
  }
  std::string list;
  for (const ExpressionType& type : types) {
    if (!list.empty()) list += types.size() == 2 ? " and " : ", ";
    list += fmt::format("({},{})", type.collation ? type.collation->name : "binary",
                        kCoercibilityNames[static_cast<int>(type.coercibility)]);
  }
  throw_error(types.size() == 3 ? ErrorNumber::kIllegalMixOfThreeCollations
                                : ErrorNumber::kIllegalMixOfTwoCollations,
              "Illegal mix of collations {} for operation '{}'", list, operation);
}

// Whether `other`, which has another character set, is converted to that of `winner`.
bool absorbs_charset(const UnifiedCollation& winner, const UnifiedCollation& other) {
  if (winner.coercibility > other.coercibility) return false;
  const bool is_stronger = winner.coercibility < other.coercibility;
  const bool is_superset =
      winner.collation->charset > other.collation->charset &&
      (is_utf8(winner.collation->charset) || !is_code_page(other.collation->charset));
  return is_superset || (is_stronger && (is_utf8(winner.collation->charset) ||
                                         other.coercibility >= Coercibility::kSystemConstant));
}

std::optional<UnifiedCollation> unify_pair(const UnifiedCollation& left,
                                           const UnifiedCollation& right) {
  const Charset charset = left.collation->charset;
  const UnifiedCollation& stronger = right.coercibility < left.coercibility ? right : left;
  const bool is_tie = left.coercibility == right.coercibility;
  if (charset != right.collation->charset) {
    if (charset == Charset::kBinary) return is_tie ? left : stronger;
    if (right.collation->charset == Charset::kBinary) return is_tie ? right : stronger;
    if (absorbs_charset(left, right)) return left;
    return absorbs_charset(right, left) ? std::optional(right) : std::nullopt;
  }
  if (!is_tie || left.collation == right.collation) return stronger;
  const bool is_left_bin = left.collation->weights == nullptr;
  const bool is_right_bin = right.collation->weights == nullptr;
  if (left.coercibility == Coercibility::kExplicit || (is_left_bin && is_right_bin)) {
    return std::nullopt;
  }
  if (is_left_bin || is_right_bin) return is_left_bin ? left : right;
  return UnifiedCollation{&get_bin_collation(charset), Coercibility::kNone};
}

template <typename Projection>
auto get_maximum(std::span<const ExpressionType> types, Projection projection) {
  return std::invoke(projection, std::ranges::max(types, {}, projection));
}

ExpressionType unify_exact_numbers(std::span<const ExpressionType> types) {
  const bool is_unsigned = std::ranges::all_of(types, &Type::is_unsigned);
  const bool has_mixed_signs = !is_unsigned && std::ranges::any_of(types, &Type::is_unsigned);
  const TypeId id = get_maximum(types, [](const ExpressionType& type) {
    return type.id == TypeId::kYear  ? TypeId::kSmallInt
           : type.id == TypeId::kBit ? TypeId::kBigInt
                                     : type.id;
  });
  const int integer_digit_count = get_maximum(types, count_integer_digits);
  if (id == TypeId::kDecimal || has_mixed_signs) {
    return make_computed_decimal_type(integer_digit_count, get_maximum(types, &Type::scale),
                                      is_unsigned);
  }
  return make_integer_type(id, is_unsigned, integer_digit_count + !is_unsigned);
}

ExpressionType unify_floating_numbers(std::span<const ExpressionType> types) {
  const bool fits_float = std::ranges::all_of(types, [](const ExpressionType& type) {
    return type.id == TypeId::kFloat || type.id <= TypeId::kMediumInt || type.id == TypeId::kYear;
  });
  ExpressionType result = make_floating_type(fits_float ? TypeId::kFloat : TypeId::kDouble);
  result.scale = get_maximum(types, &Type::scale);
  if (result.scale < kFloatingScale)
    result.length = types.size() == 1 ? types.front().length : result.length + result.scale;
  return result;
}

ExpressionType unify_strings(std::span<const ExpressionType> types, std::string_view operation) {
  UnifiedCollation unified = unify_collations(types, operation, false);
  // A column of NULL literals is a binary string that gives no collation to numbers and dates.
  if (unified.coercibility == Coercibility::kIgnorable &&
      !std::ranges::all_of(types, &Type::has_collation)) {
    unified = {&get_default_collation(Charset::kUtf8mb4), Coercibility::kNumeric};
  }
  const bool is_binary = unified.collation->charset == Charset::kBinary;
  const std::uint64_t length = get_maximum(types, [&](const ExpressionType& type) -> std::uint64_t {
    const std::uint64_t character_bytes = get_max_character_bytes(type.get_charset());
    if (type.is_large_object()) return type.get_display_length() / (is_binary ? 1 : 4);
    return type.get_display_length() * (is_binary ? character_bytes : 1);
  });
  ExpressionType result = make_string_type_for_length(*unified.collation, length);
  const TypeId largest_id = get_maximum(
      types, [](const ExpressionType& type) { return type.is_string() ? type.id : TypeId::kChar; });
  if (largest_id >= TypeId::kTinyText) {
    const bool is_json = std::ranges::all_of(
        types, [](const ExpressionType& type) { return type.id == TypeId::kJson; });
    const TypeId id = std::max({result.id, TypeId::kText, std::min(largest_id, TypeId::kLongText)});
    result = make_string_type(is_json ? TypeId::kJson : id, *unified.collation);
  }
  result.coercibility = unified.coercibility;
  result.traits.is_json_type_name = types.front().traits.is_json_type_name && !is_binary &&
                                    unified.coercibility == Coercibility::kLiteral;
  result.traits.has_json_check = std::ranges::all_of(types, &ExpressionType::is_json);
  return result;
}

// Requires: no type is kNull.
ExpressionType unify_non_null_types(std::span<const ExpressionType> types,
                                    std::string_view operation) {
  const bool have_same_id = std::ranges::all_of(
      types, [&](const ExpressionType& type) { return type.id == types.front().id; });
  if (std::ranges::any_of(types, &Type::is_uuid)) return make_uuid_type();
  if (std::ranges::all_of(types, &Type::is_geometry)) {
    const GeometryKind kind = types.front().geometry;
    const bool have_same_kind =
        std::ranges::count(types, kind, &Type::geometry) == std::ssize(types);
    return make_geometry_type(have_same_kind ? kind : GeometryKind::kAny);
  }
  ExpressionType result;
  if (have_same_id && (types.front().id == TypeId::kBit || types.front().id == TypeId::kYear)) {
    result = std::ranges::max(types, {}, &Type::length);
  } else if (std::ranges::all_of(types, &Type::is_numeric)) {
    result = std::ranges::any_of(types, &Type::is_floating) ? unify_floating_numbers(types)
                                                            : unify_exact_numbers(types);
  } else if (std::ranges::all_of(types, &Type::is_temporal)) {
    result = make_temporal_type(have_same_id ? types.front().id : TypeId::kDatetime,
                                get_maximum(types, &Type::scale));
  } else {
    return unify_strings(types, operation);
  }
  result.coercibility = Coercibility::kNumeric;
  result.traits.is_boolean =
      std::ranges::all_of(types, &ExpressionTraits::is_boolean, &ExpressionType::traits);
  return result;
}

}  // namespace

UnifiedCollation unify_collations(std::span<const ExpressionType> types, std::string_view operation,
                                  bool is_for_comparison) {
  UnifiedCollation result{nullptr, Coercibility::kIgnorable};
  bool has_conflict = false;
  for (const ExpressionType& type : types) {
    if (!type.has_collation() && type.id != TypeId::kBit) continue;
    UnifiedCollation next{
        type.has_collation() ? type.collation : &get_default_collation(Charset::kBinary),
        type.coercibility};
    if (type.is_uuid()) next = {&get_default_collation(Charset::kAscii), Coercibility::kNumeric};
    const auto unified = result.collation != nullptr ? unify_pair(result, next) : next;
    has_conflict = has_conflict || !unified;
    result = unified.value_or(result);
    if (!unified && result.coercibility == Coercibility::kExplicit) {
      throw_illegal_mix(types, operation);
    }
  }
  // A COLLATE clause on a later operand resolves a conflict between earlier ones.
  if ((has_conflict && result.coercibility != Coercibility::kExplicit) ||
      (is_for_comparison && result.coercibility == Coercibility::kNone)) {
    throw_illegal_mix(types, operation);
  }
  return result;
}

ExpressionType make_computed_decimal_type(int integer_digit_count, int scale, bool is_unsigned) {
  scale = std::min(scale, Decimal::kMaxScale);
  const int precision =
      std::clamp(std::max(integer_digit_count, 0) + scale, 1, Decimal::kMaxPrecision);
  return make_decimal_type(precision, scale, is_unsigned);
}

int count_integer_digits(const ExpressionType& type) {
  return type.get_precision() - (type.scale < kFloatingScale ? type.scale : 0);
}

ExpressionType unify_types(std::span<const ExpressionType> types, std::string_view operation) {
  std::vector<ExpressionType> non_null_types;
  std::ranges::copy_if(types, std::back_inserter(non_null_types),
                       [](const ExpressionType& type) { return type.id != TypeId::kNull; });
  if (non_null_types.empty()) {
    ExpressionType type;
    type.coercibility = Coercibility::kIgnorable;
    return type;
  }
  return unify_non_null_types(non_null_types, operation)
      .with_nullable(std::ranges::any_of(types, &Type::is_nullable));
}

}  // namespace tenantdb::sql
