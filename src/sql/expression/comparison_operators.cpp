#include <absl/strings/str_replace.h>

#include <algorithm>

#include "sql/expression/comparison_domain.h"
#include "sql/expression/expression_states.h"
#include "sql/expression/function_tables.h"
#include "sql/stack_check.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

// A constant IN list of at least this size is sorted once per execution.
constexpr std::size_t kMinSortedListSize = 8;

struct ComparisonOperator {
  std::string_view name;
  ExpressionKind kind;
  bool accepts_less;
  bool accepts_equal;
  bool accepts_greater;
};

constexpr ComparisonOperator kComparisons[] = {
    {"=", ExpressionKind::kEqual, false, true, false},
    {"in", ExpressionKind::kEqual, false, true, false},  // For one row of a list.
    {"<=>", ExpressionKind::kNullSafeEqual, false, true, false},
    {"<>", ExpressionKind::kNotEqual, true, false, true},
    {"!=", ExpressionKind::kNotEqual, true, false, true},
    {"<", ExpressionKind::kLess, true, false, false},
    {"<=", ExpressionKind::kLessOrEqual, true, true, false},
    {">", ExpressionKind::kGreater, false, false, true},
    {">=", ExpressionKind::kGreaterOrEqual, false, true, true},
};

const ComparisonOperator& get_comparison(std::string_view name) {
  return *std::ranges::find(kComparisons, name, &ComparisonOperator::name);
}

ExpressionType get_result_type(ExpressionKind kind, const ExpressionList& operands) {
  return get_boolean_result().with_nullable(
      kind != ExpressionKind::kNullSafeEqual &&
      std::ranges::any_of(
          operands, [](const ExpressionPtr& operand) { return operand->type().is_nullable; }));
}

class ComparisonExpression final : public Expression {
 public:
  ComparisonExpression(const ComparisonOperator& comparison, const ExpressionList& operands,
                       const Collation* collation)
      : Expression(comparison.kind, get_result_type(comparison.kind, operands), operands),
        comparison_(comparison),
        collation_(collation) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const bool accepts_null = kind() == ExpressionKind::kNullSafeEqual;
    const Value left = arguments()[0]->evaluate(context);
    if (left.is_null() && !accepts_null) return {};
    const Value right = arguments()[1]->evaluate(context);
    if (right.is_null() && !accepts_null) return {};
    const int order = compare_values(left, right, collation_);
    return Value::from_boolean(order < 0    ? comparison_.accepts_less
                               : order == 0 ? comparison_.accepts_equal
                                            : comparison_.accepts_greater);
  }

 private:
  const ComparisonOperator& comparison_;
  const Collation* collation_;
};

class BetweenExpression final : public Expression {
 public:
  BetweenExpression(const ExpressionList& operands, const Collation* collation)
      : Expression(ExpressionKind::kBetween, get_result_type(ExpressionKind::kBetween, operands),
                   operands),
        collation_(collation) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const Value value = arguments()[0]->evaluate(context);
    if (value.is_null()) return {};
    const Value lower = arguments()[1]->evaluate(context);
    const Value upper = arguments()[2]->evaluate(context);
    if ((!lower.is_null() && compare_values(value, lower, collation_) < 0) ||
        (!upper.is_null() && compare_values(value, upper, collation_) > 0)) {
      return Value::from_boolean(false);
    }
    return lower.is_null() || upper.is_null() ? Value() : Value::from_boolean(true);
  }

 private:
  const Collation* collation_;
};

