#pragma once

#include <optional>
#include <vector>

#include "sql/expression/call.h"

// A comparison converts its operands to a domain, which is described by a type: DECIMAL for exact
// numbers, DOUBLE, a temporal type, YEAR, a string with its collation, or an ENUM.
namespace tenantdb::sql {

// The domain in which the first operand is compared with all of the others. `is_equality` allows
// one in which only equality is meaningful.
ExpressionType get_comparison_domain(const ExpressionFactory& factory,
                                     const ExpressionList& operands, std::string_view operation,
                                     bool is_equality);
ExpressionType get_between_domain(const Call& call);

// Returns `operand` itself when it orders in `domain` as its own type does. As in MariaDB, only the
// binary operators round a quotient for an exact comparison (`rounds_quotient`).
ExpressionPtr convert_to_domain(const ExpressionFactory& factory, ExpressionPtr operand,
                                const ExpressionType& domain, bool rounds_quotient = false);

// The TIMESTAMP at which the session's clock shows the DATETIME `local_time`, or passes it.
ExpressionPtr convert_to_instant(const ExpressionPtr& local_time, TimeZone::Occurrence occurrence);

// Finds the first candidate that equals an operand, for IN and CASE. The operand is evaluated once
// although each candidate may need another domain.
class EqualityMatcher {
 public:
  struct Match {
    std::optional<std::size_t> candidate_index;
    bool is_unknown = false;  // A comparison before the match was with NULL.
  };

  // `operands` holds the operand, then the candidates. They are replaced by their converted forms.
  EqualityMatcher(const ExpressionFactory& factory, ExpressionList& operands,
                  std::string_view operation);

  // Null unless every candidate has the same domain, to which the operand is then converted too.
  const ExpressionType* get_common_domain() const {
    return domains_.size() == 1 ? &domains_[0] : nullptr;
  }

  Match find_match(const ExpressionList& operands, EvaluationContext& context) const;

 private:
  std::vector<ExpressionType> domains_;
  std::vector<std::uint8_t> domain_indexes_;  // By candidate.
};

}  // namespace tenantdb::sql
