#include <algorithm>

#include "sql/expression/function_tables.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Three-valued logic: nullopt is UNKNOWN.
std::optional<bool> evaluate_truth(const Expression& operand, EvaluationContext& context) {
  const Value value = operand.evaluate(context);
  if (value.kind() == ValueKind::kInteger) return value.as_integer() != 0;
  if (value.is_null()) return std::nullopt;
  return to_boolean(value, operand.type(), context);
}

ExpressionType get_result_type(const ExpressionList& operands) {
  return get_boolean_result().with_nullable(std::ranges::any_of(
      operands, [](const ExpressionPtr& operand) { return operand->type().is_nullable; }));
}

// AND and OR.
class JunctionExpression final : public Expression {
 public:
  JunctionExpression(ExpressionKind kind, const ExpressionList& operands)
      : Expression(kind, get_result_type(operands), operands) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const bool deciding_truth = kind() == ExpressionKind::kOr;
    Value result = Value::from_boolean(!deciding_truth);
    for (const ExpressionPtr& operand : arguments()) {
      const std::optional<bool> truth = evaluate_truth(*operand, context);
      if (truth == deciding_truth) return Value::from_boolean(deciding_truth);
      if (!truth) result = {};
    }
    return result;
  }
};

class NotExpression final : public Expression {
 public:
  explicit NotExpression(const ExpressionList& operands)
      : Expression(ExpressionKind::kNot, get_result_type(operands), operands) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const std::optional<bool> truth = evaluate_truth(*arguments()[0], context);
    return truth ? Value::from_boolean(!*truth) : Value();
  }
};

class NullTestExpression final : public Expression {
 public:
  NullTestExpression(ExpressionKind kind, const ExpressionList& operands)
      : Expression(kind, get_boolean_result(), operands) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    return Value::from_boolean(arguments()[0]->evaluate(context).is_null() ==
                               (kind() == ExpressionKind::kIsNull));
  }
};

ExpressionPtr build_junction(const Call& call) {
  const ExpressionKind kind = call.name == "and" ? ExpressionKind::kAnd : ExpressionKind::kOr;
  ExpressionList operands;
  for (const ExpressionPtr& operand : call.arguments) {
    if (operand->kind() == kind) {
      operands.insert(operands.end(), operand->arguments().begin(), operand->arguments().end());
    } else {
      operands.push_back(operand);
    }
  }
  return std::make_shared<JunctionExpression>(kind, operands);
}

ExpressionPtr build_not(const Call& call) {
  return std::make_shared<NotExpression>(call.arguments);
}

ExpressionPtr build_null_test(const Call& call) {
  return std::make_shared<NullTestExpression>(
      call.name == "is not null" ? ExpressionKind::kIsNotNull : ExpressionKind::kIsNull,
      call.arguments);
}

bool get_truth(const Arguments& arguments, std::size_t index) {
  return to_boolean(arguments.values[index], arguments.get_type(index), arguments.context);
}

ExpressionPtr build_truth_test(const Call& call) {
  const bool expected = call.name.ends_with("true");
  const bool is_negated = call.name.starts_with("is not");
  return call.build(get_boolean_result(),
                    [expected, is_negated](const Arguments& arguments) {
                      const bool matches =
                          !arguments.is_null(0) && get_truth(arguments, 0) == expected;
                      return Value::from_boolean(matches != is_negated);
                    },
                    {.accepts_null = true});
}

ExpressionPtr build_xor(const Call& call) {
  return call.build(get_boolean_result(), [](const Arguments& arguments) {
    return Value::from_boolean(get_truth(arguments, 0) != get_truth(arguments, 1));
  });
}

constexpr FunctionDefinition kOperators[] = {
    {"and,or", 1, kVariadic, build_junction},
    {"not", 1, 1, build_not},
    {"xor", 2, 2, build_xor},
    {"is null,is not null,isnull", 1, 1, build_null_test},
    {"is true,is not true,is false,is not false", 1, 1, build_truth_test},
};

}  // namespace

FunctionTable get_logical_operators() {
  return kOperators;
}

}  // namespace tenantdb::sql
