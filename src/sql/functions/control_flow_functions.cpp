#include <algorithm>

#include "sql/expression/comparison_domain.h"
#include "sql/expression/function_tables.h"
#include "sql/functions/temporal_arguments.h"
#include "sql/stack_check.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

// Replaces the results from `first_index` on by their raw forms. Returns whether any has one.
bool use_raw_forms(ExpressionList& results, std::size_t first_index) {
  bool is_changed = false;
  for (ExpressionPtr& result : std::span(results).subspan(first_index)) {
    if (ExpressionPtr raw = result->get_raw_form()) {
      result = std::move(raw);
      is_changed = true;
    }
  }
  return is_changed;
}

// The arguments are the selectors, then the results, the last of which is the ELSE.
class CaseExpression final : public Expression {
 public:
  CaseExpression(ExpressionType type, ExpressionList arguments, std::size_t selector_count,
                 std::optional<EqualityMatcher> matcher)
      : Expression(ExpressionKind::kOther, std::move(type), std::move(arguments)),
        selector_count_(selector_count),
        matcher_(std::move(matcher)) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const std::optional<std::size_t> branch = find_branch(context);
    return (branch ? arguments()[selector_count_ + *branch] : arguments().back())
        ->evaluate(context);
  }

  ExpressionPtr get_raw_form() const override {
    ExpressionList operands = arguments();
    if (!use_raw_forms(operands, selector_count_)) return nullptr;
    return std::make_shared<CaseExpression>(type(), std::move(operands), selector_count_, matcher_);
  }

 private:
  std::optional<std::size_t> find_branch(EvaluationContext& context) const {
    if (matcher_) return matcher_->find_match(arguments(), context).candidate_index;
    for (std::size_t index = 0; index < selector_count_; ++index) {
      if (arguments()[index]->is_true(context)) return index;
    }
    return std::nullopt;
  }

  std::size_t selector_count_;
  std::optional<EqualityMatcher> matcher_;
};

class CoalesceExpression final : public Expression {
 public:
  CoalesceExpression(ExpressionType type, ExpressionList arguments)
      : Expression(ExpressionKind::kOther, std::move(type), std::move(arguments)) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    for (const ExpressionPtr& argument : arguments()) {
      const Value value = argument->evaluate(context);
      if (!value.is_null()) return value;
    }
    return {};
  }

  ExpressionPtr get_raw_form() const override {
    ExpressionList operands = arguments();
    if (!use_raw_forms(operands, 0)) return nullptr;
    return std::make_shared<CoalesceExpression>(type(), std::move(operands));
  }
};

// Marks GREATEST or LEAST of TIMESTAMPs, for has_unchecked_date().
class UncheckedDateExpression final : public Expression {
 public:
  explicit UncheckedDateExpression(const ExpressionPtr& operand)
      : Expression(ExpressionKind::kOther, operand->type(), {operand}) {}

  Value evaluate(EvaluationContext& context) const override {
    return arguments()[0]->evaluate(context);
  }
};

ExpressionPtr mark_unchecked_if(bool condition, const ExpressionPtr& date) {
  return condition ? std::make_shared<UncheckedDateExpression>(date) : date;
}

// Unlike a UNION, a choice among hexadecimal literals can still be read as a number.
ExpressionType unify_argument_types(const Call& call) {
  const std::vector<ExpressionType> types = call.get_types();
  ExpressionType type = unify_types(types, call.name);
  type.traits.is_json_type_name = has_json_type_collation(call.arguments);
  for (const ExpressionType& argument : types) {
    if (type.id == TypeId::kDecimal)
      type.traits.extended_scale =
          std::max(type.traits.extended_scale, argument.traits.extended_scale);
  }
  type.traits.is_hex_literal =
      type.is_string() && std::ranges::all_of(types, [](const ExpressionType& argument) {
        return argument.traits.is_hex_literal || argument.id == TypeId::kNull;
      });
  return type;
}

// Converts `results` to their common type, which is returned.
ExpressionType unify_results(const ExpressionFactory& factory, ExpressionList& results,
                             std::string_view operation) {
  ExpressionType type = unify_argument_types({factory, operation, results});
  if (type.is_string() && type.coercibility == Coercibility::kNumeric) {
    type.collation = factory.options().connection_collation;
  }
  for (ExpressionPtr& result : results) {
    result = factory.make_conversion(result, type);
    type.is_nullable |= result->type().is_nullable;
  }
  return type;
}

