#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "sql/expression/factory.h"
#include "sql/scoped_value.h"
#include "sql/types/unification.h"

// The parts from which operators and functions are defined.
namespace tenantdb::sql {

// The largest string that a function returns; a longer one is NULL with warning 1301.
inline constexpr std::uint64_t kMaxResultBytes = std::uint64_t{64} << 20;
// Warns and returns false when a result of `byte_count` would exceed kMaxResultBytes.
bool check_result_size(unsigned __int128 byte_count, const ConversionContext& context);

// The evaluated arguments of a function. The getters convert, and require a non-null value.
struct Arguments {
  std::span<Value> values;
  const Expression& node;
  Charset charset;  // Of get_text's results.
  EvaluationContext& context;
  // Empty unless an argument has a dynamic type; then `values` before their conversion.
  std::span<TypedValue> originals;

  // Must precede the getters of each argument if FunctionOptions::is_lazy. Returns false for NULL.
  bool evaluate_argument(std::size_t index) const;

  std::size_t size() const { return values.size(); }
  bool is_null(std::size_t index) const { return values[index].is_null(); }
  const ExpressionType& get_type(std::size_t index) const {
    return node.arguments()[index]->type();
  }

  Value get_original(std::size_t index) const {
    return originals.empty() ? values[index] : originals[index].value;
  }
  const ExpressionType& get_original_type(std::size_t index) const {
    return originals.empty() ? get_type(index) : originals[index].type;
  }

  // Saturates at the limits of BIGINT.
  std::int64_t get_integer(std::size_t index) const;
  // Two's complement.
  std::uint64_t get_bits(std::size_t index) const;
  double get_double(std::size_t index) const;
  Decimal get_decimal(std::size_t index) const;
  std::string_view get_text(std::size_t index) const;
  // The text in the argument's own character set.
  std::string_view get_bytes(std::size_t index) const;
  // Requires: the argument has a temporal type other than TIMESTAMP.
  CivilTime get_civil_time(std::size_t index) const;

  Value make_string(std::string_view text) const;
  bool check_result_size(unsigned __int128 byte_count) const;
};

// Converts a value of `operand` to the character set of an operation. A constant's character is
// never replaced with '?', which would match other rows: that is error 1267, or 1300 for a binary
// literal, and a computed binary constant keeps its bytes.
std::string_view coerce_text(const Expression& operand, Value value, const ExpressionType& from,
                             Charset to, const ConversionContext& context);

// As coerce_text, for an operation that returns text. A literal that depends on the row, or comes
// from a subquery, is converted to utf8mb3 like a column: with '?' and warning 1977.
std::string_view coerce_result_text(const Expression& operand, Value value,
                                    const ExpressionType& from, Charset to,
                                    const ConversionContext& context);

// Whether the first Unicode operand has the collation of JSON_TYPE, which ignores case, and the
// others yield to it, as coercible ASCII text does in MariaDB.
bool has_json_type_collation(std::span<const ExpressionPtr> operands);

// The collation in which `operands` are compared; null if none has one.
const Collation* find_comparison_collation(std::span<const ExpressionPtr> operands,
                                           std::string_view operation);

// Converts the result of Expression::evaluate_typed to the node's own `type`, without a warning.
Value convert_to_static_type(const TypedValue& original, const ExpressionType& type,
                             ConversionContext context);

using Implementation = std::function<Value(const Arguments&)>;

// The indexes of arguments from `first` to before `end`.
struct ArgumentRange {
  std::size_t first = 0;
  std::size_t end = 0;
};

struct FunctionOptions {
  // Otherwise a NULL argument makes the result NULL without a call.
  bool accepts_null = false;
  Volatility volatility = Volatility::kPerStatement;
  // For Arguments::charset. The default is the result's character set.
  std::optional<Charset> charset;
  // The implementation evaluates the arguments that it needs. Requires: `accepts_null`.
  bool is_lazy = false;
  // If not null, the implementation for Expression::get_raw_form.
  Implementation raw_implementation;
  ArgumentRange unified_arguments;  // See get_unified_arguments().
};

// `type.is_nullable` tells whether `implementation` may return NULL.
ExpressionPtr make_function(ExpressionType type, ExpressionList arguments,
                            Implementation implementation, const FunctionOptions& options = {});

// The arguments that `node` converts to text in one common collation.
std::span<const ExpressionPtr> get_unified_arguments(const Expression& node);

// Calls `Evaluate` as under ALLOW_INVALID_DATES.
template <Value (*Evaluate)(const Arguments&)>
Value allow_invalid_dates(const Arguments& arguments) {
  auto& flags = arguments.context.sql_mode.flags;
  const ScopedValue relaxed_flags(flags, flags | SqlMode::kAllowInvalidDates);
  return Evaluate(arguments);
}

// Returns Expression::get_raw_form, or `operand` if it has none.
ExpressionPtr use_raw_form(ExpressionPtr operand);
// As in MariaDB, comparisons and readers of the time of day accept a cast of 30 February.
ExpressionPtr keep_invalid_dates(const ExpressionFactory& factory, ExpressionPtr operand);

// Evaluates `operand` once per execution if it is a computed statement constant.
ExpressionPtr cache_if_constant(ExpressionPtr operand);

// A call that is being resolved.
struct Call {
  const ExpressionFactory& factory;
  std::string_view name;
  ExpressionList arguments;
  // Those of the last get_comparison_collation() or get_string_result(), for build().
  mutable ArgumentRange unified_arguments;

