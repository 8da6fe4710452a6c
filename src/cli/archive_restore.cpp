#include "cli/archive_restore.h"

#include <absl/strings/str_split.h>

#include "base/hash.h"
#include "base/task_group.h"
#include "cluster/directory/placement.h"

namespace tenantdb::cli {
namespace {

constexpr int kMaxPlanCount = 5;
constexpr int kMaxRedirectCount = 5;

}  // namespace

ArchiveRestore::ArchiveRestore(const ClusterClient& client,
                               const std::vector<cluster::ServerRecord>& servers,
                               json::object parameters)
    : client_(client), parameters_(std::move(parameters)) {
  std::vector<cluster::ServerRecord> creators = servers;
  cluster::remove_unconfirmed_disks(creators, client.get_runtime().get_wall_time());
  std::erase_if(creators, [](const cluster::ServerRecord& server) { return server.draining; });
  // If none remains, each server reports why it refuses.
  for (const cluster::ServerRecord& server : creators.empty() ? servers : creators) {
    creators_.push_back(server.identity.name);
  }
}

void ArchiveRestore::restore_accounts(json::array& accounts, std::set<std::string>& problems) {
  std::string failed_lines;
  // The archive's cluster may replace a listed pack with segments, which needs a new plan.
  for (int plan_count = 0; plan_count < kMaxPlanCount; ++plan_count) {
    const std::vector<Account*> planned = compute_plan(std::exchange(failed_lines, {}));
    std::vector<Account*> pending = planned;
    for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
      pending = send_accounts(pending);
    }
    for (const Account* account : planned) {
      if (get_flag(account->row, "is_read_failure")) {
        failed_lines += account->plan_line + '\n';
      }
    }
    if (failed_lines.empty()) {
      break;
    }
  }
  for (auto& [name, account] : accounts_) {
    if (const auto error = find_text(account.row, "error")) {
      problems.insert(fmt::format("account={}: {}", name, *error));
    } else if (account.row.contains("owner")) {
      problems.insert(
          fmt::format("account={}: its owner keeps changing; repeat the command", name));
    } else if (!account.row.empty()) {
      accounts.push_back(std::move(account.row));
    }
  }
  problems.merge(problems_);
}

std::vector<ArchiveRestore::Account*> ArchiveRestore::compute_plan(std::string_view failed_lines) {
  std::set<std::string> failures;
  for (const std::string& server : creators_) {
    Result<std::vector<Account*>> accounts = request_plan(server, failed_lines);
    if (accounts.ok()) {
      return std::move(*accounts);
    }
    failures.insert(fmt::format("server={}: {}", server, accounts.error().message));
    // The next server would take as long to fail in the same way.
    if (auto admin = client_.make_client(server); admin.ok() && admin->is_ready()) {
      break;
    }
  }
  problems_.merge(failures);
  return {};
}

Result<std::vector<ArchiveRestore::Account*>> ArchiveRestore::request_plan(
    const std::string& server, std::string_view failed_lines) {
  std::string output;
  TDB_TRY(client_.call_server(server, {.operation = "archive/restore/plan",
                                       .parameters = parameters_,
                                       .on_output = append_output(output),
                                       .attachment_text = failed_lines}));
  std::vector<Account*> accounts;
  for (const auto line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    std::string text(line);
    TDB_ASSIGN(const json::object entry, server::parse_object(text));
    if (const auto problem = find_text(entry, "problem")) {
      problems_.insert(*problem);
      continue;
    }
    const std::string name = get_text(entry, "name");
    Account& account = accounts_[name];
    account = {std::move(text), creators_[compute_hash64(name) % creators_.size()]};
    accounts.push_back(&account);
  }
  return accounts;
}

std::vector<ArchiveRestore::Account*> ArchiveRestore::send_accounts(
    const std::vector<Account*>& accounts) {
  std::map<std::string, std::string> lines_by_server;
  for (Account* account : accounts) {
    lines_by_server[account->server].append(account->plan_line).push_back('\n');
    account->row.clear();
  }
  const std::vector<std::pair<std::string, std::string>> requests(
      std::move_iterator(lines_by_server.begin()), std::move_iterator(lines_by_server.end()));
  std::vector<Result<json::object>> responses(requests.size(), json::object());
  run_in_parallel(client_.get_runtime(), requests.size(), requests.size(), [&](std::size_t index) {
    const auto& [server, lines] = requests[index];
    responses[index] = client_.call_server(server, {.operation = "archive/restore/accounts",
                                                    .parameters = parameters_,
                                                    .attachment_text = lines});
  });
  std::vector<Account*> redirected;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (!responses[index].ok()) {
      problems_.insert(
          fmt::format("server={}: {}", requests[index].first, responses[index].error().message));
      continue;
    }
    for (const auto& [name, row] : responses[index]->at("accounts").as_object()) {
      Account& account = accounts_.at(std::string(name));
      account.row = row.as_object();
      if (const auto owner = find_text(account.row, "owner")) {
        account.server = *owner;
        redirected.push_back(&account);
      }
    }
  }
  return redirected;
}

}  // namespace tenantdb::cli
