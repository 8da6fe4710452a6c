#include "sql/expression/arithmetic.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "sql/expression/function_tables.h"
#include "sql/functions/temporal_arguments.h"
#include "sql/stack_check.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

// + - and * on integer values, the hottest arithmetic.
class IntegerExpression final : public Expression {
 public:
  IntegerExpression(char symbol, ExpressionType type, ExpressionList operands)
      : Expression(ExpressionKind::kOther, std::move(type), std::move(operands)), symbol_(symbol) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const Value left = arguments()[0]->evaluate(context);
    const Value right = arguments()[1]->evaluate(context);
    if (left.is_null() || right.is_null()) return {};
    const __int128 a = to_integer(left, arguments()[0]->type(), context);
    const __int128 b = to_integer(right, arguments()[1]->type(), context);
    __int128 result = symbol_ == '+' ? a + b : a - b;
    if (symbol_ == '*' && __builtin_mul_overflow(a, b, &result)) result = kMaxUnsigned + 1;
    const Value value = make_integer_value(result, type().is_unsigned);
    if (value.as_wide_integer() == result) [[likely]]
      return value;
    return check_integer(result, type().is_unsigned, fmt::format("{} {} {}", a, symbol_, b));
  }

 private:
  char symbol_;
};

bool has_subquery(const ExpressionPtr& operand) {
  check_stack();
  return operand->kind() == ExpressionKind::kSubquery ||
         std::ranges::any_of(operand->arguments(), has_subquery);
}

// For the operators whose second operand MariaDB evaluates although the first is NULL. A subquery
// there can start the transaction's snapshot.
ExpressionPtr build_eager_operation(const Call& call, ExpressionType type,
                                    Implementation implementation) {
  if (!has_subquery(call.arguments[1]))
    return call.build(std::move(type), std::move(implementation));
  type.is_nullable |= call.get_type(0).is_nullable || call.get_type(1).is_nullable;
  return call.build(
      std::move(type),
      [implementation = std::move(implementation)](const Arguments& arguments) {
        return arguments.is_null(0) || arguments.is_null(1) ? Value() : implementation(arguments);
      },
      {.accepts_null = true});
}

NumericClass get_common_class(const Call& call) {
  return std::max(get_numeric_class(call.get_type(0)), get_numeric_class(call.get_type(1)));
}

int get_common_scale(const Call& call) {
  return std::max(get_operand_scale(call, 0), get_operand_scale(call, 1));
}

bool has_unsigned_operand(const Call& call) {
  return is_unsigned_number(call.get_type(0)) || is_unsigned_number(call.get_type(1));
}

ExpressionPtr build_integer_operation(const Call& call, int digit_count, bool is_unsigned) {
  ExpressionType type = get_integer_result(digit_count + !is_unsigned, is_unsigned);
  type.is_nullable = call.get_type(0).is_nullable || call.get_type(1).is_nullable;
  return std::make_shared<IntegerExpression>(call.name[0], std::move(type), call.arguments);
}

Value get_number(const Arguments& arguments, std::size_t index) {
  if (!arguments.originals.empty() && arguments.node.type().id == TypeId::kDecimal) {
    return Value::from_decimal(arguments.get_decimal(index), *arguments.context.arena);
  }
  return to_number(arguments.values[index], arguments.get_type(index), arguments.context);
}

Value negate_decimal(Value number, Arena& arena) {
  return Value::from_decimal(number.as_decimal().negate(), arena);
}

// The parser has no negative literals, so this node stands for them.
class IntegerNegationExpression final : public Expression {
 public:
  explicit IntegerNegationExpression(const ExpressionPtr& operand)
      : Expression(ExpressionKind::kOther,
                   get_integer_result(operand->type().get_precision() + 1)
                       .with_nullable(operand->type().is_nullable),
                   {operand}) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const Value value = arguments()[0]->evaluate(context);
    if (value.is_null()) return value;
    return check_integer(-to_integer(value, arguments()[0]->type(), context), false, "-");
  }

  std::optional<Value> inspect_constant() const override {
    const std::optional<Value> value = arguments()[0]->inspect_constant();
    if (!value || !value->is_integral()) return std::nullopt;
    return check_integer(-value->as_wide_integer(), false, "-");
  }
};

