#include "importer/source/definers.h"

#include <absl/strings/ascii.h>

#include "sql/access/patterns.h"

namespace tenantdb::importer {
namespace {

// Unlike tenantdb, MariaDB distinguishes localhost from 127.0.0.1.
bool matches_source_host(const std::string& host, const std::string& pattern) {
  if (host.empty() || pattern.empty()) {
    return host == pattern;
  }
  const bool is_subnet = pattern.find('/') != std::string::npos;
  return is_subnet
             ? sql::matches_host(host, pattern)
             : sql::matches_pattern(absl::AsciiStrToLower(host), absl::AsciiStrToLower(pattern));
}

}  // namespace

Result<DefinerResolver> DefinerResolver::read(Connection& source) {
  TDB_ASSIGN(const auto rows, source.query_rows("SELECT User, Host FROM mysql.global_priv"));
  DefinerResolver resolver;
  for (const Row& row : rows) {
    resolver.hosts_by_name_.emplace(row[0], row[1]);
  }
  return resolver;
}

std::optional<std::string> DefinerResolver::find_login_host(const std::string& name,
                                                            const std::string& host) const {
  std::optional<std::string> best_host;
  for (auto [entry, end] = hosts_by_name_.equal_range(name); entry != end; ++entry) {
    const std::string& pattern = entry->second;
    if (pattern == host) {
      return pattern;
    }
    if (matches_source_host(host, pattern) &&
        (!best_host || sql::compute_generality(pattern) < sql::compute_generality(*best_host))) {
      best_host = pattern;
    }
  }
  return best_host;
}

}  // namespace tenantdb::importer
