#include "cluster/directory/copy_inventory.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/name_claims.h"
#include "cluster/directory/rebuild_plan.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kListTimeout = 10s;

}  // namespace

CopyInventory::CopyInventory(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                             Registration& registration, LocalRecords& local_records,
                             txn::Store& store, DroppedCopyRetainer* retainer, std::string server)
    : runtime_(runtime),
      registry_(directory),
      writer_(writer),
      registration_(registration),
      local_records_(local_records),
      store_(store),
      retainer_(retainer),
      server_(std::move(server)) {}

Result<std::vector<CopyInventory::Assignment>> CopyInventory::match_copies(UsageTest is_in_use) {
  // The disk is read first, so that a current directory cannot be older than it.
  std::map<AccountId, StoredAccount> stored_accounts = list_stored_accounts();
  const DroppedAccounts dropped_accounts = local_records_.get_dropped_accounts();
  const TimePoint deadline = std::max(runtime_.now() + kListTimeout, writer_.make_deadline());
  TDB_ASSIGN(const auto listed_records, registry_.list_accounts_on_server(server_, deadline));
  std::map<AccountId, AccountRecord> records;
  for (const AccountRecord& record : listed_records) {
    records.emplace(record.id, record);
  }
  std::vector<std::string> unlisted_names;
  for (const auto& [id, account] : stored_accounts) {
    if (!records.contains(id)) {
      unlisted_names.push_back(account.label.account_name);
    }
  }
  TDB_ASSIGN(const auto unlisted_records, registry_.get_accounts(unlisted_names, deadline));
  for (const std::optional<AccountRecord>& record : unlisted_records) {
    if (record && stored_accounts.contains(record->id)) {
      records.emplace(record->id, *record);
    }
  }

  std::map<AccountId, UnexplainedCopy> unexplained_copies;
  for (const auto& [id, account] : stored_accounts) {
    if (const auto record = records.find(id); record == records.end()) {
      TDB_ASSIGN(const bool is_gone,
                 remove_if_dropped(account, is_in_use(account.label.account_name, id)));
      if (!is_gone) {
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
  for (const auto& [id, record] : records) {
    StoredAccount& account = stored_accounts[id];
    if (record.revision < account.label.get_revision() || is_dropped(record, dropped_accounts)) {
      return registration_.request_rebuild(
          fmt::format("a record is older than the disk: account={}", record.name));
    }
    if (!record.is_undecided) {
      assignments.push_back({record, std::move(account.copies)});
    }
  }
  for (const auto& [id, copy] : unexplained_copies) {
    TDB_PROBE("cluster.copy_set_aside");
    log_error("a copy is set aside: account={} account_id={:016x}: {}", copy.account_name,
              to_number(id), copy.reason);
  }
  const std::lock_guard guard(mutex_);
  unexplained_copies_ = std::move(unexplained_copies);
  return assignments;
}

std::map<AccountId, CopyInventory::StoredAccount> CopyInventory::list_stored_accounts() const {
  std::map<AccountId, StoredAccount> accounts;
  for (const auto& copy : store_.list_copies()) {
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
  if (!is_in_use) {
    log_info("deleting the copy of a dropped account: account={}", account.label.account_name);
    for (const auto& copy : account.copies) {
      if (retainer_ != nullptr && !account.label.is_unclaimed()) {
        TDB_TRY(retainer_->retain_copy(*copy));
      }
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

Result<CopyInventory::Copies> CopyInventory::find_unexplained_copies(
    const std::string& name) const {
  Copies copies = store_.list_copies();
  std::erase_if(copies, [&](const auto& copy) {
    return !is_unexplained(copy->get_key().account) || get_account_name(*copy) != name;
  });
  if (copies.empty()) {
    return make_error(ErrorCode::kNotFound, "no copy is set aside: account={} server={}", name,
                      server_);
  }
  return copies;
}

Result<void> CopyInventory::adopt_copy(const std::string& name) {
  TDB_ASSIGN(const Copies copies, find_unexplained_copies(name));
  std::optional<SurveyedCopy> best;
  for (const auto& stored_copy : copies) {
    SurveyedCopy copy = survey_copy(*stored_copy, server_);
    if (copy.condition == SurveyedCondition::kIntact &&
        (!best || copy.head.sequence > best->head.sequence)) {
      best = std::move(copy);
    }
  }
  if (!best) {
    return make_error(ErrorCode::kFailedPrecondition, "no usable copy: account={} server={}", name,
                      server_);
  }
  TDB_ASSIGN(const std::optional<AccountRecord> existing, find_account(writer_, name));
  if (existing && !existing->is_undecided && existing->id == best->account_id) {
    return {};
  }
  const Epoch epoch = std::max({best->last_epoch.value_or(Epoch{}),
                                best->label.record ? best->label.record->epoch : Epoch{},
                                existing ? existing->epoch : Epoch{}});
  AccountRecord record{.name = name,
                       .id = best->account_id,
                       .epoch = get_rebuilt_epoch(epoch),
                       .owner = best->location};
  if (!existing || !existing->is_undecided) {
    TDB_TRY(claim_account(writer_, record));
    return {};
  }
  record.unknown_fields = existing->unknown_fields;
  return replace_account(writer_, *existing, record);
}

Result<void> CopyInventory::discard_copies(const std::string& name, UsageTest is_in_use) {
  TDB_ASSIGN(const Copies copies, find_unexplained_copies(name));
  for (const auto& copy : copies) {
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
