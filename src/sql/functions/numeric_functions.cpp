#include <algorithm>
#include <cmath>
#include <numbers>

#include "sql/expression/arithmetic.h"
#include "sql/expression/expression_states.h"
#include "sql/expression/function_tables.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

ExpressionPtr build_abs(const Call& call) {
  const ExpressionType& operand = call.get_type(0);
  switch (get_numeric_class(operand)) {
    case NumericClass::kInteger:
      return call.build(
          get_integer_result(operand.get_precision() + 1, is_unsigned_number(operand)),
          [](const Arguments& arguments) {
            return check_integer(arguments.get_decimal(0).get_absolute().to_integer(),
                                 arguments.node.type().is_unsigned, "abs");
          });
    case NumericClass::kDecimal:
      return call.build(
          get_decimal_result(count_integer_digits(operand), operand.scale, operand.is_unsigned),
          [](const Arguments& arguments) {
            return Value::from_decimal(arguments.get_decimal(0).get_absolute(),
                                       *arguments.context.arena);
          });
    case NumericClass::kDouble:
      break;
  }
  return call.build(get_double_result(get_operand_scale(call, 0)), [](const Arguments& arguments) {
    return Value::from_double(std::abs(arguments.get_double(0)));
  });
}

ExpressionPtr build_sign(const Call& call) {
  return call.build(get_integer_result(2), [](const Arguments& arguments) {
    const double number = arguments.get_double(0);
    return Value::from_integer((number > 0) - (number < 0));
  });
}

Value make_exact_result(const Decimal& number, const Arguments& arguments) {
  const ExpressionType& type = arguments.node.type();
  return type.is_integer() ? check_integer(number.to_integer(), type.is_unsigned, "round")
                           : Value::from_decimal(number, *arguments.context.arena);
}

void refuse_temporal_rounding(const Call& call) {
  const ExpressionType& operand = call.get_type(0);
  if (operand.is_temporal() && operand.id != TypeId::kDate) {
    throw_not_supported(fmt::format("{} of a {}", call.name, get_type_name(operand)));
  }
}

// As in MariaDB, a rounded condition is still true or false in JSON.
bool rounds_condition(const Call& call) {
  return call.get_type(0).traits.is_boolean && !call.factory.options().has_legacy_rules &&
         (call.size() == 1 || call.inspect_integer(1) >= 0);
}

ExpressionPtr build_floor_or_ceiling(const Call& call) {
  if (rounds_condition(call)) return call.arguments.front();
  refuse_temporal_rounding(call);
  const Rounding rounding = call.name == "floor" ? Rounding::kFloor : Rounding::kCeiling;
  const ExpressionType& operand = call.get_type(0);
  if (get_numeric_class(operand) == NumericClass::kDouble) {
    return call.build(get_double_result(0), [rounding](const Arguments& arguments) {
      const double number = arguments.get_double(0);
      return Value::from_double(rounding == Rounding::kFloor ? std::floor(number)
                                                             : std::ceil(number));
    });
  }
  const int digit_count = count_integer_digits(operand) + (operand.scale > 0);
  const ExpressionType type =
      operand.id == TypeId::kDecimal && digit_count > kMaxSmallScale
          ? get_decimal_result(digit_count, 0)
          : get_integer_result(digit_count + 1, is_unsigned_number(operand));
  return call.build(type, [rounding](const Arguments& arguments) {
    return make_exact_result(arguments.get_decimal(0).round(0, rounding), arguments);
  });
}

ExpressionType get_round_type(const Call& call) {
  const ExpressionType& operand = call.get_type(0);
  const std::optional<std::int64_t> digits =
      call.size() == 1 ? 0 : call.inspect_integer(1, /*reads_variables=*/true);
  const int scale = digits ? static_cast<int>(std::clamp<std::int64_t>(*digits, 0, kFloatingScale))
                           : get_numeric_scale(operand);
  switch (get_numeric_class(operand)) {
    case NumericClass::kInteger:
      // Rounding a BIGINT to tens can exceed its range.
      if (operand.get_precision() > kMaxSmallScale && call.name == "round" &&
          digits.value_or(-1) < 0) {
        return get_decimal_result(operand.get_precision() + 1, 0);
      }
      return get_integer_result(operand.get_precision() + 2, is_unsigned_number(operand));
    case NumericClass::kDecimal:
      return get_decimal_result(count_integer_digits(operand) + 1, scale);
    case NumericClass::kDouble:
      break;
  }
  return get_double_result(scale);
}

ExpressionPtr build_round(const Call& call) {
  if (rounds_condition(call)) return call.arguments.front();
  refuse_temporal_rounding(call);
  const bool truncates = call.name == "truncate";
  ExpressionType result_type = get_round_type(call);
  result_type.is_unsigned |= call.get_type(0).is_unsigned;
  return call.build(result_type, [truncates](const Arguments& arguments) {
    const ExpressionType& type = arguments.node.type();
    const int scale = static_cast<int>(
        std::clamp<std::int64_t>(arguments.size() == 1 ? 0 : arguments.get_integer(1), -400, 400));
    if (type.is_floating()) {
      return check_double(round_double(arguments.get_double(0), scale, truncates),
                          truncates ? "truncate" : "round");
    }
    return make_exact_result(arguments.get_decimal(0).round(
                                 std::min<int>(scale, type.scale),
                                 truncates ? Rounding::kTowardZero : Rounding::kHalfAwayFromZero),
                             arguments);
  });
}

