#pragma once

#include <string>

#include "sql/executor/execution.h"

namespace tenantdb::sql {

// NEXTVAL, LASTVAL or SETVAL. It finds and locks its sequence when it first runs, so a default that
// a statement does not use costs that statement no lock and no privilege.
class SequenceNode final : public Expression {
 public:
  enum class Operation : std::uint8_t { kNext, kLast, kSet };

  // `name.database` is as in TableReference.
  SequenceNode(Operation operation, QualifiedName name, ViewScope scope, StateId state,
               ExpressionList arguments);

  Value evaluate(EvaluationContext& context) const override;

 private:
  const Table& open_sequence(Execution& execution) const;
  Value set_position(const Table& table, Execution& execution) const;

  const Operation operation_;
  const QualifiedName name_;
  const ViewScope scope_;
  const StateId state_;
};

}  // namespace tenantdb::sql
