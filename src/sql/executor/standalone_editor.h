#pragma once

#include "sql/executor/row_editor.h"

namespace tenantdb::sql {

// A RowEditor for a table that the statement's plan does not name, such as a cascade's child. It
// binds the table's expressions into a plan of its own. Conversions warn and never fail.
class StandaloneEditor {
 public:
  StandaloneEditor(const Table& table, const StatementContext& statement, TableResolver& resolver,
                   const Cascade& cascade = {});

  RowEditor& get_editor() { return editor_; }
  Execution& get_execution() { return execution_; }

 private:
  const Table* const table_;
  const Workspace::Lease workspace_ = Workspace::acquire();
  Plan plan_;
  const WriteTarget target_;
  Execution execution_;
  RowEditor editor_;
};

}  // namespace tenantdb::sql
