#include "cli/account_scan.h"

#include <algorithm>
#include <set>

namespace tenantdb::cli {
namespace {

constexpr std::size_t kAccountPageSize = 1000;

}  // namespace

Result<std::vector<cluster::AccountRecord>> list_matching_accounts(
    const cluster::Registry& registry, absl::FunctionRef<TimePoint()> make_deadline,
    AccountPredicate predicate) {
  // The scan is no snapshot. A drop moves a record to a later name, but an undrop may move it to a
  // page that has been read.
  TDB_ASSIGN(const auto dropped_accounts,
             registry.list_dropped_accounts(std::nullopt, make_deadline()));
  std::set<AccountId> unseen_ids;
  for (const cluster::AccountRecord& record : dropped_accounts) {
    unseen_ids.insert(record.id);
  }
  std::vector<cluster::AccountRecord> records;
  for (std::optional<std::string> start = ""; start;) {
    TDB_ASSIGN(const auto page, registry.list_accounts(*start, kAccountPageSize, make_deadline()));
    for (const cluster::AccountRecord& record : page.accounts) {
      unseen_ids.erase(record.id);
    }
    std::ranges::copy_if(page.accounts, std::back_inserter(records), predicate);
    start = page.next_start_after;
  }
  for (const AccountId id : unseen_ids) {
    TDB_ASSIGN(const auto record, registry.find_renamed_account(id, make_deadline()));
    if (record && predicate(*record)) {
      records.push_back(*record);
    }
  }
  return records;
}

Result<std::vector<cluster::AccountRecord>> list_matching_accounts(const ClusterClient& cluster,
                                                                   AccountPredicate predicate) {
  return list_matching_accounts(
      cluster.get_registry(), [&] { return cluster.make_deadline(); }, predicate);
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
