#pragma once

#include <map>
#include <set>

#include "cli/cluster_client.h"

namespace tenantdb::cli {

// Runs `restore --all`. One server computes the plan, and the others receive only their accounts.
class ArchiveRestore {
 public:
  // `parameters` has "url" and "to_time". Requires: `servers` is not empty.
  ArchiveRestore(const ClusterClient& client, const std::vector<cluster::ServerRecord>& servers,
                 json::object parameters);

  // Adds a row to `accounts` or a message to `problems` for each account.
  void restore_accounts(json::array& accounts, std::set<std::string>& problems);

 private:
  struct Account {
    std::string plan_line;
    std::string server;  // The recipient of its next request.
    json::object row;    // From the last response. Empty if that request has failed.
  };

  // Both return the accounts that have got a plan. The first skips servers that are down.
  std::vector<Account*> compute_plan(std::string_view failed_lines);
  Result<std::vector<Account*>> request_plan(const std::string& server,
                                             std::string_view failed_lines);
  // Returns the accounts that other servers own.
  std::vector<Account*> send_accounts(const std::vector<Account*>& accounts);

  const ClusterClient& client_;
  const json::object parameters_;
  std::vector<std::string>
      creators_;  // The other servers only complete the accounts that they own.
  std::map<std::string, Account> accounts_;
  std::set<std::string> problems_;
};

}  // namespace tenantdb::cli
