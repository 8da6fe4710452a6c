#include "sql/executor/standalone_editor.h"

#include "sql/binder/binder.h"

namespace tenantdb::sql {

StandaloneEditor::StandaloneEditor(const Table& table, const StatementContext& statement,
                                   TableResolver& resolver, const Cascade& cascade)
    : table_(&table),
      target_(bind_write_target(table.definition, {statement, resolver}, plan_)),
      execution_(plan_, {&table_, 1}, {}, statement, resolver, *workspace_),
      editor_(target_, execution_, RowEditor::Purpose::kIndirect, cascade) {}

}  // namespace tenantdb::sql
