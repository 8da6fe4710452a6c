#include "sql/planner/predicates.h"

#include <algorithm>

#include "sql/expression/row_in.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

using Kind = Predicate::Kind;

Kind mirror_comparison(Kind kind) {
  switch (kind) {
    case Kind::kLess:
      return Kind::kGreater;
    case Kind::kLessOrEqual:
      return Kind::kGreaterOrEqual;
    case Kind::kGreater:
      return Kind::kLess;
    case Kind::kGreaterOrEqual:
      return Kind::kLessOrEqual;
    default:
      return kind;
  }
}

// Each negated value of a list multiplies the ranges of the others.
constexpr std::size_t kMaxNegatedListSize = 64;

// What a bare column in a condition is compared with.
class ZeroNode final : public Expression {
 public:
  ZeroNode() : Expression(ExpressionKind::kLiteral, make_integer_type(TypeId::kInt)) {}
  Value evaluate(EvaluationContext& /*context*/) const override { return Value::from_integer(0); }
};

const Expression& get_zero() {
  static const ZeroNode zero;
  return zero;
}

// Collects the children of a conjunction or a disjunction.
class Junction {
 public:
  explicit Junction(Kind kind) : result_{.kind = kind} {}

  // An absent child admits every row.
  void add(std::optional<Predicate> child) {
    if (!child) {
      admits_every_row_ |= result_.kind == Kind::kOr;
    } else if (child->kind == result_.kind) {
      std::ranges::move(child->children, std::back_inserter(result_.children));
    } else {
      result_.children.push_back(std::move(*child));
    }
  }

  bool admits_every_row() const { return admits_every_row_; }

  std::optional<Predicate> finish() {
    if (admits_every_row_ || result_.children.empty()) return std::nullopt;
    return std::move(result_.children.size() == 1 ? result_.children.front() : result_);
  }

 private:
  Predicate result_;
  bool admits_every_row_ = false;
};

class PredicateExtractor {
 public:
  PredicateExtractor(const Join& join, std::size_t source_index)
      : join_(join), source_(join.sources[source_index]), self_(make_source_set(source_index)) {}

