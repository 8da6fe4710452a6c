#pragma once

#include <optional>

#include "sql/catalog/annotation.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {

ReplicationMethod get_replication_method(const ast::Statement& statement);
// Requires: the method is kStatement, and the session still has the temporary tables from before
// the statement.
std::optional<ReplicatedStatement> make_replicated_statement(SessionContext& context,
                                                             const ast::Statement& statement);

}  // namespace tenantdb::sql
