#include "sql/planner/nodes.h"

#include <algorithm>
#include <limits>

#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

class QuotientNode final : public Expression {
 public:
  QuotientNode(const ExpressionPtr& slot, int guard_digit_count)
      : Expression(ExpressionKind::kOther, slot->type(), {slot}),
        guard_digit_count_(guard_digit_count) {}

  Value evaluate(EvaluationContext& context) const override {
    const Value value = arguments().front()->evaluate(context);
    if (guard_digit_count_ == 0 || value.kind() != ValueKind::kDecimal) return value;
    const Decimal quotient = value.as_decimal();
    if (quotient.is_zero()) return value;
    int scale = quotient.scale() - guard_digit_count_;
    // A quotient of the maximum length may lack guard digits. MariaDB keeps words of nine digits.
    if (quotient.count_integer_digits() + quotient.scale() >= Decimal::kMaxDigits)
      scale = std::min(quotient.scale(), (type().scale + 8) / 9 * 9);
    return Value::from_decimal(quotient.round(scale, Rounding::kTowardZero), *context.arena);
  }
  ExpressionPtr get_precise_form() const override { return arguments().front(); }

 private:
  int guard_digit_count_;
};

}  // namespace

ExpressionPtr make_quotient_node(const ExpressionPtr& slot, int guard_digit_count) {
  return std::make_shared<QuotientNode>(slot, guard_digit_count);
}

void visit_slots(const Expression& expression, absl::FunctionRef<void(Slot)> visit) {
  check_stack();
  switch (expression.kind()) {
    case ExpressionKind::kColumn:
      visit(*get_slot(expression));
      break;
    case ExpressionKind::kSubquery:
      std::ranges::for_each(static_cast<const SubqueryNode&>(expression).subquery().outer_slots,
                            visit);
      break;
    case ExpressionKind::kMatch:
      visit(static_cast<const MatchNode&>(expression).search().row_key_slot);
      for (const ExpressionPtr& column :
           static_cast<const MatchNode&>(expression).search().unindexed_columns) {
        visit_slots(*column, visit);
      }
      break;
    default:
      for (const ExpressionPtr& argument : expression.arguments()) visit_slots(*argument, visit);
  }
}

SlotList list_slots(const Expression& expression) {
  SlotList slots;
  visit_slots(expression, [&](Slot slot) { slots.push_back(slot); });
  sort_and_deduplicate(slots);
  return slots;
}

bool reads_rollup_key(const Expression& expression, const QueryBlock& block) {
  const SlotList slots = list_slots(expression);
  return std::ranges::find_first_of(slots, block.rollup_slots) != slots.end();
}

void sort_and_deduplicate(SlotList& slots) {
  std::ranges::sort(slots);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
}

ExpressionType get_assigned_type(const Expression& value) {
  const ExpressionKind kind = value.kind();
  return value.type().id != TypeId::kNull || kind == ExpressionKind::kLiteral ||
                 kind == ExpressionKind::kParameter || kind == ExpressionKind::kSubquery
             ? value.type()
             : ExpressionType(
                   make_string_type(TypeId::kLongText, get_bin_collation(Charset::kBinary)));
}

std::uint64_t evaluate_row_count(const Expression& expression, EvaluationContext& context) {
  const Value value = expression.evaluate(context);
  const __int128 count = value.is_null() ? 0 : to_integer(value, expression.type(), context);
  if (count < 0) throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to LIMIT");
  return static_cast<std::uint64_t>(
      std::min<__int128>(count, std::numeric_limits<std::uint64_t>::max()));
}

}  // namespace tenantdb::sql