  std::optional<Predicate> extract(const Expression& condition) const {
    check_stack();
    const ExpressionList& arguments = condition.arguments();
    switch (condition.kind()) {
      case ExpressionKind::kAnd:
        return extract_junction(Kind::kAnd, arguments, &PredicateExtractor::extract);
      case ExpressionKind::kOr:
        return extract_disjunction(arguments);
      case ExpressionKind::kNot:
        return extract_negation(*arguments[0]);
      case ExpressionKind::kEqual:
        return extract_comparison(Kind::kEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kNullSafeEqual:
        return extract_comparison(Kind::kNullSafeEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kLess:
        return extract_comparison(Kind::kLess, *arguments[0], *arguments[1]);
      case ExpressionKind::kLessOrEqual:
        return extract_comparison(Kind::kLessOrEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kGreater:
        return extract_comparison(Kind::kGreater, *arguments[0], *arguments[1]);
      case ExpressionKind::kGreaterOrEqual:
        return extract_comparison(Kind::kGreaterOrEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kNotEqual:
        return extract_inequality(*arguments[0], *arguments[1]);
      case ExpressionKind::kColumn:
        return condition.type().is_integer() ? extract_inequality(condition, get_zero())
                                             : std::nullopt;
      case ExpressionKind::kBetween:
        return combine(Kind::kAnd,
                       extract_comparison(Kind::kGreaterOrEqual, *arguments[0], *arguments[1]),
                       extract_comparison(Kind::kLessOrEqual, *arguments[0], *arguments[2]));
      case ExpressionKind::kIn:
        return extract_list(arguments, 1);
      case ExpressionKind::kRowIn:
        return extract_list(arguments,
                            static_cast<const RowInExpression&>(condition).get_column_count());
      case ExpressionKind::kLike:
        if (!arguments[0]->type().is_string() || arguments[0]->type().is_uuid())
          return std::nullopt;
        return make_leaf(Kind::kLike, *arguments[0], arguments[1].get());
      case ExpressionKind::kIsNull:
        return make_leaf(Kind::kNullSafeEqual, *arguments[0], nullptr);
      case ExpressionKind::kIsNotNull:
        return make_leaf(Kind::kIsNotNull, *arguments[0], nullptr);
      case ExpressionKind::kSubquery:
        return extract_subquery(static_cast<const SubqueryNode&>(condition).subquery());
      default:
        return std::nullopt;
    }
  }

 private:
  using Extraction = std::optional<Predicate> (PredicateExtractor::*)(const Expression&) const;

  // What it implies that `condition` is false, and not NULL.
  std::optional<Predicate> extract_negation(const Expression& condition) const {
    check_stack();
    const ExpressionList& arguments = condition.arguments();
    switch (condition.kind()) {
      case ExpressionKind::kNot:
        return extract(*arguments[0]);
      case ExpressionKind::kAnd:
        return extract_junction(Kind::kOr, arguments, &PredicateExtractor::extract_negation);
      case ExpressionKind::kOr:
        return extract_junction(Kind::kAnd, arguments, &PredicateExtractor::extract_negation);
      case ExpressionKind::kEqual:
        return extract_inequality(*arguments[0], *arguments[1]);
      case ExpressionKind::kNotEqual:
        return extract_comparison(Kind::kEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kLess:
        return extract_comparison(Kind::kGreaterOrEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kLessOrEqual:
        return extract_comparison(Kind::kGreater, *arguments[0], *arguments[1]);
      case ExpressionKind::kGreater:
        return extract_comparison(Kind::kLessOrEqual, *arguments[0], *arguments[1]);
      case ExpressionKind::kGreaterOrEqual:
        return extract_comparison(Kind::kLess, *arguments[0], *arguments[1]);
      case ExpressionKind::kBetween:
        return combine(Kind::kOr, extract_comparison(Kind::kLess, *arguments[0], *arguments[1]),
                       extract_comparison(Kind::kGreater, *arguments[0], *arguments[2]));
      case ExpressionKind::kIn:
        return extract_negated_list(arguments);
      case ExpressionKind::kIsNull:
        return make_leaf(Kind::kIsNotNull, *arguments[0], nullptr);
      case ExpressionKind::kIsNotNull:
        return make_leaf(Kind::kNullSafeEqual, *arguments[0], nullptr);
      case ExpressionKind::kColumn:
        return condition.type().is_integer() ? make_leaf(Kind::kEqual, condition, &get_zero())
                                             : std::nullopt;
      default:
        return std::nullopt;
    }
  }

  std::optional<Predicate> extract_junction(Kind kind, const ExpressionList& arguments,
                                            Extraction extraction) const {
    Junction junction(kind);
    for (const ExpressionPtr& argument : arguments) {
      if (!junction.admits_every_row()) junction.add((this->*extraction)(*argument));
    }
    return junction.finish();
  }

  // A constant disjunct, as in `? IS NULL OR id = ?`, is decided for each execution.
  std::optional<Predicate> extract_disjunction(const ExpressionList& arguments) const {
    if (std::ranges::all_of(arguments, &Expression::is_statement_constant)) return std::nullopt;
    return extract_junction(Kind::kOr, arguments, &PredicateExtractor::extract_disjunct);
  }

  std::optional<Predicate> extract_disjunct(const Expression& condition) const {
    if (!condition.is_statement_constant() || !condition.type().is_integer()) {
      return extract(condition);
    }
    return Predicate{.kind = Kind::kConstant, .column = UINT32_MAX, .operand = &condition};
  }

  std::optional<Predicate> extract_inequality(const Expression& left,
                                              const Expression& right) const {
    return combine(Kind::kOr, extract_comparison(Kind::kLess, left, right),
                   extract_comparison(Kind::kGreater, left, right));
  }

  std::optional<Predicate> extract_negated_list(const ExpressionList& arguments) const {
    if (arguments.size() > kMaxNegatedListSize + 1) return std::nullopt;
    Junction values(Kind::kAnd);
    for (std::size_t index = 1; index < arguments.size(); ++index) {
      values.add(extract_inequality(*arguments.front(), *arguments[index]));
    }
    return values.finish();
  }

  // The first `column_count` arguments equal those of one of the following rows.
  std::optional<Predicate> extract_list(const ExpressionList& arguments,
                                        std::size_t column_count) const {
    Junction rows(Kind::kOr);
    for (std::size_t start = column_count; start < arguments.size() && !rows.admits_every_row();
         start += column_count) {
      Junction row(Kind::kAnd);
      for (std::size_t column = 0; column < column_count; ++column) {
        row.add(extract_comparison(Kind::kEqual, *arguments[column], *arguments[start + column]));
      }
      rows.add(row.finish());
    }
    return rows.finish();
  }

  static std::optional<Predicate> combine(Kind kind, std::optional<Predicate> left,
                                          std::optional<Predicate> right) {
    Junction junction(kind);
    junction.add(std::move(left));
    junction.add(std::move(right));
    return junction.finish();
  }

  std::optional<Predicate> extract_comparison(Kind kind, const Expression& left,
                                              const Expression& right) const {
    if (auto leaf = make_leaf(kind, left, &right)) return leaf;
    return make_leaf(mirror_comparison(kind), right, &left);
  }

  std::optional<Predicate> extract_subquery(const Subquery& subquery) const {
    // MariaDB's UPDATE and DELETE lock every row that they compare with a row subquery.
    if (subquery.query->is_correlated() || (subquery.operand_keys.size() > 1 && join_.is_modified))
      return std::nullopt;
    Junction columns(Kind::kAnd);
    for (const ExpressionPtr& key : subquery.operand_keys) {
      auto leaf = make_leaf(Kind::kInSubquery, *key, nullptr);
      if (leaf) leaf->subquery = &subquery;
      columns.add(std::move(leaf));
    }
    return columns.finish();
  }

  std::optional<Predicate> make_leaf(Kind kind, const Expression& column,
                                     const Expression* operand) const {
    const std::optional<Slot> slot = get_slot(column);
    if (!slot || *slot - source_.first_slot >= source_.column_count) return std::nullopt;
    Predicate leaf{.kind = kind, .column = *slot - source_.first_slot, .operand = operand};
    if (operand != nullptr) {
      const Dependencies dependencies = find_dependencies(*operand, join_);
      if ((dependencies.sources & self_) != 0 || operand->volatility() == Volatility::kPerCall) {
        return std::nullopt;
      }
      leaf.required_sources = dependencies.sources;
      leaf.is_constant = dependencies.sources == 0 && !dependencies.has_outer_slots;
    }
    return leaf;
  }

  const Join& join_;
  const Source& source_;
  const SourceSet self_;
};

// Whether `expression` is NULL when all columns of `sources` are.
bool propagates_null(const Expression& expression, const Join& join, SourceSet sources) {
  check_stack();
  const auto is_null = [&](const ExpressionPtr& argument) {
    return propagates_null(*argument, join, sources);
  };
  switch (expression.kind()) {
    case ExpressionKind::kColumn:
      return (find_dependencies(expression, join).sources & sources) != 0;
    case ExpressionKind::kNot:
    case ExpressionKind::kEqual:
    case ExpressionKind::kNotEqual:
    case ExpressionKind::kLess:
    case ExpressionKind::kLessOrEqual:
    case ExpressionKind::kGreater:
    case ExpressionKind::kGreaterOrEqual:
    case ExpressionKind::kLike:
      return std::ranges::any_of(expression.arguments(), is_null);
    case ExpressionKind::kBetween:
    case ExpressionKind::kIn:
      return is_null(expression.arguments().front());
    default:
      return false;
  }
}

}  // namespace

Dependencies find_dependencies(const Expression& expression, const Join& join) {
  Dependencies dependencies;
  visit_slots(expression, [&](Slot slot) {
    for (std::size_t index = 0; index < join.sources.size(); ++index) {
      if (join.sources[index].has_slot(slot)) {
        dependencies.sources |= make_source_set(index);
        return;
      }
    }
    dependencies.has_outer_slots = true;
  });
  return dependencies;
}

bool is_comparison(ExpressionKind kind) {
  return (kind >= ExpressionKind::kEqual && kind <= ExpressionKind::kIn) ||
         kind == ExpressionKind::kIsNull || kind == ExpressionKind::kIsNotNull;
}

std::optional<Predicate> extract_predicate(const Expression& condition, const Join& join,
                                           std::size_t source_index) {
  return PredicateExtractor(join, source_index).extract(condition);
}

bool is_null_rejecting(const Expression& condition, const Join& join, SourceSet sources) {
  check_stack();
  const auto rejects = [&](const ExpressionPtr& argument) {
    return is_null_rejecting(*argument, join, sources);
  };
  switch (condition.kind()) {
    case ExpressionKind::kAnd:
      return std::ranges::any_of(condition.arguments(), rejects);
    case ExpressionKind::kOr:
      return std::ranges::all_of(condition.arguments(), rejects);
    case ExpressionKind::kRowIn:
      return std::ranges::any_of(condition.arguments(), [&](const ExpressionPtr& argument) {
        return propagates_null(*argument, join, sources);
      });
    case ExpressionKind::kIsNotNull:
      return propagates_null(*condition.arguments().front(), join, sources);
    default:
      return propagates_null(condition, join, sources);
  }
}

bool restricts_column(const Predicate& predicate, std::uint32_t column, Availability availability) {
  check_stack();
  if (predicate.kind == Kind::kConstant) return true;  // Unless it is true.
  if (predicate.is_leaf()) return predicate.column == column && availability.includes(predicate);
  const auto restricts = [&](const Predicate& child) {
    return restricts_column(child, column, availability);
  };
  return predicate.kind == Kind::kAnd ? std::ranges::any_of(predicate.children, restricts)
                                      : std::ranges::all_of(predicate.children, restricts);
}

std::vector<const Predicate*> find_equalities(const Source& source, const IndexOption& index,
                                              Availability availability) {
  std::vector<const Predicate*> equalities;
  while (equalities.size() < index.searchable_part_count) {
    const Predicate* best = nullptr;
    for (const Predicate& leaf : source.predicate.children) {
      if (leaf.is_equality() && leaf.column == index.parts[equalities.size()].column_index &&
          availability.includes(leaf) && (best == nullptr || !best->is_constant)) {
        best = &leaf;
      }
    }
    if (best == nullptr) break;
    equalities.push_back(best);
  }
  return equalities;
}

}  // namespace tenantdb::sql
