#include "sql/expression/expression.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

// The parser limits one statement's nesting. These also bound the expansion of views and aliases.
constexpr int kMaxDepth = 1200;
constexpr std::uint32_t kMaxNodeCount = 16'000'000;

}  // namespace

Expression::Expression(ExpressionKind kind, ExpressionType type, ExpressionList arguments,
                       Volatility volatility, std::size_t nested_depth)
    : kind_(kind),
      volatility_(volatility),
      type_(std::move(type)),
      arguments_(std::move(arguments)) {
  type_.is_zerofill = type_.is_zerofill && is_column();
  type_.traits.prints_value_digits =
      type_.traits.prints_value_digits && kind != ExpressionKind::kOther;
  std::uint64_t node_count = 1;
  for (const ExpressionPtr& argument : arguments_) {
    volatility_ = std::max(volatility_, argument->volatility_);
    nested_depth = std::max(nested_depth, argument->get_depth());
    node_count += argument->node_count_;
  }
  if (nested_depth >= kMaxDepth || node_count > kMaxNodeCount) {
    throw_error(ErrorNumber::kNestingTooDeep,
                "Expression too complex: the limits are {} levels and {} nodes", kMaxDepth,
                kMaxNodeCount);
  }
  depth_ = static_cast<std::uint16_t>(nested_depth + 1);
  node_count_ = static_cast<std::uint32_t>(node_count);
}

bool Expression::is_typed_as_constant() const {
  return is_statement_constant() ||
         (volatility_ == Volatility::kPerRow && !arguments_.empty() &&
          std::ranges::all_of(arguments_, &Expression::is_typed_as_constant));
}

}  // namespace tenantdb::sql