class InExpression final : public Expression {
 public:
  InExpression(const ExpressionList& operands, EqualityMatcher matcher)
      : Expression(matcher.get_common_domain() ? ExpressionKind::kIn : ExpressionKind::kOther,
                   get_result_type(ExpressionKind::kIn, operands), operands),
        matcher_(std::move(matcher)),
        uses_sorted_list_(
            kind() == ExpressionKind::kIn && operands.size() > kMinSortedListSize &&
            std::all_of(operands.begin() + 1, operands.end(), [](const ExpressionPtr& operand) {
              return operand->is_statement_constant();
            })) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    if (uses_sorted_list_) return search_sorted_list(context);
    const EqualityMatcher::Match match = matcher_.find_match(arguments(), context);
    if (match.candidate_index) return Value::from_boolean(true);
    return match.is_unknown ? Value() : Value::from_boolean(false);
  }

 private:
  Value search_sorted_list(EvaluationContext& context) const {
    const Value operand = arguments()[0]->evaluate(context);
    if (operand.is_null()) return {};
    const auto is_less = [collation = matcher_.get_common_domain()->collation](Value left,
                                                                               Value right) {
      return compare_values(left, right, collation) < 0;
    };
    auto& list = get_state<std::span<Value>>(*this, context);
    if (list.empty()) {
      const auto values = context.statement_arena->create_array<Value>(arguments().size() - 1);
      for (std::size_t index = 0; index < values.size(); ++index) {
        values[index] = arguments()[index + 1]->evaluate(context).copy_to(*context.statement_arena);
      }
      std::stable_sort(values.begin(), values.end(), is_less);
      list = values;
    }
    if (std::binary_search(list.begin(), list.end(), operand, is_less)) {
      return Value::from_boolean(true);
    }
    return list.front().is_null() ? Value() : Value::from_boolean(false);
  }

  EqualityMatcher matcher_;
  bool uses_sorted_list_;
};

class LikeExpression final : public Expression {
 public:
  LikeExpression(const ExpressionList& operands, const Collation& collation,
                 std::optional<char32_t> empty_escape)
      : Expression(operands.size() == 2 ? ExpressionKind::kLike : ExpressionKind::kOther,
                   get_result_type(ExpressionKind::kLike, operands), operands),
        collation_(collation),
        empty_escape_(empty_escape) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const char32_t escape = get_escape(context);
    const Value text = arguments()[0]->evaluate(context);
    if (text.is_null()) return {};
    const Value pattern = arguments()[1]->evaluate(context);
    if (pattern.is_null()) return {};
    return Value::from_boolean(
        collation_.matches_like(text.as_string(), pattern.as_string(), escape,
                                [&] { context.session->check_interrupt(); }));
  }

 private:
  char32_t get_escape(EvaluationContext& context) const {
    if (arguments().size() == 2) return '\\';
    const Value value = arguments()[2]->evaluate(context);
    if (value.is_null()) return '\\';
    const std::string_view text = value.as_string();
    if (text.empty() && empty_escape_) return *empty_escape_;
    if (count_characters(text, collation_.charset) != 1) {
      throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to ESCAPE");
    }
    return read_character_code(text, collation_.charset).code_point;
  }

  const Collation& collation_;
  std::optional<char32_t> empty_escape_;  // The escape character for ESCAPE ''.
};

ExpressionList convert_arguments(const Call& call, const ExpressionType& domain,
                                 bool rounds_quotients = false) {
  ExpressionList operands;
  for (const ExpressionPtr& operand : call.arguments) {
    operands.push_back(convert_to_domain(call.factory, operand, domain, rounds_quotients));
  }
  return operands;
}