ExpressionPtr build_negation(const Call& call) {
  const ExpressionType& operand = call.get_type(0);
  NumericClass numeric_class = get_numeric_class(operand);
  if (operand.id == TypeId::kBigInt && operand.is_unsigned) {
    const std::optional<Value> constant = call.arguments[0]->inspect_current_value();
    if (constant && !constant->is_null() && -constant->as_wide_integer() < kMinSigned) {
      numeric_class = NumericClass::kDecimal;
    }
  }
  switch (numeric_class) {
    case NumericClass::kInteger:
      return std::make_shared<IntegerNegationExpression>(call.arguments[0]);
    case NumericClass::kDecimal: {
      ExpressionType type = get_decimal_result(count_integer_digits(operand), operand.scale);
      type.traits.extended_scale = operand.traits.extended_scale;
      return call.build(type, [](const Arguments& arguments) {
        return negate_decimal(get_number(arguments, 0), *arguments.context.arena);
      });
    }
    case NumericClass::kDouble:
      break;
  }
  return call.build(get_double_result(get_operand_scale(call, 0)), [](const Arguments& arguments) {
    return Value::from_double(-arguments.get_double(0));
  });
}

// As in MariaDB, operands that cancel each other give a zero without fractional digits.
Value add_or_subtract_decimals(const Arguments& arguments, bool subtracts) {
  Arena& arena = *arguments.context.arena;
  const Value left = get_number(arguments, 0);
  const Value right = get_number(arguments, 1);
  const Value sum = add_decimals(left, subtracts ? negate_decimal(right, arena) : right, arena);
  const bool cancels = sum.is_small_decimal() && sum.as_integer() == 0 &&
                       (subtracts || !left.as_decimal().is_zero());
  return cancels ? Value::from_small_decimal(0, 0) : sum;
}

ExpressionPtr build_addition(const Call& call) {
  const bool subtracts = call.name == "-";
  if (call.size() == 1) return subtracts ? build_negation(call) : call.arguments[0];
  const int digit_count =
      std::max(count_integer_digits(call.get_type(0)), count_integer_digits(call.get_type(1))) + 1;
  switch (get_common_class(call)) {
    case NumericClass::kInteger: {
      const bool is_forced_signed =
          subtracts && call.factory.options().sql_mode.has(SqlMode::kNoUnsignedSubtraction);
      return build_integer_operation(call, digit_count,
                                     has_unsigned_operand(call) && !is_forced_signed);
    }
    case NumericClass::kDecimal:
      return call.build(get_decimal_result(digit_count, get_common_scale(call)),
                        [subtracts](const Arguments& arguments) {
                          return add_or_subtract_decimals(arguments, subtracts);
                        });
    case NumericClass::kDouble:
      break;
  }
  return build_eager_operation(
      call, get_double_result(get_common_scale(call)), [subtracts](const Arguments& arguments) {
        const double left = arguments.get_double(0);
        const double right = arguments.get_double(1);
        return subtracts ? check_double(left - right, "-") : check_double(left + right, "+");
      });
}

Value multiply_decimals(const Arguments& arguments) {
  const Value left = get_number(arguments, 0);
  const Value right = get_number(arguments, 1);
  __int128 product = 0;
  if (has_small_coefficient(left) && has_small_coefficient(right) &&
      !__builtin_mul_overflow(left.as_wide_integer(), right.as_wide_integer(), &product)) {
    const int scale = left.small_decimal_scale() + right.small_decimal_scale();
    return Value::from_decimal(Decimal::from_integer(product, scale), *arguments.context.arena);
  }
  return check_decimal(Decimal::multiply(left.as_decimal(), right.as_decimal()), "*",
                       *arguments.context.arena);
}

ExpressionPtr build_multiplication(const Call& call) {
  const ExpressionType& left = call.get_type(0);
  const ExpressionType& right = call.get_type(1);
  const int digit_count = count_integer_digits(left) + count_integer_digits(right);
  switch (get_common_class(call)) {
    case NumericClass::kInteger:
      return build_integer_operation(call, digit_count, has_unsigned_operand(call));
    case NumericClass::kDecimal:
      return call.build(get_decimal_result(digit_count, left.scale + right.scale),
                        multiply_decimals);
    case NumericClass::kDouble:
      break;
  }
  return build_eager_operation(call, get_double_result(get_common_scale(call)),
                               [](const Arguments& arguments) {
                                 const double left_number = arguments.get_double(0);
                                 return check_double(left_number * arguments.get_double(1), "*");
                               });
}

// Returns `result`, or the negative decimal nearest to zero for a zero that `is_negative`.
Value keep_sign_of_zero(Value result, bool is_negative, Arena& arena) {
  if (result.is_null() || !is_negative || !result.as_decimal().is_zero()) return result;
  return Value::from_decimal(Decimal::from_integer(-1, Decimal::kMaxScale), arena);
}

