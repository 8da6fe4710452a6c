#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "sql/types/type.h"

namespace tenantdb::sql {

// Whether a computed string can have fractional seconds when it is read as a time. kUnknown means
// kOfArguments for a constant and kPossible otherwise.
enum class TextFraction : std::uint8_t { kUnknown, kPossible, kNone, kOfArguments };

// MariaDB converts, compares and prints equal values of one data type differently, depending on the
// expression that yields them. These traits describe that expression. They are never stored, and do
// not affect a value's encoding.
struct ExpressionTraits {
  // Those that a temporary table loses.
  bool is_hex_literal = false;  // 0x41: a binary string that is an integer where one is expected.
  bool is_boolean = false;      // A condition, which JSON functions write as true or false.
  bool is_extracted_json = false;  // JSON_EXTRACT, which compares and converts without quotes.
  bool is_temporal_text = false;   // DATE_ADD of a string, which is a date or time as a number.
  bool is_variable_text = false;   // Its numeric prefix is read without a warning.
  bool is_current_time = false;    // NOW(), whose instant is known even if its local time repeats.
  // A DECIMAL that is printed with each value's own scale, or a BIT that is printed as a number.
  bool prints_value_digits = false;
  // If not 0, the scale of a DECIMAL literal that exceeds Decimal::kMaxScale.
  std::uint8_t extended_scale = 0;
  // The scale of a string in arithmetic, which is otherwise floating.
  std::optional<std::uint8_t> arithmetic_scale;

  // Those that it keeps.
  bool hides_zero_fraction = false;  // A DATETIME(6) that is printed without ".000000".
  bool has_json_check = false;       // A text column with CHECK (JSON_VALID(column)).
  bool is_indexed = false;           // A BIT, DECIMAL or temporal column that is part of an index.
  bool is_character_codes = false;   // The bytes of CHAR(... USING), before their cast.
  bool is_json_type_name = false;  // JSON_TYPE, which ignores case as a comparison's first operand.
  TextFraction text_fraction = TextFraction::kUnknown;
  std::uint8_t column_width = 0;  // If not 0, the display width of a column made from this result.

  // The traits of a derived table's column that holds the expression's values.
  ExpressionTraits get_materialized_traits() const {
    return {.hides_zero_fraction = hides_zero_fraction,
            .has_json_check = has_json_check,
            .is_indexed = is_indexed,
            .is_character_codes = is_character_codes,
            .is_json_type_name = is_json_type_name,
            .text_fraction = text_fraction,
            .column_width = column_width};
  }
};

// The data type of an expression's values, and the traits of that expression.
struct ExpressionType : Type {
  ExpressionType() = default;
  // These give the default traits. A reference may be to the base of an ExpressionType, whose
  // traits a copy loses, so only a new Type converts implicitly.
  ExpressionType(Type&& type) : Type(std::move(type)) {}  // NOLINT(google-explicit-constructor)
  explicit ExpressionType(const Type& type) : Type(type) {}

  ExpressionTraits traits;

  bool is_json() const { return id == TypeId::kJson || traits.has_json_check; }
  // The fractional digits in the text of a DECIMAL.
  int get_display_scale() const {
    return traits.extended_scale != 0 ? traits.extended_scale : scale;
  }

  // Widens a TINYINT to the display width of its range. Drivers read a TINYINT(1) as a Boolean.
  ExpressionType with_full_width() const;
  ExpressionType with_nullable(bool nullable) const {
    ExpressionType type = *this;
    type.is_nullable = nullable;
    return type;
  }
  // The type of a table column that holds the expression's values.
  Type get_column_type() const;
};

struct TypedValue {
  Value value;
  ExpressionType type;
};

// The type of a literal or parameter. `collation` applies to a string. A temporal value is a
// DATETIME or TIME with scale 0 or 6.
ExpressionType get_literal_type(Value value, const Collation& collation);
// The fractional digits that the type of a parameter with this value has.
std::uint8_t get_parameter_scale(Value value);
// The type of a `?` marker's value. Text keeps its own collation if that has the character set of
// `connection_collation`.
ExpressionType get_marker_type(Value value, const Collation& connection_collation);

// The type of a UNION column or of CASE over `types`; convert each input with make_conversion.
// `operation` is for the error about collations that cannot be mixed.
ExpressionType unify_types(std::span<const ExpressionType> types, std::string_view operation);

}  // namespace tenantdb::sql