// A TIMESTAMP column is compared with constants in local time, which no index orders if the time
// zone has transitions. Adds the implied conditions on the instant, which an index can serve.
ExpressionPtr add_instant_conditions(const Call& call, ExpressionPtr condition) {
  using Kind = ExpressionKind;
  const Kind kind = condition->kind();
  if (!call.factory.options().has_time_zone_transitions || kind == Kind::kOther ||
      kind == Kind::kNotEqual) {
    return condition;
  }
  const bool is_mirrored = call.size() == 2 && call.arguments[0]->is_statement_constant();
  const ExpressionPtr& column = call.arguments[is_mirrored];
  ExpressionList constants = condition->arguments();
  const bool is_local = constants[is_mirrored]->type().id == TypeId::kDatetime;
  constants.erase(constants.begin() + is_mirrored);
  if (column->kind() != Kind::kColumn || column->type().id != TypeId::kTimestamp || !is_local ||
      !std::ranges::all_of(constants, &Expression::is_statement_constant)) {
    return condition;
  }
  const auto compare = [&](std::string_view name, const ExpressionPtr& constant,
                           TimeZone::Occurrence occurrence) {
    return call.factory.make_call(name, {column, convert_to_instant(constant, occurrence)});
  };
  using enum TimeZone::Occurrence;
  ExpressionList terms = {std::move(condition)};
  if (kind == Kind::kEqual || kind == Kind::kIn) {
    ExpressionList operands = {column};
    for (const ExpressionPtr& constant : constants) {
      operands.push_back(convert_to_instant(constant, kFirst));
      operands.push_back(convert_to_instant(constant, kLast));
    }
    terms.push_back(call.factory.make_call("in", std::move(operands)));
  } else if (kind == Kind::kNullSafeEqual) {
    terms.push_back(call.factory.make_call(
        "or", {compare("<=>", constants[0], kFirst), compare("<=>", constants[0], kLast)}));
  } else {
    const bool is_minimum =
        (kind == Kind::kGreater || kind == Kind::kGreaterOrEqual) != is_mirrored;
    if (kind == Kind::kBetween || is_minimum)
      terms.push_back(compare(">=", constants.front(), kFirst));
    if (kind == Kind::kBetween || !is_minimum)
      terms.push_back(compare("<=", constants.back(), kLast));
  }
  return call.factory.make_call("and", std::move(terms));
}

ExpressionPtr build_comparison(const Call& call) {
  const ComparisonOperator& comparison = get_comparison(call.name);
  ExpressionType domain =
      get_comparison_domain(call.factory, call.arguments, call.name,
                            comparison.accepts_less == comparison.accepts_greater);
  // Unlike IN and BETWEEN, these operators round a user variable to its static type's scale.
  const bool rounds_variables =
      domain.id == TypeId::kDecimal && std::exchange(domain.scale, 0) != 0;
  // Unlike IN, BETWEEN and LIKE, these operators see the string inside a JSON_EXTRACT result.
  Call unquoted = call;
  for (ExpressionPtr& operand : unquoted.arguments) {
    if (rounds_variables && operand->has_dynamic_type() && operand->type().is_integer()) {
      operand = call.factory.make_conversion(operand, domain);
    }
    if (operand->type().traits.is_extracted_json && domain.is_string()) {
      operand = call.factory.make_call(
          domain.get_charset() == Charset::kUtf8mb4 ? "json_unquote" : "json comparison text",
          {operand});
    }
  }
  return add_instant_conditions(
      call,
      std::make_shared<ComparisonExpression>(
          comparison, convert_arguments(unquoted, domain, call.name != "in"), domain.collation));
}

// MariaDB converts some temporal constants before a write starts, when warnings are not yet errors.
void tolerate_invalid_constants(ExpressionList& operands) {
  const auto evaluate = [](const Arguments& arguments) {
    const ScopedValue tolerates_warnings(arguments.context.are_warnings_errors, false);
    arguments.evaluate_argument(0);
    return arguments.values[0];
  };
  const auto constants = std::span(operands).subspan(1);
  if (!std::ranges::all_of(constants, &Expression::is_statement_constant)) return;
  for (ExpressionPtr& constant : constants) {
    constant = cache_if_constant(make_function(constant->type(), {constant}, evaluate,
                                               {.accepts_null = true, .is_lazy = true}));
  }
}

ExpressionPtr build_between(const Call& call) {
  const ExpressionType domain = get_between_domain(call);
  ExpressionList operands = convert_arguments(call, domain);
  if (domain.is_temporal() && call.get_type(0).traits.is_indexed &&
      !call.factory.options().is_table_expression)
    tolerate_invalid_constants(operands);
  return add_instant_conditions(call,
                                std::make_shared<BetweenExpression>(operands, domain.collation));
}

