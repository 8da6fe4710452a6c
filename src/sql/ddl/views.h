#pragma once

#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"

// Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

void create_view(SessionContext& context, const ast::CreateView& statement);
// Returns the view with its columns' current types, or as it is if its query is no longer valid.
// With `must_be_valid`, throws error 1356 if a table or column of the view is missing.
Table refresh_view_columns(SessionContext& context, const Table& view, bool must_be_valid = false);
// Judged from the view's own query.
bool is_view_updatable(const ViewDefinition& view);
// The tables and views that a view uses, directly or through other views, and the view itself.
std::vector<QualifiedName> list_view_tables(SessionContext& context, const QualifiedName& view);

}  // namespace tenantdb::sql
