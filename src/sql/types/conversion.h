#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/error.h"
#include "sql/sql_mode.h"
#include "sql/types/expression_type.h"
#include "sql/types/temporal_parser.h"
#include "sql/types/time_zone.h"

namespace tenantdb::sql {

// What conversions need from the running statement. The pointers are never null in use.
struct ConversionContext {
  Arena* arena = nullptr;  // Receives results. The executor may rewind it between rows.
  Diagnostics* diagnostics = nullptr;
  const TimeZone* time_zone = nullptr;
  SqlMode sql_mode;
  // Set while INSERT, UPDATE or ALTER TABLE runs in strict mode without IGNORE.
  bool are_warnings_errors = false;
  std::int64_t start_time = 0;  // Of the statement, in microseconds since 1970.
  // Overrides `are_warnings_errors`. Conditions keep the error numbers of strict mode.
  bool is_strictness_suspended = false;
  bool* has_used_current_date = nullptr;  // If not null, set when a time becomes a datetime.

  // Records a warning, or throws it when `are_warnings_errors`.
  void warn(ErrorNumber number, std::string message) const;
  void note(ErrorNumber number, std::string message) const;
};

// Implicit conversions of a non-null value of `type`. They warn about text that is not consumed.
// `to_integer` rounds, and saturates at the limits of BIGINT and BIGINT UNSIGNED together.
__int128 to_integer(Value value, const ExpressionType& type, const ConversionContext& context);
double to_double(Value value, const ExpressionType& type, const ConversionContext& context);
Decimal to_decimal(Value value, const ExpressionType& type, const ConversionContext& context);
// As to_decimal, but truncates the binary fraction of a double to nanoseconds.
Decimal to_decimal_seconds(Value value, const ExpressionType& type,
                           const ConversionContext& context);
bool to_boolean(Value value, const ExpressionType& type, const ConversionContext& context);
// The text is in the type's character set, or ASCII when it has none.
std::string_view to_text(Value value, const ExpressionType& type, const ConversionContext& context);
std::string_view to_text_in_charset(Value value, const ExpressionType& from, Charset to,
                                    const ConversionContext& context);
// These return a packed value in the session's time zone, or warn and return nullopt.
std::optional<std::int64_t> to_datetime(Value value, const ExpressionType& type,
                                        const ConversionContext& context);
std::optional<std::int64_t> to_time(Value value, const ExpressionType& type,
                                    const ConversionContext& context);

// Reads any value as a date, datetime or time, without a warning. `prefers_time` decides how
// strings and numbers are read. Returns nullopt for a day that its month does not have.
std::optional<ParsedTemporal> read_temporal(Value value, const ExpressionType& type,
                                            bool prefers_time, const ConversionContext& context);
// Also warns about an invalid value, trailing text and a clamped time.
std::optional<ParsedTemporal> read_temporal_or_warn(Value value, const ExpressionType& type,
                                                    bool prefers_time,
                                                    const ConversionContext& context);
// The packed datetime of `temporal`; a time counts from the start of the current day.
std::int64_t get_packed_datetime(const ParsedTemporal& temporal, const ConversionContext& context);
// Whether NO_ZERO_DATE or NO_ZERO_IN_DATE forbids the date.
bool is_forbidden_date(const CivilTime& time, SqlMode mode);
// Whether the day is past the end of its month, and ALLOW_INVALID_DATES is not set.
bool is_forbidden_day(const CivilTime& time, SqlMode mode);
// The integer, decimal or double that a value of a type other than a string is in arithmetic.
Value to_number(Value value, const ExpressionType& type, const ConversionContext& context);
// A value's text for a message: at most 128 characters of valid UTF-8.
std::string describe_value(Value value, const ExpressionType& type,
                           const ConversionContext& context);

// Throws error 4078 for a number or a temporal type, which has no conversion to UUID.
void check_uuid_operand(const Type& type);
// Returns NULL for text that is no UUID, and then adds warning 1292 if `warns`.
Value to_uuid(Value value, const ExpressionType& from, const ConversionContext& context,
              bool warns = true);

// Converts to the representation of `to`, without enforcing its length, range or scale. NULL stays
// NULL, and an invalid date becomes NULL.
Value convert_value(Value value, const ExpressionType& from, const Type& to,
                    const ConversionContext& context);

// The destination of an assignment.
struct AssignmentTarget {
  std::string_view column_name;
  std::uint64_t row_number = 1;
  // ALTER TABLE, which converts FLOAT to text, text to BIT and fractions to members differently.
  bool is_type_change = false;
};

// Converts a value for storage in a column of type `to`: rounds, clamps, truncates, pads and
// validates, reporting each loss through `context.warn`. NULL stays NULL; the caller checks
// NOT NULL.
Value convert_for_assignment(Value value, const ExpressionType& from, const Type& to,
                             const AssignmentTarget& target, const ConversionContext& context);

// Parses the text of an unsigned numeric literal as BIGINT, BIGINT UNSIGNED, DECIMAL or DOUBLE.
Value parse_numeric_literal(std::string_view text, Arena& arena);

}  // namespace tenantdb::sql
