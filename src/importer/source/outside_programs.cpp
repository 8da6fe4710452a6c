#include "importer/source/outside_programs.h"

#include <algorithm>

#include "importer/source/stored_objects.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {

Result<OutsidePrograms> OutsidePrograms::read(Connection& source) {
  TDB_ASSIGN(const auto rows, source.query_rows(R"(
      SELECT is_event, db, name, definer, body_utf8, body_utf8 REGEXP '(?i)\\b(CALL|EXECUTE)\\b'
      FROM (SELECT FALSE AS is_event, db, CAST(name AS BINARY) AS name, definer, body_utf8
            FROM mysql.proc WHERE type = 'PROCEDURE' AND security_type = 'DEFINER'
            UNION ALL SELECT TRUE, db, CAST(name AS BINARY), definer, body_utf8
            FROM mysql.event WHERE status = 'ENABLED') programs
      WHERE body_utf8 REGEXP '(?i)\\b(CALL|EXECUTE|TRUNCATE|ALTER|RENAME|(CREATE|DROP)(?!\\s+TEMPORARY))\\b')"));
  OutsidePrograms result;
  for (const Row& row : rows) {
    result.programs_.push_back({row[0] == "1", row[1], row[2], row[3].substr(0, row[3].rfind('@')),
                                row[4], row[5] == "1"});
  }
  return result;
}

void OutsidePrograms::check_account(const GrantTables& grants, const AccountScope& scope,
                                    const AccountLogins& logins, Findings& findings) const {
  for (const Program& program : programs_) {
    const bool has_account_definer = logins.names.contains(program.definer_name) ||
                                     logins.skipped_ddl_names.contains(program.definer_name);
    if ((!has_account_definer && !logins.administrator_names.contains(program.definer_name)) ||
        std::ranges::count(scope.databases, program.database) > 0) {
      continue;
    }
    const bool names_database = std::ranges::any_of(
        scope.databases,
        [&program](const std::string& database) { return contains_name(program.body, database); });
    // An administrator's dynamic SQL without such a name would block every account.
    if ((names_database || (has_account_definer && program.has_indirect_statement)) &&
        (program.is_event || grants.has_outside_caller(program.database, logins))) {
      findings.add_blocker(
          "the seal cannot stop TRUNCATE or DDL of the {} {}, which runs as {}; {}",
          program.is_event ? "event" : "procedure",
          ObjectName{program.database, program.name}.to_quoted(),
          sql::quote_identifier(program.definer_name),
          program.is_event ? "disable it" : "give it SQL SECURITY INVOKER");
    }
  }
}

}  // namespace tenantdb::importer
