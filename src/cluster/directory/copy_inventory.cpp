#include "cluster/directory/copy_inventory.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "base/task_group.h"
#include "cluster/copy_order.h"
#include "cluster/directory/name_claims.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/survey.h"
#include "cluster/ownership.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kListTimeout = 10s;
constexpr std::size_t kMaxParallelReads = 6;
// A fleet that starts at once slows the directory beyond this, and then reads one batch at a time.
constexpr Duration kMaxParallelReadLatency = 80ms;

Result<std::vector<std::string>> list_indexed_names(const Registry& registry,
                                                    const std::string& server, TimePoint deadline) {
  const std::string prefix = make_copy_index_prefix(server);
  TDB_ASSIGN(const auto entries, registry.list_entries(prefix, deadline));
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : entries) {
    names.push_back(entry.key.substr(prefix.size()));
  }
  return names;
}

// Returns the records that exist, once each and in name order.
Result<std::vector<AccountRecord>> read_accounts(Runtime& runtime, const Registry& registry,
                                                 std::vector<std::string> names,
                                                 TimePoint deadline) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  std::vector<std::vector<std::string>> batches;
  for (std::string& name : names) {
    if (batches.empty() || batches.back().size() == kMaxDirectoryOperations) {
      batches.emplace_back();
    }
    batches.back().push_back(std::move(name));
  }
  using Records = std::vector<std::optional<AccountRecord>>;
  std::vector<Result<Records>> results(batches.size(), Records());
  for (std::size_t offset = 0, width = 1; offset < batches.size();) {
    const TimePoint start_time = runtime.now();
    const std::size_t count = std::min(width, batches.size() - offset);
    run_in_parallel(
        runtime, count, count,
        [&](std::size_t index) {
          results[offset + index] = registry.get_accounts(batches[offset + index], deadline);
        },
        Placement::kBulkLoop);
    TDB_TRY(results[offset]);
    offset += count;
    width = runtime.now() - start_time < kMaxParallelReadLatency ? kMaxParallelReads : 1;
  }
  std::vector<AccountRecord> records;
  records.reserve(names.size());
  for (Result<Records>& result : results) {
    TDB_TRY(result);
    for (std::optional<AccountRecord>& record : *result) {
      if (record) {
        records.push_back(std::move(*record));
      }
    }
  }
  return records;
}

}  // namespace

CopyInventory::CopyInventory(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                             Registration& registration, LocalRecords& local_records,
                             txn::Store& store, std::string server, Host& host)
    : runtime_(runtime),
      registry_(directory),
      writer_(writer),
      registration_(registration),
      local_records_(local_records),
      store_(store),
      server_(std::move(server)),
      host_(host) {}

Result<std::vector<CopyInventory::Assignment>> CopyInventory::match_copies(UsageTest is_in_use) {
  // The disk is read first, so that a current directory cannot be older than it.
  std::map<AccountId, StoredAccount> stored_accounts = list_stored_accounts();
  const DroppedAccounts dropped_accounts = local_records_.get_dropped_accounts();
  const TimePoint deadline = std::max(runtime_.now() + kListTimeout, writer_.make_deadline());
  TDB_ASSIGN(std::vector<std::string> names, list_indexed_names(registry_, server_, deadline));
  for (const auto& [id, account] : stored_accounts) {
    names.push_back(account.label.account_name);
  }
  TDB_ASSIGN(auto named_records, read_accounts(runtime_, registry_, std::move(names), deadline));
  std::map<AccountId, AccountRecord> records;
  std::set<std::string> taken_names;
  for (AccountRecord& record : named_records) {
    taken_names.insert(taken_names.end(), record.name);
    if (stored_accounts.contains(record.id) || find_copy_id(record, server_)) {
      records.emplace(record.id, std::move(record));
    }
  }
  for (const auto& [id, account] : stored_accounts) {
    if (!records.contains(id)) {
      TDB_ASSIGN(const auto record, writer_.find_renamed_account(id));
      if (record) {
        records.emplace(id, *record);
      }
    }
  }

  std::map<AccountId, UnexplainedCopy> unexplained_copies;
  std::vector<AccountId> displaced_accounts;
  for (const auto& [id, account] : stored_accounts) {
    if (const auto record = records.find(id); record == records.end()) {
      TDB_ASSIGN(const bool is_gone,
                 remove_if_dropped(account, is_in_use(account.label.account_name, id)));
      if (!is_gone && taken_names.contains(account.label.account_name)) {
        unexplained_copies[id] = {account.label.account_name, "another account has its name"};
        displaced_accounts.push_back(id);
      } else if (!is_gone) {
        unexplained_copies[id] = {account.label.account_name,
                                  "the directory has no record of the account or of its drop"};
      }
    } else if (record->second.is_undecided) {
      unexplained_copies[id] = {account.label.account_name,
                                "`directory rebuild` left the account undecided",
                                /*is_undecided=*/true};
    }
  }
  std::vector<Assignment> assignments;
  std::set<std::string> silent_servers;
  for (const auto& [id, record] : records) {
    StoredAccount& account = stored_accounts[id];
    if (record.revision < account.label.get_revision() || is_dropped(record, dropped_accounts)) {
      return registration_.request_rebuild(
          fmt::format("a record is older than the disk: account={}", record.name));
    }
    if (record.is_undecided) {
      continue;
    }
    const Result<void> check = is_in_use(record.name, id)
                                   ? Result<void>()
                                   : check_pending_standbys(record, account.label, silent_servers);
    if (check.ok()) {
      assignments.push_back({record, std::move(account.copies), account.label.may_be_outdated});
    } else {
      unexplained_copies[id] = {record.name, check.error().message, /*is_undecided=*/true,
                                /*awaits_pending_standby=*/true};
    }
  }
  for (const auto& [id, copy] : unexplained_copies) {
    if (registration_.get_record().disk.is_rolled_back) {
      TDB_TRY(mark_as_outdated(stored_accounts.at(id).copies, true));
    }
    if (!is_unexplained(id)) {
      TDB_PROBE("cluster.copy_set_aside");
      log_error("a copy is set aside: account={} account_id={:016x}: {}", copy.account_name,
                to_number(id), copy.reason);
    }
  }
  {
    const std::lock_guard guard(mutex_);
    unexplained_copies_ = std::move(unexplained_copies);
  }
  // After the line above, so that no feed gives the account a role again.
  for (const AccountId id : displaced_accounts) {
    host_.set_copies_aside(id);
  }
  return assignments;
}