ExpressionPtr build_in(const Call& call) {
  if (call.size() == 2) return call.factory.make_call("=", call.arguments);
  ExpressionList operands = call.arguments;
  EqualityMatcher matcher(call.factory, operands, call.name);
  const ExpressionPtr& left = call.arguments.front();
  if (matcher.get_common_domain() == nullptr && call.size() > kMinSortedListSize &&
      left->volatility() != Volatility::kPerCall && !left->type().traits.is_extracted_json) {
    std::vector<ExpressionList> rows;
    for (std::size_t index = 1; index < call.size(); ++index)
      rows.push_back({call.arguments[index]});
    return call.factory.make_row_in({left}, rows);
  }
  if (left->type().is_temporal()) tolerate_invalid_constants(operands);
  return add_instant_conditions(call, std::make_shared<InExpression>(operands, std::move(matcher)));
}

Value escape_backslashes(const Arguments& arguments) {
  return arguments.make_string(
      absl::StrReplaceAll(std::string(arguments.get_bytes(0)), {{"\\", "\\\\"}}));
}

ExpressionPtr build_like(const Call& call) {
  const Collation& collation = call.get_comparison_collation(0, 2);
  ExpressionList operands = convert_arguments(call, make_string_type(TypeId::kLongText, collation));
  // As in MariaDB, a backslash stays the default escape character of multi-byte character sets.
  if (call.size() == 2 && call.factory.options().sql_mode.has(SqlMode::kNoBackslashEscapes) &&
      !is_multibyte(collation.charset)) {
    operands[1] =
        cache_if_constant(make_function(operands[1]->type(), {operands[1]}, escape_backslashes));
  }
  // Likewise, ESCAPE '' disables it only if the clause has the operands' single-byte character set.
  const bool can_disable_escape = call.size() == 3 && !is_multibyte(collation.charset) &&
                                  call.get_type(2).get_charset() == collation.charset;
  if (call.factory.options().sql_mode.has(SqlMode::kNoBackslashEscapes))
    return std::make_shared<LikeExpression>(operands, collation, std::nullopt);
  return std::make_shared<LikeExpression>(operands, collation, can_disable_escape ? U'\0' : U'\\');
}

constexpr FunctionDefinition kOperators[] = {
    {"=,<=>,<>,!=,<,<=,>,>=", 2, 2, build_comparison},
    {"between", 3, 3, build_between},
    {"in", 2, kVariadic, build_in},
    {"like", 2, 3, build_like},
};

}  // namespace

ExpressionPtr ExpressionFactory::make_row_comparison(std::string_view name,
                                                     const ExpressionList& left,
                                                     const ExpressionList& right) const {
  if (left.size() != right.size()) {
    throw_error(ErrorNumber::kOperandColumnCount, "Operand should contain {} column(s)",
                left.size());
  }
  const ComparisonOperator& comparison = get_comparison(name);
  if (comparison.accepts_less == comparison.accepts_greater) {
    ExpressionList terms;
    for (std::size_t index = 0; index < left.size(); ++index) {
      const ExpressionList pair = {left[index], right[index]};
      terms.push_back(name == "in" ? build_comparison({*this, name, pair}) : make_call(name, pair));
    }
    return make_call(comparison.accepts_equal ? "and" : "or", std::move(terms));
  }
  // (a, b) < (c, d) is a < c OR (a = c AND b < d), except that a NULL in a or c decides.
  ExpressionPtr result = make_call(name, {left.back(), right.back()});
  for (std::size_t index = left.size() - 1; index-- > 0;) {
    const ExpressionList pair = {left[index], right[index]};
    result = make_call("or", {make_call(name.substr(0, 1), pair),
                              make_call("and", {make_call("=", pair), result})});
  }
  return result;
}

std::pair<ExpressionPtr, ExpressionPtr> ExpressionFactory::make_comparable(
    ExpressionPtr left, ExpressionPtr right) const {
  const ExpressionType domain = get_comparison_domain(*this, {left, right}, "=", false);
  const auto convert = [&](const ExpressionPtr& operand) {
    const ExpressionPtr converted =
        convert_to_domain(*this, operand, domain, /*rounds_quotient=*/true);
    // An exact number and a double have different keys.
    return domain.id == TypeId::kDouble ? make_conversion(converted, domain) : converted;
  };
  return {convert(left), convert(right)};
}

FunctionTable get_comparison_operators() {
  return kOperators;
}

}  // namespace tenantdb::sql
