#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "sql/expression/expression.h"

namespace tenantdb::sql {

// The session settings that result types depend on; part of a cached plan's key.
struct TypingOptions {
  const Collation* connection_collation = &get_default_collation(Charset::kUtf8mb4);
  SqlMode sql_mode;
  int division_scale_increment = 4;        // @@div_precision_increment
  bool has_time_zone_transitions = false;  // TimeZone::has_transitions of @@time_zone.
  bool has_legacy_rules = false;           // See TableDefinition::has_legacy_expressions.
  bool is_table_expression = false;        // Its value must not depend on the table's indexes.
};

// Whether the lower-case `name` is an operator or a built-in scalar function, supported or not.
bool is_builtin_function(std::string_view name);
// Also covers whole families of names, which a stored function may use all the same.
bool is_unsupported_function(const std::string& name);

// Builds expression nodes: derives each result type as MariaDB does and inserts the implicit
// conversions. Nothing is evaluated while building, so a tree is valid for any parameter values
// of the same types, except those read through Expression::inspect_constant.
class ExpressionFactory {
 public:
  explicit ExpressionFactory(const TypingOptions& options) : options_(options) {}

  const TypingOptions& options() const { return options_; }

  // Both copy the value's memory. The first uses get_literal_type and the connection's collation.
  ExpressionPtr make_literal(Value value) const;
  ExpressionPtr make_literal(Value value, ExpressionType type) const;
  // DATE '...', TIME '...' or TIMESTAMP '...' (pass kDatetime).
  ExpressionPtr make_temporal_literal(TypeId id, std::string_view text) const;

  // Resolves an operator or a scalar function by name, in any letter case. Throws error 1235 or
  // 1305 for an unknown name and 1582 for a wrong argument count. The operators are:
  //   + - * / % div | & ^ << >> ~    ("-" and "+" also take one argument)
  //   = <=> <> != < <= > >= and or xor not    ("and" and "or" take two or more)
  //   between, in, like (with an optional escape), regexp
  //   "is null", "is not null", "is true", "is not true", "is false", "is not false"
  // Negate the others with "not". Special syntax maps to plain calls: trim, ltrim and rtrim take
  // the string to remove as their second argument; POSITION(a IN b) is locate(a, b).
  ExpressionPtr make_call(std::string_view name, ExpressionList arguments) const;

  // Compares rows of equal length; `name` is a comparison operator, or "in" for a row of a list.
  ExpressionPtr make_row_comparison(std::string_view name, const ExpressionList& left,
                                    const ExpressionList& right) const;
  // `left` IN (`rows`), all of which have the same length.
  ExpressionPtr make_row_in(const ExpressionList& left, std::span<const ExpressionList> rows) const;
  // `branches` alternates WHEN and THEN. `operand` and `otherwise` may be null.
  ExpressionPtr make_case(ExpressionPtr operand, ExpressionList branches,
                          ExpressionPtr otherwise) const;

  // CAST and CONVERT. `target` is kBigInt, kDecimal, kFloat, kDouble, kDate, kTime, kDatetime,
  // kChar for CHAR(n) and BINARY(n), or kVarchar for those without a length and for
  // CONVERT(... USING ...). A null collation means the connection's.
  ExpressionPtr make_cast(ExpressionPtr operand, ExpressionType target) const;
  ExpressionPtr make_collate(ExpressionPtr operand, const Collation& collation) const;

  // DATE_ADD, DATE_SUB, TIMESTAMPADD and `date` +/- INTERVAL `amount` `unit`.
  ExpressionPtr make_date_add(ExpressionPtr date, ExpressionPtr amount, IntervalUnit unit,
                              bool is_subtraction) const;
  ExpressionPtr make_extract(IntervalUnit unit, ExpressionPtr date) const;
  ExpressionPtr make_timestamp_diff(IntervalUnit unit, ExpressionPtr start,
                                    ExpressionPtr end) const;

  // Converts to a type from unify_types. Returns `operand` when its values need no change.
  ExpressionPtr make_conversion(ExpressionPtr operand, const ExpressionType& target) const;
  // Rounds a computed decimal to its type's scale. Apply it to select items and to the keys of
  // GROUP BY and ORDER BY. Returns `operand` for other types and for columns.
  ExpressionPtr make_result(ExpressionPtr operand) const;
  // Converts the operands as "=" does, for IN subqueries and hash joins. Afterwards compare_values
  // accepts their values, and equal values have equal keys (append_key).
  std::pair<ExpressionPtr, ExpressionPtr> make_comparable(ExpressionPtr left,
                                                          ExpressionPtr right) const;

 private:
  TypingOptions options_;
};

}  // namespace tenantdb::sql
