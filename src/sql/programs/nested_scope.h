#pragma once

#include "sql/session/session_context.h"

namespace tenantdb::sql {

// Runs the statements of a function or a trigger in `frame` during its lifetime. They have row
// counts and conditions of their own.
class NestedScope {
 public:
  // Throws SqlError if the programs are nested too deeply.
  NestedScope(SessionContext& context, StatementFrame& frame);
  NestedScope(const NestedScope&) = delete;
  ~NestedScope();

  // Adds the program's remaining warnings to those of the invoking statement.
  void pass_warnings() const;

 private:
  SessionContext& context_;
  StatementFrame& frame_;
  const RowCounts outer_counts_;
  Diagnostics outer_diagnostics_;
};

}  // namespace tenantdb::sql
