#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "importer/binlog/stream.h"
#include "importer/source/schema.h"

namespace tenantdb::importer {

// What a statement in the binlog may have done to an account. It errs towards a larger effect.
struct StatementEffect {
  enum class Kind : std::uint8_t {
    kNone,
    kSavepoint,
    kRollback,  // It may undo row events of its group.
    kXaEnd,     // A later group decides whether this group's row events count.
    kXaCommit,
    kObjects,      // It changes a view, a stored program or a database's options.
    kNamedTables,  // It changes the definitions or the rows of the tables that it names.
    kAnyTable,     // It drops a database, or is a write in statement format.
  };

  Kind kind = Kind::kNone;
  std::string verb;
  std::string xa_id;
  std::optional<std::string> savepoint_name;  // In lower case. Absent for a complete ROLLBACK.
  std::set<std::string> identifiers;
  // Set for a write of kind kNone that names only other databases, whose objects it can invoke.
  std::set<std::string> other_databases;

  bool may_change(const ObjectName& table) const;
};

// Returns the first two parts of each name that has a period. They may also be a table and its
// column. The second is empty if it is neither a name nor `*`.
std::set<ObjectName> list_qualified_names(const StatementEvent& statement);

StatementEffect classify_statement(const StatementEvent& statement,
                                   std::span<const std::string> databases);

}  // namespace tenantdb::importer
