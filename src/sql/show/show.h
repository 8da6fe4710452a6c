#pragma once

#include <span>

#include "sql/executor/executor.h"
#include "sql/parser/ast.h"

namespace tenantdb::sql {

class SessionContext;

// Sends the columns that MariaDB reports on preparation. Throws SqlError.
void describe_show(SessionContext& context, const ast::Show& statement, ResultSink& sink);

// Throws SqlError.
ExecutionResult run_show(SessionContext& context, const ast::Show& statement,
                         std::span<const Value> parameters, ResultSink& sink);

}  // namespace tenantdb::sql
