#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "importer/connection.h"

namespace tenantdb::importer {

// Which databases the views, triggers and routines of the source's other databases use. It reads
// each database's definitions once, on demand.
class DatabaseReferences {
 public:
  // Whether a statement that names `databases` can use one of `targets` through such objects. A
  // name that is no database has none.
  Result<bool> can_reach(Connection& source, std::set<std::string> databases,
                         std::span<const std::string> targets);

 private:
  std::optional<std::set<std::string>> database_names_;
  std::map<std::string, std::set<std::string>> qualifiers_by_database_;
};

}  // namespace tenantdb::importer
