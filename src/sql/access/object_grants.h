#pragma once

#include <string>
#include <string_view>

#include "sql/access/logins.h"
#include "sql/parser/ast.h"

// Grants on tables, columns and routines. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;
struct TableReference;

// Returns what the statement grants or revokes, having checked that the session may do so, and for
// GRANT that the object and its columns exist.
ObjectGrant resolve_object_grant(SessionContext& context, const ast::Grant& statement);
void add_object_grant(Login& login, const ObjectGrant& grant);
void remove_object_grant(Login& login, const ObjectGrant& grant);
// Takes a dropped routine's grants from all logins, so that none applies to a later one.
void remove_routine_grants(txn::Transaction& transaction, ProgramKind kind,
                           const QualifiedName& name);

// The part of a GRANT statement between that keyword and TO.
std::string format_object_grant(const ObjectGrant& grant);

// Checks the columns that a statement uses, for each privilege that `login` lacks on their table.
void require_column_privileges(const Login& login, std::string_view database,
                               const TableReference& table);

}  // namespace tenantdb::sql
