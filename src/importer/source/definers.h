#pragma once

#include <map>
#include <optional>
#include <string>

#include "importer/connection.h"

namespace tenantdb::importer {

// Finds the login whose privileges a definer has at the source. MariaDB matches the definer's host
// against the logins' host patterns, so web@localhost can stand for web@'%'.
class DefinerResolver {
 public:
  static Result<DefinerResolver> read(Connection& source);

  // Returns the host of the most specific login that matches. A role's host is empty.
  std::optional<std::string> find_login_host(const std::string& name,
                                             const std::string& host) const;

 private:
  std::multimap<std::string, std::string> hosts_by_name_;
};

}  // namespace tenantdb::importer