  std::size_t size() const { return arguments.size(); }
  const ExpressionType& get_type(std::size_t index) const { return arguments[index]->type(); }
  // The value of an argument that is a numeric literal or parameter, or with `reads_variables` a
  // program's variable.
  std::optional<std::int64_t> inspect_integer(std::size_t index,
                                              bool reads_variables = false) const;

  // These consider `count` arguments from `first`.
  std::span<const ExpressionPtr> get_arguments(std::size_t first, std::size_t count) const;
  std::vector<ExpressionType> get_types(std::size_t first = 0, std::size_t count = -1) const;
  const Collation& get_comparison_collation(std::size_t first = 0, std::size_t count = -1) const;
  ExpressionType get_string_result(std::uint64_t length, std::size_t first = 0,
                                   std::size_t count = -1) const;
  // A string in the connection's collation.
  ExpressionType get_ascii_result(std::uint64_t length) const;

  ExpressionPtr build(ExpressionType type, Implementation implementation,
                      const FunctionOptions& options = {}) const;
};

// Result types. They are NOT NULL, except for strings.
ExpressionType get_boolean_result();
ExpressionType get_integer_result(std::uint32_t display_width = 11, bool is_unsigned = false);
ExpressionType get_double_result(int scale = kFloatingScale);
ExpressionType get_decimal_result(int integer_digit_count, int scale, bool is_unsigned = false);
ExpressionType get_temporal_result(TypeId id, int scale = 0);
ExpressionType get_binary_result(std::uint64_t length);
inline ExpressionType make_nullable(const ExpressionType& type) {
  return type.with_nullable(true);
}

// How a type takes part in arithmetic.
enum class NumericClass : std::uint8_t { kInteger, kDecimal, kDouble };
NumericClass get_numeric_class(const ExpressionType& type);
int get_numeric_scale(const ExpressionType& type);
bool is_unsigned_number(const ExpressionType& type);

// Throw error 1690 unless the result fits its type.
Value check_integer(__int128 number, bool is_unsigned, std::string_view operation);
Value check_double(double number, std::string_view operation);
Value check_decimal(const std::optional<Decimal>& number, std::string_view operation, Arena& arena);
// Returns NULL, with warning 1365 under ERROR_FOR_DIVISION_BY_ZERO.
Value report_division_by_zero(const ConversionContext& context);

inline constexpr std::uint32_t kVariadic = ~0U;

struct FunctionDefinition {
  std::string_view names;  // Lower-case synonyms, separated by commas.
  std::uint32_t min_argument_count;
  std::uint32_t max_argument_count;
  ExpressionPtr (*build)(const Call& call);
};

using FunctionTable = std::span<const FunctionDefinition>;

[[noreturn]] void throw_wrong_argument_count(std::string_view name);

}  // namespace tenantdb::sql