// Unlike in CASE, a result beside a NULL literal keeps its scale in arithmetic.
ExpressionPtr build_if(const Call& call) {
  ExpressionPtr choice =
      call.factory.make_case(nullptr, {call.arguments[0], call.arguments[1]}, call.arguments[2]);
  for (const std::size_t index : {1, 2}) {
    const auto scale = call.get_type(index).traits.arithmetic_scale;
    if (!scale || call.get_type(3 - index).id != TypeId::kNull) continue;
    ExpressionType type = choice->type();
    type.traits.arithmetic_scale = scale;
    return std::make_shared<CaseExpression>(std::move(type), choice->arguments(), 1, std::nullopt);
  }
  return choice;
}

ExpressionPtr build_nvl2(const Call& call) {
  const ExpressionPtr condition = call.factory.make_call("is not null", {call.arguments[0]});
  return call.factory.make_case(nullptr, {condition, call.arguments[1]}, call.arguments[2]);
}

ExpressionPtr build_nullif(const Call& call) {
  const ExpressionPtr condition = call.factory.make_call("=", call.arguments);
  return call.factory.make_call("if",
                                {condition, call.factory.make_literal({}), call.arguments[0]});
}

ExpressionPtr build_coalesce(const Call& call) {
  ExpressionList results = call.arguments;
  // Here, unlike in CASE, a NULL literal beside unsigned integers counts as a signed one.
  const ExpressionType unified = unify_types(call.get_types(), call.name);
  for (ExpressionPtr& result : results) {
    if (result->type().id == TypeId::kNull && unified.is_integer() && unified.is_unsigned) {
      result = call.factory.make_literal({}, make_integer_type(TypeId::kTinyInt));
    }
  }
  ExpressionType type = unify_results(call.factory, results, call.name);
  for (std::size_t index = 0; index < results.size(); ++index) {
    results[index] = mark_unchecked_if(has_unchecked_date(call.arguments[index]), results[index]);
  }
  type.is_nullable = std::ranges::all_of(
      results, [](const ExpressionPtr& result) { return result->type().is_nullable; });
  return std::make_shared<CoalesceExpression>(std::move(type), std::move(results));
}

// Unlike CASE, this prefers temporal types to all others, and numbers to strings.
ExpressionType get_extremum_type(const Call& call) {
  std::vector<ExpressionType> types = call.get_types();
  if (std::ranges::any_of(types, &Type::is_temporal)) {
    std::erase_if(types, [](const ExpressionType& type) { return !type.is_temporal(); });
    const TypeId id = unify_types(types, call.name).id;
    int scale = 0;
    for (std::size_t index = 0; index < call.size(); ++index) {
      scale = std::max(scale, inspect_temporal_scale(call, index, id == TypeId::kTime));
    }
    return get_temporal_result(id, scale).with_nullable(id == TypeId::kDate ||
                                                        id == TypeId::kDatetime);
  }
  if (std::ranges::any_of(types, &Type::is_numeric) &&
      !std::ranges::all_of(types, &Type::is_numeric)) {
    return get_double_result();
  }
  const ExpressionType unified = unify_argument_types(call);
  const bool widens =
      unified.id == TypeId::kFloat && !std::ranges::all_of(types, &Type::is_floating);
  return widens ? get_double_result(unified.scale) : unified;
}

ExpressionPtr build_extremum(const Call& call) {
  const ExpressionType type = get_extremum_type(call);
  ExpressionList operands;
  for (const ExpressionPtr& operand : call.arguments) {
    if (type.is_temporal() && type.id != TypeId::kTime) {
      operands.push_back(convert_to_domain(call.factory, operand, type));
      continue;
    }
    const ExpressionPtr converted = call.factory.make_conversion(operand, type);
    const bool parses_time = type.id == TypeId::kTime && !operand->type().is_temporal();
    operands.push_back(parses_time ? use_raw_form(converted) : converted);
  }
  const int direction = call.name == "greatest" ? 1 : -1;
  const Collation* collation =
      type.traits.is_json_type_name ? &get_default_collation(type.get_charset()) : type.collation;
  const auto find_extremum = [direction, collation](const Arguments& arguments) {
    Value result = arguments.values[0];
    for (const Value value : arguments.values.subspan(1)) {
      const int order = compare_values(value, result, collation);
      if (order * direction > 0) result = value;
    }
    const TypeId id = arguments.node.type().id;
    if (id == TypeId::kTime)
      return Value::from_time(truncate_fraction(result.as_integer(), arguments.node.type().scale));
    if (id != TypeId::kDate && id != TypeId::kDatetime) return result;
    const CivilTime date = unpack_datetime(result.as_integer());
    const SqlMode mode = arguments.context.sql_mode;
    if (!is_forbidden_day(date, mode) && !is_forbidden_date(date, mode)) return result;
    warn_incorrect_date(date, arguments.context);
    return Value();
  };
  const auto is_timestamp = [](const ExpressionType& operand) {
    return operand.id == TypeId::kTimestamp;
  };
  return mark_unchecked_if(std::ranges::all_of(call.get_types(), is_timestamp),
                           make_function(type, std::move(operands), find_extremum));
}

