#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "sql/expression/context.h"
#include "sql/types/expression_type.h"

namespace tenantdb::sql {

// The node kinds that the planner distinguishes, with their arguments.
//
// The factory wraps an operand of a comparison, BETWEEN, IN or LIKE in a conversion unless the
// operation orders it as its own type does. So where an operand is a bare column, that column's
// index applies (see make_key_probe), and compare_values accepts the operands' values.
enum class ExpressionKind : std::uint8_t {
  kLiteral,
  kColumn,        // Defined by the binder.
  kParameter,     // Defined by the binder.
  kSubquery,      // Defined by the binder.
  kMatch,         // Defined by the binder.
  kUserVariable,  // A read or an assignment; defined by the binder.
  kAnd,           // Two or more; nested ANDs are flattened.
  kOr,            // Likewise.
  kNot,
  kEqual,
  kNullSafeEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kBetween,  // Operand, lower bound, upper bound.
  kIn,       // Operand, then the list.
  kRowIn,    // See RowInExpression.
  kLike,     // Operand and pattern, with the escape character '\'. Others are kOther.
  kIsNull,
  kIsNotNull,
  kVirtualColumn,  // One that its readers compute; defined by the binder.
  kOther,
};

// How often a value can change. A node is at least as volatile as its arguments.
enum class Volatility : std::uint8_t {
  kPerStatement,  // Literals, parameters, NOW().
  kPerRow,
  kPerCall,  // RAND(), and anything with a side effect.
};

class Expression;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;

// A node of a typed, immutable tree, which any number of threads may evaluate at once.
class Expression {
 public:
  Expression(const Expression&) = delete;
  Expression& operator=(const Expression&) = delete;
  virtual ~Expression() = default;

  // Returns NULL or a value of type().get_value_kind(). It may refer to `context.arena`, a slot's
  // or parameter's memory, or this tree. A decimal's scale may differ from type().scale
  // until ExpressionFactory::make_result rounds it.
  virtual Value evaluate(EvaluationContext& context) const = 0;

  // Whether the value can have another type than type(), to which evaluate() converts it: a user
  // variable that its statement assigns. Functions convert evaluate_typed() instead, so that no
  // digits or characters are lost on the way.
  virtual bool has_dynamic_type() const { return false; }
  virtual TypedValue evaluate_typed(EvaluationContext& context) const {
    return {evaluate(context), type_};
  }

  // The value of a literal, for result types that depend on one, as that of ROUND(x, 2) does. A
  // parameter node returns its current value and records that the plan is valid for it only.
  virtual std::optional<Value> inspect_constant() const { return std::nullopt; }

  // As inspect_constant(), but it also returns a program's variable, which then costs a binding at
  // each execution. For result types that change a value's digits.
  virtual std::optional<Value> inspect_current_value() const { return inspect_constant(); }

  // If not null, the node to read instead for a floating-point result, since it has more digits.
  virtual ExpressionPtr get_precise_form() const { return nullptr; }

  // If not null, a node that keeps what this one's value loses: a date's day beyond the end of its
  // month, instead of NULL, or the sign of a zero quotient or remainder, as a tiny negative number.
  virtual ExpressionPtr get_raw_form() const { return nullptr; }

  // Whether MariaDB types the node as a constant, as it does an uncorrelated subquery.
  virtual bool is_typed_as_constant() const;

  // Evaluates a condition; NULL is false.
  bool is_true(EvaluationContext& context) const {
    const Value value = evaluate(context);
    if (value.kind() == ValueKind::kInteger) return value.as_integer() != 0;
    return !value.is_null() && to_boolean(value, type_, context);
  }

  std::size_t get_depth() const { return depth_; }
  ExpressionKind kind() const { return kind_; }
  const ExpressionType& type() const { return type_; }
  const ExpressionList& arguments() const { return arguments_; }
  Volatility volatility() const { return volatility_; }
  bool is_column() const {
    return kind_ == ExpressionKind::kColumn || kind_ == ExpressionKind::kVirtualColumn;
  }
  bool is_statement_constant() const { return volatility_ == Volatility::kPerStatement; }

 protected:
  // Only a column keeps ZEROFILL from the constructor. A node with a declared type restores it.
  void set_zerofill(bool is_zerofill) { type_.is_zerofill = is_zerofill; }
  // Throws error 1436 when the tree would be too deep for a fiber's stack, or too large.
  // `nested_depth` is the depth of what the node owns besides its arguments.
  Expression(ExpressionKind kind, ExpressionType type, ExpressionList arguments = {},
             Volatility volatility = Volatility::kPerStatement, std::size_t nested_depth = 0);

 private:
  ExpressionKind kind_;
  Volatility volatility_;
  std::uint16_t depth_ = 1;
  std::uint32_t node_count_ = 1;  // Counts a shared subtree once for each use.
  ExpressionType type_;
  ExpressionList arguments_;
};

}  // namespace tenantdb::sql
