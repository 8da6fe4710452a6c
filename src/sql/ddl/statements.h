#pragma once

#include <cstdint>
#include <span>

#include "sql/executor/executor.h"
#include "sql/parser/ast.h"

// The statements that define databases and tables; views are in views.h. Each is one commit, so it
// takes effect completely or not at all. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

// databases.cpp. The numbers are the affected rows.
std::uint64_t create_database(SessionContext& context, const ast::CreateDatabase& statement);
void alter_database(SessionContext& context, const ast::AlterDatabase& statement);
std::uint64_t drop_database(SessionContext& context, const ast::DropDatabase& statement);

// create_table.cpp
// Clears `is_repeatable` before it runs a query, whose effects a rollback may not undo.
ExecutionResult create_table(SessionContext& context, const ast::CreateTable& statement,
                             std::span<const Value> parameters, bool& is_repeatable);

// alter_table.cpp
ExecutionResult alter_table(SessionContext& context, const ast::AlterTable& statement);
// REPAIR copies the table, which recomputes its generated columns and its indexes. OPTIMIZE only
// resets the write order of the indexes.
void rebuild_table(SessionContext& context, const ast::MaintainTable& statement,
                   const QualifiedName& name);
void rename_tables(SessionContext& context, const ast::RenameTable& statement);

// drop_table.cpp
void drop_tables(SessionContext& context, const ast::DropTable& statement);

void truncate_table(SessionContext& context, const ast::TruncateTable& statement);

// maintenance.cpp
void describe_maintenance(SessionContext& context, const ast::MaintainTable& statement,
                          ResultSink& sink);
ExecutionResult maintain_tables(SessionContext& context, const ast::MaintainTable& statement,
                                ResultSink& sink);

}  // namespace tenantdb::sql
