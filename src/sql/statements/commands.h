#pragma once

#include <span>
#include <string_view>

#include "sql/parser/ast.h"
#include "sql/session/session_context.h"

// The statements that change a session or its transaction, and table maintenance. Every function
// throws SqlError.
namespace tenantdb::sql {

// variable_commands.cpp
// Makes all assignments or none.
void assign_variables(SessionContext& context, ast::List<ast::VariableAssignment> assignments,
                      std::span<const Value> parameters);
void use_database(SessionContext& context, std::string_view name);

// transaction_commands.cpp
void begin_transaction(SessionContext& context, const ast::Begin& statement);
void end_transaction(SessionContext& context, const ast::EndTransaction& statement);
void run_savepoint(SessionContext& context, const ast::Savepoint& statement);
void lock_tables(SessionContext& context, const ast::LockTables& statement);
void unlock_tables(SessionContext& context);
// Rebuilds the session transaction from the settings, without waiting for a lock.
// Requires: they have a `session_image`, and no transaction exists.
void restore_session_transaction(SessionContext& context);
void kill_connection(SessionContext& context, const ast::Kill& statement,
                     std::span<const Value> parameters);

// maintenance.cpp
ExecutionResult maintain_tables(SessionContext& context, const ast::MaintainTable& statement,
                                ResultSink& sink);

}  // namespace tenantdb::sql