ExpressionPtr build_division(const Call& call) {
  const int increment = call.factory.options().division_scale_increment;
  if (get_common_class(call) == NumericClass::kDouble) {
    return build_eager_operation(
        call, make_nullable(get_double_result(get_common_scale(call) + increment)),
        [](const Arguments& arguments) {
          const double dividend = arguments.get_double(0);
          const double divisor = arguments.get_double(1);
          return divisor == 0 ? report_division_by_zero(arguments.context)
                              : check_double(dividend / divisor, "/");
        });
  }
  const ExpressionType& left = call.get_type(0);
  const ExpressionType type = get_decimal_result(
      count_integer_digits(left) + call.get_type(1).scale, left.scale + increment);
  const auto make_implementation = [increment](bool keeps_sign) {
    return [increment, keeps_sign](const Arguments& arguments) {
      const Decimal divisor = arguments.get_decimal(1);
      if (divisor.is_zero()) return report_division_by_zero(arguments.context);
      const Decimal dividend = arguments.get_decimal(0);
      Arena& arena = *arguments.context.arena;
      return keep_sign_of_zero(
          check_decimal(divide_decimals(dividend, divisor, increment), "/", arena),
          keeps_sign && !dividend.is_zero() && dividend.is_negative() != divisor.is_negative(),
          arena);
    };
  };
  return call.build(make_nullable(type), make_implementation(false),
                    {.raw_implementation = make_implementation(true)});
}

Value divide_to_integer(const Arguments& arguments) {
  const bool is_unsigned = arguments.node.type().is_unsigned;
  const Value left = arguments.values[0];
  const Value right = arguments.values[1];
  if (left.is_integral() && right.is_integral() && right.as_integer() != 0) {
    return check_integer(left.as_wide_integer() / right.as_wide_integer(), is_unsigned, "DIV");
  }
  const Decimal dividend = arguments.get_decimal(0);
  const Decimal divisor = arguments.get_decimal(1);
  if (divisor.is_zero()) return report_division_by_zero(arguments.context);
  const std::optional<Decimal> quotient = Decimal::divide(dividend, divisor, 0);
  return check_integer(quotient ? quotient->to_integer() : kMaxUnsigned + 1, is_unsigned, "DIV");
}

ExpressionPtr build_integer_division(const Call& call) {
  const ExpressionType type = make_nullable(get_integer_result(21, has_unsigned_operand(call)));
  // MariaDB divides temporal values, ENUM and SET as decimals.
  return get_common_class(call) == NumericClass::kInteger && call.get_type(0).is_numeric() &&
                 call.get_type(1).is_numeric()
             ? build_eager_operation(call, type, divide_to_integer)
             : call.build(type, divide_to_integer);
}

Value get_integer_remainder(const Arguments& arguments) {
  const __int128 divisor = get_number(arguments, 1).as_wide_integer();
  if (divisor == 0) return report_division_by_zero(arguments.context);
  return make_integer_value(get_number(arguments, 0).as_wide_integer() % divisor,
                            arguments.node.type().is_unsigned);
}

template <bool KeepsSign>
Value get_decimal_remainder(const Arguments& arguments) {
  const Decimal divisor = arguments.get_decimal(1);
  if (divisor.is_zero()) return report_division_by_zero(arguments.context);
  const Decimal dividend = arguments.get_decimal(0);
  Arena& arena = *arguments.context.arena;
  return keep_sign_of_zero(Value::from_decimal(Decimal::get_remainder(dividend, divisor), arena),
                           KeepsSign && dividend.is_negative(), arena);
}

Value get_double_remainder(const Arguments& arguments) {
  const double dividend = arguments.get_double(0);
  const double divisor = arguments.get_double(1);
  if (divisor == 0) return report_division_by_zero(arguments.context);
  return Value::from_double(std::fmod(dividend, divisor));
}

ExpressionPtr build_remainder(const Call& call) {
  const int digit_count =
      std::max(count_integer_digits(call.get_type(0)), count_integer_digits(call.get_type(1)));
  switch (get_common_class(call)) {
    case NumericClass::kInteger:
      return build_eager_operation(
          call,
          make_nullable(get_integer_result(digit_count + 1, is_unsigned_number(call.get_type(0)))),
          get_integer_remainder);
    case NumericClass::kDecimal:
      return call.build(make_nullable(get_decimal_result(digit_count, get_common_scale(call))),
                        get_decimal_remainder<false>,
                        {.raw_implementation = get_decimal_remainder<true>});
    case NumericClass::kDouble:
      break;
  }
  return build_eager_operation(call, make_nullable(get_double_result(get_common_scale(call))),
                               get_double_remainder);
}