// A backup of the directory may date from before a publication that led to another owner.
Result<void> CopyInventory::check_pending_standbys(const AccountRecord& record,
                                                   const CopyLabel& label,
                                                   std::set<std::string>& silent_servers) {
  // A higher revision proves nothing, since another copy may have confirmed the backup's record.
  if (!label.record || record.owner.server != server_ ||
      get_generation(record.revision) != get_generation(label.get_revision()) ||
      is_recovered_between(label.record->epoch, record.epoch)) {
    return {};
  }
  for (const CopyLocation& standby : label.pending_standbys) {
    if (is_standby(record, standby)) {
      continue;  // The owner compares logs with it.
    }
    if (!silent_servers.contains(standby.server)) {
      const auto newest = host_.ask_for_record(standby.server, record.id);
      if (!newest.ok()) {
        silent_servers.insert(standby.server);
      } else if (!*newest || (*newest)->revision <= record.revision) {
        continue;
      }
    }
    return make_error(ErrorCode::kUnavailable,
                      "waiting for a server that may have become the owner: server={}",
                      standby.server);
  }
  return {};
}

Result<void> CopyInventory::mark_as_outdated(const Copies& copies, bool may_be_outdated) {
  for (const auto& copy : copies) {
    TDB_TRY(set_label_flag(*copy, &CopyLabel::may_be_outdated, may_be_outdated));
  }
  return {};
}

std::map<AccountId, CopyInventory::StoredAccount> CopyInventory::list_stored_accounts() const {
  std::map<AccountId, StoredAccount> accounts;
  for (const auto& copy : list_full_copies(store_)) {
    CopyLabel label = get_label(*copy);
    StoredAccount& account = accounts[copy->get_key().account];
    if (label.get_revision() >= account.label.get_revision()) {
      account.label = std::move(label);
    }
    account.copies.push_back(copy);
  }
  return accounts;
}

Result<bool> CopyInventory::remove_if_dropped(const StoredAccount& account, bool is_in_use) {
  if (!account.label.is_unclaimed()) {
    TDB_ASSIGN(const bool has_tombstone,
               writer_.read_tombstone(account.copies.front()->get_key().account));
    if (!has_tombstone) {
      return false;
    }
  }
  if (is_in_use && !account.label.is_unclaimed()) {
    host_.drop_copies(account.copies.front()->get_key().account);
  } else if (!is_in_use) {
    log_info("deleting the copy of a dropped account: account={}", account.label.account_name);
    for (const auto& copy : account.copies) {
      TDB_TRY(store_.delete_copy(copy->get_key()));
    }
  }
  return true;
}