// A result that is not a number is NULL.
ExpressionPtr build_real_function(const Call& call, double (*compute)(double, double)) {
  return call.build(
      make_nullable(get_double_result()), [compute, name = call.name](const Arguments& arguments) {
        const double x = arguments.get_double(0);
        const double y = compute(x, arguments.size() > 1 ? arguments.get_double(1) : 1);
        return std::isnan(y) && !name.starts_with("pow") ? Value() : check_double(y, name);
      });
}

template <double (*Compute)(double)>
ExpressionPtr build_unary(const Call& call) {
  return build_real_function(call, [](double x, double) { return Compute(x); });
}

double get_cotangent(double x) {
  return 1 / std::tan(x);
}
double to_degrees(double x) {
  return x * (180 / std::numbers::pi);
}
double to_radians(double x) {
  return x * (std::numbers::pi / 180);
}

ExpressionPtr build_power(const Call& call) {
  return build_real_function(call, std::pow);
}

ExpressionPtr build_arc_tangent(const Call& call) {
  return call.size() == 1 ? build_unary<std::atan>(call) : build_real_function(call, std::atan2);
}

template <double (*Compute)(double)>
ExpressionPtr build_logarithm(const Call& call) {
  return call.build(make_nullable(get_double_result()), [](const Arguments& arguments) {
    const double first = arguments.get_double(0);
    if (first <= 0) return report_division_by_zero(arguments.context);
    if (arguments.size() == 1) return Value::from_double(Compute(first));
    const double number = arguments.get_double(1);
    if (number <= 0 || first == 1) return report_division_by_zero(arguments.context);
    return Value::from_double(Compute(number) / Compute(first));
  });
}

ExpressionPtr build_pi(const Call& call) {
  return call.factory.make_literal(Value::from_double(std::numbers::pi), get_double_result(6));
}

// MySQL's generator, because applications page through ORDER BY RAND(seed).
class SeededRandom {
 public:
  explicit SeededRandom(std::uint32_t seed)
      : first_(std::uint32_t{seed * 0x10001U + 55'555'555U} % kModulus),
        second_(std::uint32_t{seed * 0x10000001U} % kModulus) {}

  double generate() {
    first_ = (first_ * 3 + second_) % kModulus;
    second_ = (first_ + second_ + 33) % kModulus;
    return static_cast<double>(first_) / kModulus;
  }

 private:
  static constexpr std::uint64_t kModulus = 0x3FFFFFFF;

  std::uint64_t first_;
  std::uint64_t second_;
};

Value generate_random(const Arguments& arguments) {
  if (arguments.size() == 0) {
    const std::uint64_t bits = arguments.context.session->generate_random() >> 11;
    return Value::from_double(std::ldexp(static_cast<double>(bits), -53));
  }
  auto& random = get_state<std::optional<SeededRandom>>(arguments.node, arguments.context);
  if (!random || !arguments.node.arguments()[0]->is_statement_constant()) {
    random.emplace(static_cast<std::uint32_t>(arguments.is_null(0) ? 0 : arguments.get_bits(0)));
  }
  return Value::from_double(random->generate());
}

ExpressionPtr build_rand(const Call& call) {
  return call.build(get_double_result(), generate_random,
                    {.accepts_null = true, .volatility = Volatility::kPerCall});
}

constexpr FunctionDefinition kFunctions[] = {
    {"abs", 1, 1, build_abs},
    {"sign", 1, 1, build_sign},
    {"floor,ceil,ceiling", 1, 1, build_floor_or_ceiling},
    {"round", 1, 2, build_round},
    {"truncate", 2, 2, build_round},
    {"pow,power", 2, 2, build_power},
    {"sqrt", 1, 1, build_unary<std::sqrt>},
    {"exp", 1, 1, build_unary<std::exp>},
    {"sin", 1, 1, build_unary<std::sin>},
    {"cos", 1, 1, build_unary<std::cos>},
    {"tan", 1, 1, build_unary<std::tan>},
    {"cot", 1, 1, build_unary<get_cotangent>},
    {"asin", 1, 1, build_unary<std::asin>},
    {"acos", 1, 1, build_unary<std::acos>},
    {"atan,atan2", 1, 2, build_arc_tangent},
    {"degrees", 1, 1, build_unary<to_degrees>},
    {"radians", 1, 1, build_unary<to_radians>},
    {"ln", 1, 1, build_logarithm<std::log>},
    {"log", 1, 2, build_logarithm<std::log>},
    {"log2", 1, 1, build_logarithm<std::log2>},
    {"log10", 1, 1, build_logarithm<std::log10>},
    {"pi", 0, 0, build_pi},
    {"rand", 0, 1, build_rand},
};

}  // namespace

FunctionTable get_numeric_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
