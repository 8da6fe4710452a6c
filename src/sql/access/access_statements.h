#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/access/logins.h"
#include "sql/parser/ast.h"

// The statements that manage logins and grants. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

// Frees those of `names` that have no committed login.
void release_unused_login_names(SessionContext& context, std::span<const std::string> names);

void create_users(SessionContext& context, const ast::CreateUser& statement);
void alter_users(SessionContext& context, const ast::AlterUser& statement);
void drop_users(SessionContext& context, const ast::DropUser& statement);
void change_grants(SessionContext& context, const ast::Grant& statement);

// All logins if the session may manage them; otherwise its own.
std::vector<Login> list_visible_logins(SessionContext& context);
Login get_visible_login(SessionContext& context, const ast::UserName& user);

std::string format_create_user(const Login& login);
std::vector<std::string> format_grants(const Login& login);

}  // namespace tenantdb::sql
