#include "sql/access/privileges.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "sql/error.h"

namespace tenantdb::sql {
namespace {

struct PrivilegeName {
  Privilege privilege;
  std::string_view name;
};

constexpr auto kPrivilegeNames = std::to_array<PrivilegeName>({
    {kSelectPrivilege, "SELECT"},
    {kInsertPrivilege, "INSERT"},
    {kUpdatePrivilege, "UPDATE"},
    {kDeletePrivilege, "DELETE"},
    {kCreatePrivilege, "CREATE"},
    {kDropPrivilege, "DROP"},
    {kProcessPrivilege, "PROCESS"},
    {kReferencesPrivilege, "REFERENCES"},
    {kIndexPrivilege, "INDEX"},
    {kAlterPrivilege, "ALTER"},
    {kShowDatabasesPrivilege, "SHOW DATABASES"},
    {kTemporaryTablesPrivilege, "CREATE TEMPORARY TABLES"},
    {kLockTablesPrivilege, "LOCK TABLES"},
    {kExecutePrivilege, "EXECUTE"},
    {kCreateViewPrivilege, "CREATE VIEW"},
    {kShowViewPrivilege, "SHOW VIEW"},
    {kCreateRoutinePrivilege, "CREATE ROUTINE"},
    {kAlterRoutinePrivilege, "ALTER ROUTINE"},
    {kCreateUserPrivilege, "CREATE USER"},
    {kEventPrivilege, "EVENT"},
    {kTriggerPrivilege, "TRIGGER"},
    {kConnectionAdminPrivilege, "CONNECTION ADMIN"},
    {kGrantPrivilege, "GRANT OPTION"},
});

}  // namespace

Privileges parse_privileges(std::span<const std::string_view> names, Privileges all) {
  Privileges privileges = 0;
  for (const std::string_view name : names) {
    const auto match = std::ranges::find(kPrivilegeNames, name, &PrivilegeName::name);
    if (match != kPrivilegeNames.end()) {
      privileges |= match->privilege;
    } else if (name == "ALL") {
      privileges |= all;
    } else if (name != "USAGE") {
      throw_not_supported(fmt::format("the {} privilege", name));
    }
  }
  if ((privileges & ~(all | kGrantPrivilege)) != 0) {
    throw_error(ErrorNumber::kWrongUsage, "Incorrect usage of DB GRANT and GLOBAL PRIVILEGES");
  }
  return privileges;
}

std::vector<std::string_view> list_privilege_names(Privileges privileges) {
  std::vector<std::string_view> names;
  for (const PrivilegeName& entry : kPrivilegeNames) {
    if ((privileges & entry.privilege) != 0) {
      names.push_back(entry.name);
    }
  }
  return names;
}

std::string format_privileges(Privileges privileges, Privileges all) {
  privileges &= all;
  if (privileges == 0 || privileges == all) {
    return privileges == 0 ? "USAGE" : "ALL PRIVILEGES";
  }
  return fmt::to_string(fmt::join(list_privilege_names(privileges), ", "));
}

}  // namespace tenantdb::sql