Result<bool> CopyInventory::has_new_explanation() const {
  const std::vector<UnexplainedCopy> copies = list_unexplained_copies();
  std::vector<std::string> names;
  for (const UnexplainedCopy& copy : copies) {
    names.push_back(copy.account_name);
  }
  TDB_ASSIGN(const auto records, registry_.get_accounts(names, writer_.make_deadline()));
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const std::optional<AccountRecord>& record = records[index];
    if (copies[index].is_undecided ? !record || !record->is_undecided
                                   : record && is_unexplained(record->id)) {
      return true;
    }
  }
  return false;
}

std::vector<UnexplainedCopy> CopyInventory::list_unexplained_copies() const {
  std::vector<UnexplainedCopy> copies;
  const std::lock_guard guard(mutex_);
  for (const auto& [id, copy] : unexplained_copies_) {
    copies.push_back(copy);
  }
  return copies;
}

bool CopyInventory::is_unexplained(AccountId id) const {
  const std::lock_guard guard(mutex_);
  return unexplained_copies_.contains(id);
}

Result<std::vector<CopyInventory::StoredAccount>> CopyInventory::find_unexplained_accounts(
    const std::string& name) const {
  std::vector<StoredAccount> accounts;
  for (auto& [id, account] : list_stored_accounts()) {
    if (is_unexplained(id) && account.label.account_name == name) {
      accounts.push_back(std::move(account));
    }
  }
  if (accounts.empty()) {
    return make_error(ErrorCode::kNotFound, "no copy is set aside: account={} server={}", name,
                      server_);
  }
  TDB_ASSIGN(const std::optional<AccountRecord> record, find_account(writer_, name));
  std::ranges::stable_sort(accounts, std::greater(), [&](const StoredAccount& account) {
    return std::pair(record && record->id == account.copies.front()->get_key().account,
                     account.label.get_revision());
  });
  return accounts;
}

Result<void> CopyInventory::adopt_copy(const std::string& name) {
  TDB_ASSIGN(const auto accounts, find_unexplained_accounts(name));
  const Copies& copies = accounts.front().copies;
  TDB_ASSIGN(const std::optional<AccountRecord> existing, find_account(writer_, name));
  const bool is_same_account = existing && existing->id == copies.front()->get_key().account;
  const AccountRecord latest_record =
      is_same_account ? *existing : accounts.front().label.record.value_or(AccountRecord());
  std::optional<SurveyedCopy> best;
  txn::Account* best_copy = nullptr;
  for (const auto& stored_copy : copies) {
    SurveyedCopy copy = survey_copy(*stored_copy, server_);
    if (copy.condition == SurveyedCondition::kIntact &&
        (best_copy == nullptr || is_later_copy(latest_record, *stored_copy, *best_copy))) {
      best_copy = stored_copy.get();
      best = std::move(copy);
    }
  }
  if (!best) {
    return make_error(ErrorCode::kFailedPrecondition, "no usable copy: account={} server={}", name,
                      server_);
  }
  TDB_TRY(mark_as_outdated(copies, false));
  const bool is_undecided =
      (existing && existing->is_undecided) ||
      (is_same_account &&
       std::ranges::any_of(list_unexplained_copies(), [&](const UnexplainedCopy& copy) {
         return copy.account_name == name && copy.awaits_pending_standby;
       }));
  if (is_same_account && !is_undecided) {
    return {};
  }
  const Epoch epoch = std::max({best->last_epoch.value_or(Epoch{}),
                                best->label.record ? best->label.record->epoch : Epoch{},
                                existing ? existing->epoch : Epoch{}});
  AccountRecord record{.name = name,
                       .id = best->account_id,
                       .epoch = advance_epoch(epoch, {.recovery_count = 1}),
                       .owner = best->location};
  if (const auto& known = is_same_account ? existing : best->label.record) {
    record.drop = known->drop;
    record.was_renamed = known->was_renamed;
  }
  if (!is_undecided) {
    TDB_TRY(claim_account(writer_, record));
    return {};
  }
  record.unknown_fields = existing->unknown_fields;
  return replace_account(writer_, *existing, record);
}

Result<void> CopyInventory::discard_copies(const std::string& name, UsageTest is_in_use) {
  TDB_ASSIGN(const auto accounts, find_unexplained_accounts(name));
  for (const auto& copy : accounts.back().copies) {
    const txn::CopyKey key = copy->get_key();
    if (is_in_use(name, key.account)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the copy keeps its role until the server restarts: account={} server={}",
                        name, server_);
    }
    TDB_TRY(store_.delete_copy(key));
    const std::lock_guard guard(mutex_);
    unexplained_copies_.erase(key.account);
  }
  return {};
}

}  // namespace tenantdb::cluster
