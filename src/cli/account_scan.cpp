#include "cli/account_scan.h"

#include <algorithm>

namespace tenantdb::cli {
namespace {

constexpr std::size_t kAccountPageSize = 1000;

}  // namespace

Result<std::vector<cluster::AccountRecord>> list_matching_accounts(
    const ClusterClient& cluster,
    absl::FunctionRef<bool(const cluster::AccountRecord&)> predicate) {
  std::vector<cluster::AccountRecord> records;
  for (std::optional<std::string> start = ""; start;) {
    TDB_ASSIGN(const auto page, cluster.get_registry().list_accounts(*start, kAccountPageSize,
                                                                     cluster.make_deadline()));
    std::ranges::copy_if(page.accounts, std::back_inserter(records), predicate);
    start = page.next_start_after;
  }
  return records;
}

std::vector<std::string> list_log_servers(const cluster::AccountRecord& record) {
  std::vector<std::string> servers;
  if (record.witness) {
    servers.push_back(record.witness->location.server);
  }
  for (const cluster::Witness& former : record.former_witnesses) {
    servers.push_back(former.location.server);
  }
  return servers;
}

}  // namespace tenantdb::cli
