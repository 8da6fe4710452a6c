#pragma once

#include "server/history/operations.h"
#include "sql/inspect/restored_logins.h"

// When a copy takes its dropped original's name, each login gets the later of their two passwords.
namespace tenantdb::server {

// `passwords` has elements of the "passwords" of list_login_passwords().
Result<void> apply_later_passwords(const json::value& passwords, sql::LatestCredentials& latest);

}  // namespace tenantdb::server
