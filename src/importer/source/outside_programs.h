#pragma once

#include <string>
#include <vector>

#include "importer/source/logins.h"

namespace tenantdb::importer {

// The source's procedures and events that may run DDL with their definer's privileges. Neither a
// locked definer nor the seal stops them. Functions and triggers cannot run DDL.
class OutsidePrograms {
 public:
  static Result<OutsidePrograms> read(Connection& source);

  // Adds a blocker for each one outside `scope` that may run DDL in its databases.
  void check_account(const GrantTables& grants, const AccountScope& scope,
                     const AccountLogins& logins, Findings& findings) const;

 private:
  struct Program {
    bool is_event = false;
    std::string database;
    std::string name;
    std::string definer_name;
    std::string body;
    bool has_indirect_statement = false;  // CALL or EXECUTE.
  };

  std::vector<Program> programs_;
};

}  // namespace tenantdb::importer