Value find_interval(const Arguments& arguments) {
  if (!arguments.evaluate_argument(0)) return Value::from_integer(-1);
  const double number = arguments.get_double(0);
  std::size_t index = 1;
  while (index < arguments.size() &&
         (!arguments.evaluate_argument(index) || arguments.get_double(index) <= number)) {
    ++index;
  }
  return Value::from_integer(static_cast<std::int64_t>(index) - 1);
}

ExpressionPtr build_interval(const Call& call) {
  return call.build(get_integer_result(2), find_interval, {.accepts_null = true, .is_lazy = true});
}

ExpressionType get_field_domain(const Call& call) {
  const std::vector<ExpressionType> types = call.get_types();
  if (std::ranges::none_of(types, &Type::is_numeric)) {
    return make_string_type(TypeId::kLongText, call.get_comparison_collation());
  }
  const bool is_exact = std::ranges::all_of(
      types, [](const ExpressionType& type) { return type.is_numeric() && !type.is_floating(); });
  return is_exact ? get_decimal_result(0, 0) : get_double_result();
}

ExpressionPtr build_field(const Call& call) {
  const ExpressionType domain = get_field_domain(call);
  ExpressionList operands;
  for (const ExpressionPtr& operand : call.arguments) {
    operands.push_back(convert_to_domain(call.factory, operand, domain));
  }
  return make_function(
      get_integer_result(3), std::move(operands),
      [collation = domain.collation](const Arguments& arguments) {
        if (!arguments.evaluate_argument(0)) return Value::from_integer(0);
        for (std::size_t index = 1; index < arguments.size(); ++index) {
          if (arguments.evaluate_argument(index) &&
              compare_values(arguments.values[0], arguments.values[index], collation) == 0) {
            return Value::from_integer(static_cast<std::int64_t>(index));
          }
        }
        return Value::from_integer(0);
      },
      {.accepts_null = true, .is_lazy = true});
}

constexpr FunctionDefinition kFunctions[] = {
    {"if", 3, 3, build_if},
    {"nvl2", 3, 3, build_nvl2},
    {"nullif", 2, 2, build_nullif},
    {"ifnull,nvl", 2, 2, build_coalesce},
    {"any_value", 1, 1, build_coalesce},
    {"coalesce", 1, kVariadic, build_coalesce},
    {"greatest,least", 2, kVariadic, build_extremum},
    {"interval", 2, kVariadic, build_interval},
    {"field", 2, kVariadic, build_field},
};

}  // namespace

ExpressionPtr ExpressionFactory::make_case(ExpressionPtr operand, ExpressionList branches,
                                           ExpressionPtr otherwise) const {
  ExpressionList arguments;
  ExpressionList results;
  if (operand) arguments.push_back(operand);
  for (std::size_t index = 0; index < branches.size(); ++index) {
    (index % 2 == 0 ? arguments : results).push_back(std::move(branches[index]));
  }
  results.push_back(otherwise ? std::move(otherwise) : make_literal({}));
  std::optional<EqualityMatcher> matcher;
  if (operand) matcher.emplace(*this, arguments, "case");
  ExpressionType type = unify_results(*this, results, "case");
  const std::size_t selector_count = arguments.size();
  arguments.insert(arguments.end(), results.begin(), results.end());
  return std::make_shared<CaseExpression>(std::move(type), std::move(arguments), selector_count,
                                          std::move(matcher));
}

ExpressionPtr skip_incomplete_dates(const ExpressionPtr& operand) {
  check_stack();
  const ExpressionType& type = operand->type();
  if (!type.is_temporal() || type.id == TypeId::kTime ||
      dynamic_cast<const CoalesceExpression*>(operand.get()) == nullptr) {
    return operand;
  }
  ExpressionList dates;
  for (const ExpressionPtr& date : operand->arguments()) {
    dates.push_back(
        has_unchecked_date(date)
            ? date
            : make_function(
                  make_nullable(type), {skip_incomplete_dates(date)},
                  [](const Arguments& arguments) {
                    return unpack_datetime(arguments.values[0].as_integer()).has_zero_in_date()
                               ? Value()
                               : arguments.values[0];
                  }));
  }
  return mark_unchecked_if(std::ranges::any_of(dates, has_unchecked_date),
                           std::make_shared<CoalesceExpression>(make_nullable(type), dates));
}

bool has_unchecked_date(const ExpressionPtr& operand) {
  return dynamic_cast<const UncheckedDateExpression*>(operand.get()) != nullptr;
}

FunctionTable get_control_flow_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
