#include "sql/expression/expression.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

// The parser limits one statement's nesting. These also bound the expansion of views and aliases.
constexpr int kMaxDepth = 1200;
constexpr std::uint32_t kMaxNodeCount = 16'000'000;

}  // namespace

Expression::Expression(ExpressionKind kind, Type type, ExpressionList arguments,
                       Volatility volatility)
    : kind_(kind),
      volatility_(volatility),
      type_(std::move(type)),
      arguments_(std::move(arguments)) {
  type_.is_zerofill = type_.is_zerofill && kind == ExpressionKind::kColumn;
  type_.prints_value_digits = type_.prints_value_digits && kind != ExpressionKind::kOther;
  for (const ExpressionPtr& argument : arguments_) {
    volatility_ = std::max(volatility_, argument->volatility_);
    depth_ = std::max<std::uint16_t>(depth_, argument->depth_ + 1);
    node_count_ += argument->node_count_;
    if (depth_ > kMaxDepth || node_count_ > kMaxNodeCount) {
      throw_error(ErrorNumber::kNestingTooDeep,
                  "Expression too complex: the limits are {} levels and {} nodes", kMaxDepth,
                  kMaxNodeCount);
    }
  }
}

}  // namespace tenantdb::sql
