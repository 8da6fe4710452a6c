#pragma once

#include <cstdint>
#include <optional>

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

}  // namespace tenantdb::sql