// Unlike other integer contexts, a bit operation rounds a string's fraction.
std::uint64_t get_operand_bits(const Arguments& arguments, std::size_t index) {
  if (arguments.values[index].is_integral()) return arguments.values[index].as_unsigned();
  return static_cast<std::uint64_t>(
      std::clamp(arguments.get_decimal(index).to_integer(), kMinSigned, kMaxUnsigned));
}

std::uint64_t apply_bit_operator(char symbol, std::uint64_t left, std::uint64_t right) {
  switch (symbol) {
    case '|':
      return left | right;
    case '&':
      return left & right;
    case '^':
      return left ^ right;
    case '<':
      return right < 64 ? left << right : 0;
    default:
      return right < 64 ? left >> right : 0;
  }
}

ExpressionPtr build_bit_operation(const Call& call) {
  const char symbol = call.name[0];
  const auto implementation = [symbol](const Arguments& arguments) {
    const std::uint64_t left = get_operand_bits(arguments, 0);
    return Value::from_unsigned(apply_bit_operator(symbol, left, get_operand_bits(arguments, 1)));
  };
  const ExpressionType type = get_integer_result(21, true);
  return symbol == '|' || symbol == '&' ? call.build(type, implementation)
                                        : build_eager_operation(call, type, implementation);
}

ExpressionPtr build_bit_inversion(const Call& call) {
  return call.build(get_integer_result(21, true), [](const Arguments& arguments) {
    return Value::from_unsigned(~get_operand_bits(arguments, 0));
  });
}

ExpressionPtr build_bit_count(const Call& call) {
  return call.build(get_integer_result(2), [](const Arguments& arguments) {
    return Value::from_integer(std::popcount(get_operand_bits(arguments, 0)));
  });
}

constexpr FunctionDefinition kOperators[] = {
    {"+,-", 1, 2, build_addition},    {"*", 2, 2, build_multiplication},
    {"/", 2, 2, build_division},      {"div", 2, 2, build_integer_division},
    {"%,mod", 2, 2, build_remainder}, {"|,&,^,<<,>>", 2, 2, build_bit_operation},
    {"~", 1, 1, build_bit_inversion}, {"bit_count", 1, 1, build_bit_count},
};

}  // namespace

int get_operand_scale(const Call& call, std::size_t index) {
  const ExpressionType& type = call.get_type(index);
  if (type.traits.arithmetic_scale) return *type.traits.arithmetic_scale;
  if (!type.traits.is_temporal_text || type.traits.text_fraction == TextFraction::kUnknown ||
      call.factory.options().has_legacy_rules)
    return get_numeric_scale(type);
  const int scale = inspect_temporal_scale(call, index, false);
  // The number of a constant's fractional digits is not known before it is evaluated.
  const Expression& operand = *call.arguments[index];
  const Expression& date = operand.arguments().empty() ? operand : *operand.arguments().front();
  return scale != 0 && date.is_statement_constant() ? kFloatingScale : scale;
}

Value add_decimals(Value left, Value right, Arena& arena) {
  if (has_small_coefficient(left) && has_small_coefficient(right)) {
    const int scale = std::max(left.small_decimal_scale(), right.small_decimal_scale());
    const __int128 sum = get_coefficient(left, scale) + get_coefficient(right, scale);
    if (sum > kMinSigned && sum <= kMaxSigned) {
      return Value::from_small_decimal(static_cast<std::int64_t>(sum), scale);
    }
  }
  return check_decimal(Decimal::add(left.as_decimal(), right.as_decimal()), "+", arena);
}

std::optional<Decimal> divide_decimals(const Decimal& dividend, const Decimal& divisor,
                                       int scale_increment, int guard_digit_count) {
  if (dividend.is_zero()) return Decimal();
  // MariaDB computes in words of nine digits.
  const auto round_to_words = [](int digit_count) { return (digit_count + 8) / 9 * 9; };
  const int scale = std::max(round_to_words(dividend.scale()) + round_to_words(divisor.scale()),
                             round_to_words(dividend.scale() + divisor.scale() + scale_increment));
  return Decimal::divide(dividend, divisor, scale + guard_digit_count);
}

FunctionTable get_arithmetic_operators() {
  return kOperators;
}

}  // namespace tenantdb::sql
