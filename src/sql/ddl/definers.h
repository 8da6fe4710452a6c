#pragma once

#include <string>
#include <string_view>

#include "sql/access/logins.h"
#include "sql/parser/ast.h"

// The definers of views and stored programs. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

struct Definer {
  std::string name;  // A qualified name or kMainDefiner.
  bool is_missing = false;
  bool is_refused = false;  // The creator may not name the stated login, so `name` is its own.
};

// A new object never gets more privileges than its creator has, or than the stated definer has. The
// administrator of a dump's source server corresponds to the account's main login.
Definer resolve_definer(SessionContext& context, const ast::UserName& stated);

// Returns `definer` if that login exists. Otherwise it returns `invoker` if `allows_missing`, and
// else throws error 1449.
std::string_view choose_definer(CatalogCache& catalog, std::string_view definer,
                                bool allows_missing, std::string_view invoker);

bool is_definer(CatalogCache& catalog, const Login& login, const ProgramDefinition& program);

// A routine's definer needs no grant, as with MariaDB's automatic_sp_privileges. `routine` is null
// if it does not exist.
void require_routine_privilege(CatalogCache& catalog, const Login& login, Privilege privilege,
                               std::string_view database, std::string_view name,
                               const ProgramDefinition* routine);

std::string describe_missing_program(ProgramKind kind, std::string_view database,
                                     std::string_view name);

}  // namespace tenantdb::sql
