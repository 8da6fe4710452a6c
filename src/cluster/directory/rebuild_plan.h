#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/directory/survey.h"

// The contents of a rebuilt directory, as a pure decision. docs/directory.md states the rules.
namespace tenantdb::cluster {

// The typed contents of a whole directory.
struct DirectoryContents {
  Generation generation{};
  std::map<std::string, ServerRecord> servers;
  std::map<std::string, AccountRecord> accounts;
  std::map<std::string, LoginRecord> logins;
  std::set<AccountId> dropped_accounts;
  bool may_lack_accounts = false;  // It has lost data, and no rebuild has had all servers since.
};

struct RebuildProblem {
  std::string account_name;
  std::string reason;
};

struct RebuildPlan {
  DirectoryContents contents;
  std::vector<std::string> absent_servers;
  std::vector<RebuildProblem> undecided_accounts;
  std::vector<RebuildProblem> warnings;
};

// The servers that `previous` or a copy's label mentions, and that `surveys` lacks.
std::vector<std::string> find_absent_servers(const DirectoryContents& previous,
                                             const std::vector<ServerSurvey>& surveys);

// `previous` is what the directory still holds, which may be outdated or empty. `is_fleet_complete`
// says that no server exists besides those in `surveys`. Requires: their names are distinct.
// `server_count` is the size of the fleet, or 0 if that is unknown.
RebuildPlan plan_rebuild(const DirectoryContents& previous,
                         const std::vector<ServerSurvey>& surveys, bool is_fleet_complete,
                         std::size_t server_count = 0);

}  // namespace tenantdb::cluster
