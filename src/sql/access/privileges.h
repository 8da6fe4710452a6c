#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tenantdb::sql {

// The bit positions are part of the stored format.
enum Privilege : std::uint32_t {
  kSelectPrivilege = 1U << 0,
  kInsertPrivilege = 1U << 1,
  kUpdatePrivilege = 1U << 2,
  kDeletePrivilege = 1U << 3,
  kCreatePrivilege = 1U << 4,
  kDropPrivilege = 1U << 5,
  kReferencesPrivilege = 1U << 6,
  kIndexPrivilege = 1U << 7,
  kAlterPrivilege = 1U << 8,
  kTemporaryTablesPrivilege = 1U << 9,
  kLockTablesPrivilege = 1U << 10,
  kExecutePrivilege = 1U << 11,
  kCreateViewPrivilege = 1U << 12,
  kShowViewPrivilege = 1U << 13,
  kCreateRoutinePrivilege = 1U << 14,
  kAlterRoutinePrivilege = 1U << 15,
  kEventPrivilege = 1U << 16,
  kTriggerPrivilege = 1U << 17,
  kProcessPrivilege = 1U << 24,
  kShowDatabasesPrivilege = 1U << 25,
  kCreateUserPrivilege = 1U << 26,
  kConnectionAdminPrivilege = 1U << 27,
  kGrantPrivilege = 1U << 31,
};

using Privileges = std::uint32_t;

// What ALL PRIVILEGES means at each level. Neither includes kGrantPrivilege.
inline constexpr Privileges kDatabasePrivileges = (kTriggerPrivilege << 1) - 1;
inline constexpr Privileges kAccountPrivileges = kDatabasePrivileges | kProcessPrivilege |
                                                 kShowDatabasesPrivilege | kCreateUserPrivilege |
                                                 kConnectionAdminPrivilege;

// Takes names as in ast::Grant. `all` is the meaning of "ALL". Throws SqlError.
Privileges parse_privileges(std::span<const std::string_view> names, Privileges all);
std::vector<std::string_view> list_privilege_names(Privileges privileges);
// As GRANT lists them, without kGrantPrivilege.
std::string format_privileges(Privileges privileges, Privileges all);

}  // namespace tenantdb::sql
