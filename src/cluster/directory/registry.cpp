#include "cluster/directory/registry.h"

#include <algorithm>
#include <limits>

#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kPageSize = 5000;
constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();

// Appends entries of the range until `entries` has `limit` elements.
//
// For each page, etcd 3.4 walks its index to the end of the requested range, which would make a
// long listing quadratic. So a page covers only the keys that start with `prefix`. That is what the
// keys of the last full page had in common, and it is shortened when its keys are exhausted.
Result<void> read_range(Directory& directory, std::string begin_key, const std::string& end_key,
                        std::size_t limit, TimePoint deadline, std::vector<DirectoryEntry>& entries,
                        std::string prefix = "") {
  while (begin_key < end_key && entries.size() < limit) {
    while (prefix.ends_with('\xff')) {
      prefix.pop_back();
    }
    const std::string page_end =
        prefix.empty() ? end_key : std::min(end_key, get_prefix_end(prefix));
    const std::size_t page_size = std::min(kPageSize, limit - entries.size());
    TDB_ASSIGN(DirectoryPage page, directory.get_range(begin_key, page_end, page_size, deadline));
    if (page.has_more && !page.entries.empty()) {
      const std::string& last_key = page.entries.back().key;
      prefix.assign(last_key.begin(),
                    std::ranges::mismatch(last_key, page.entries.front().key).in1);
      begin_key = last_key + '\0';
    } else {
      begin_key = page_end;
      prefix.resize(std::max<std::size_t>(prefix.size(), 1) - 1);
    }
    std::ranges::move(page.entries, std::back_inserter(entries));
  }
  return {};
}

Result<DirectoryEntry> read_existing_entry(Directory& directory, const std::string& key,
                                           std::string_view kind, const std::string& name,
                                           TimePoint deadline,
                                           Priority priority = Priority::kNormal) {
  TDB_ASSIGN(auto entries, priority == Priority::kUrgent
                               ? directory.get_urgent_entries({key}, deadline)
                               : directory.get_entries({key}, deadline));
  if (entries.front().revision == kAbsent) {
    return make_error(ErrorCode::kNotFound, "no such {}: name={}", kind, name);
  }
  return std::move(entries.front());
}

Result<std::vector<ServerRecord>> decode_servers(const std::vector<DirectoryEntry>& entries) {
  std::vector<ServerRecord> servers;
  for (const DirectoryEntry& entry : entries) {
    TDB_ASSIGN(servers.emplace_back(), decode_server(entry));
  }
  return servers;
}

}  // namespace

Result<AccountRecord> Registry::get_account(const std::string& name, TimePoint deadline,
                                            Priority priority) const {
  TDB_ASSIGN(const auto entry, read_existing_entry(directory_, make_account_key(name), "account",
                                                   name, deadline, priority));
  return decode_account(entry);
}

Result<LoginRecord> Registry::get_login(const std::string& login, TimePoint deadline) const {
  TDB_ASSIGN(const auto entry,
             read_existing_entry(directory_, make_login_key(login), "login", login, deadline));
  return decode_login(entry);
}

Result<LoginHolder> Registry::get_login_holder(const std::string& login, TimePoint deadline) const {
  TDB_ASSIGN(const auto entries, directory_.get_urgent_entries(
                                     {make_login_key(login), make_account_key(login)}, deadline));
  if (entries.front().revision == kAbsent) {
    return make_error(ErrorCode::kNotFound, "no such login: name={}", login);
  }
  LoginHolder holder;
  TDB_ASSIGN(holder.login, decode_login(entries.front()));
  if (holder.login.account_name == login) {
    TDB_ASSIGN(holder.account, decode_optional_account(entries.back()));
  }
  return holder;
}

Result<ServerRecord> Registry::get_server(const std::string& name, TimePoint deadline) const {
  TDB_ASSIGN(const auto entry,
             read_existing_entry(directory_, make_server_key(name), "server", name, deadline));
  return decode_server(entry);
}

Result<std::optional<AccountRecord>> Registry::find_renamed_account(AccountId id,
                                                                    TimePoint deadline) const {
  TDB_ASSIGN(const auto entries, directory_.get_entries({make_name_key(id)}, deadline));
  if (entries.front().revision == kAbsent) {
    return std::nullopt;
  }
  TDB_ASSIGN(auto records, get_accounts({entries.front().value}, deadline));
  if (records.front() && records.front()->id == id) {
    return std::move(records.front());
  }
  // `account recover` can give the name to another account, which leaves the key unchanged.
  TDB_ASSIGN(const auto current_entries, directory_.get_entries({make_name_key(id)}, deadline));
  if (current_entries.front().revision == entries.front().revision) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kUnavailable, "the account was renamed concurrently: name={}",
                    entries.front().value);
}

Result<std::vector<AccountRecord>> Registry::list_dropped_accounts(
    const std::optional<std::string>& name, TimePoint deadline) const {
  TDB_ASSIGN(const auto entries, list_entries(name ? make_account_key(*name + kDroppedNameSeparator)
                                                   : std::string(kNamePrefix),
                                              deadline));
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : entries) {
    names.push_back(name ? entry.key.substr(kAccountPrefix.size()) : entry.value);
  }
  TDB_ASSIGN(auto records, get_accounts(names, deadline));
  std::vector<AccountRecord> accounts;
  for (auto& record : records) {
    if (record && record->drop) {
      accounts.push_back(std::move(*record));
    }
  }
  std::ranges::stable_sort(accounts, std::greater(),
                           [](const AccountRecord& record) { return record.drop->revision; });
  return accounts;
}

Result<std::vector<std::optional<AccountRecord>>> Registry::get_accounts(
    const std::vector<std::string>& names, TimePoint deadline) const {
  std::vector<std::optional<AccountRecord>> records;
  while (records.size() < names.size()) {
    std::vector<std::string> keys;
    for (std::size_t index = records.size();
         index < names.size() && keys.size() < kMaxDirectoryOperations; ++index) {
      keys.push_back(make_account_key(names[index]));
    }
    TDB_ASSIGN(const auto entries, directory_.get_entries(keys, deadline));
    for (const DirectoryEntry& entry : entries) {
      TDB_ASSIGN(records.emplace_back(), decode_optional_account(entry));
    }
  }
  return records;
}

Result<AccountPage> Registry::list_accounts(const std::string& start_after, std::size_t limit,
                                            TimePoint deadline) const {
  const std::string start_key = make_account_key(start_after);
  std::vector<DirectoryEntry> entries;
  TDB_TRY(read_range(directory_, start_key + '\0', get_prefix_end(kAccountPrefix), limit + 1,
                     deadline, entries, start_key));
  AccountPage page;
  for (std::size_t index = 0; index < std::min(limit, entries.size()); ++index) {
    TDB_ASSIGN(page.accounts.emplace_back(), decode_account(entries[index]));
  }
  if (entries.size() > limit) {
    page.next_start_after = page.accounts.back().name;
  }
  return page;
}

Result<std::vector<AccountRecord>> Registry::list_accounts_on_server(const std::string& server,
                                                                     TimePoint deadline) const {
  const std::string prefix = make_copy_index_prefix(server);
  TDB_ASSIGN(const auto entries, list_entries(prefix, deadline));
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : entries) {
    names.push_back(entry.key.substr(prefix.size()));
  }
  TDB_ASSIGN(auto records, get_accounts(names, deadline));
  std::vector<AccountRecord> accounts;
  for (auto& record : records) {
    if (record && std::ranges::count(get_copy_servers(*record), server) != 0) {
      accounts.push_back(std::move(*record));
    }
  }
  return accounts;
}

Result<std::vector<ServerRecord>> Registry::list_servers(TimePoint deadline) const {
  TDB_ASSIGN(const auto entries, list_entries(kServerPrefix, deadline));
  TDB_ASSIGN(auto servers, decode_servers(entries));
  std::ranges::sort(servers, {}, [](const ServerRecord& server) { return server.identity.name; });
  return servers;
}

Result<std::vector<std::string>> Registry::list_used_server_names(TimePoint deadline) const {
  const std::string prefix = make_incarnation_key("");
  TDB_ASSIGN(const auto entries, list_entries(prefix, deadline));
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : entries) {
    names.push_back(entry.key.substr(prefix.size()));
  }
  return names;
}

Result<std::vector<ServerRecord>> Registry::list_ring_successors(const std::string& name,
                                                                 std::size_t limit,
                                                                 TimePoint deadline) const {
  const std::string key = make_server_key(name);
  std::vector<DirectoryEntry> entries;
  TDB_TRY(
      read_range(directory_, key + '\0', get_prefix_end(kServerPrefix), limit, deadline, entries));
  TDB_TRY(read_range(directory_, std::string(kServerPrefix), key, limit, deadline, entries));
  return decode_servers(entries);
}

Result<bool> Registry::has_all_accounts(TimePoint deadline) const {
  TDB_ASSIGN(const auto entries, directory_.get_entries({std::string(kGenerationKey)}, deadline));
  if (entries.front().revision != kAbsent) {
    TDB_ASSIGN(const GenerationRecord generation, decode_generation(entries.front()));
    return !generation.may_lack_accounts;
  }
  return is_initialized(deadline);
}

Result<void> Registry::initialize_directory(TimePoint deadline) const {
  TDB_TRY(
      directory_.commit({.writes = {{std::string(kInitializationKey), std::string()}}}, deadline));
  return {};
}

Result<bool> Registry::is_initialized(TimePoint deadline) const {
  // For the range, etcd 3.4 visits all 4,096 keys, whatever the limit.
  TDB_ASSIGN(const auto entries,
             directory_.get_entries({std::string(kInitializationKey)}, deadline));
  if (entries.front().revision != kAbsent) {
    return true;
  }
  TDB_ASSIGN(const DirectoryPage page,
             directory_.get_range(std::string(kCreationPrefix), get_prefix_end(kCreationPrefix), 1,
                                  deadline));
  return !page.entries.empty() || get_generation(page.read_revision) != Generation{};
}

Result<bool> Registry::has_tombstone(AccountId id, TimePoint deadline) const {
  TDB_ASSIGN(const auto entries, directory_.get_entries({make_tombstone_key(id)}, deadline));
  return entries.front().revision != kAbsent;
}

Result<std::vector<DirectoryEntry>> Registry::list_entries(std::string_view prefix,
                                                           TimePoint deadline) const {
  std::vector<DirectoryEntry> entries;
  TDB_TRY(read_range(directory_, std::string(prefix), get_prefix_end(prefix), kNoLimit, deadline,
                     entries));
  return entries;
}

Result<void> Registry::remove_undecided_account(const AccountRecord& record,
                                                TimePoint deadline) const {
  const DirectoryTransaction transaction{
      .conditions = {{make_account_key(record.name), record.revision}},
      .writes = make_account_writes(&record, nullptr)};
  TDB_ASSIGN(const DirectoryOutcome outcome, directory_.commit(transaction, deadline));
  if (!outcome.applied && outcome.current_entries.front().revision != kAbsent) {
    return make_error(ErrorCode::kAborted, "the record changed concurrently: account={}",
                      record.name);
  }
  return {};
}

Result<void> Registry::remove_server(const std::string& name, TimePoint deadline,
                                     bool is_forced) const {
  TDB_ASSIGN(const auto entry,
             read_existing_entry(directory_, make_server_key(name), "server", name, deadline));
  TDB_ASSIGN(const auto accounts, list_accounts_on_server(name, deadline));
  for (const AccountRecord& account : accounts) {
    if (!is_forced && (std::ranges::count(account.candidates, name, &CopyLocation::server) == 0)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the server still holds an account; drain it first: server={} account={}",
                        name, account.name);
    }
  }
  // With a new incarnation key, a process that still runs under this name counts as replaced.
  const DirectoryTransaction transaction{
      .conditions = {{entry.key, entry.revision}},
      .writes = {
          {entry.key, std::nullopt},
          {make_incarnation_key(name), encode_incarnation(make_incarnation(entry.read_revision))}}};
  TDB_ASSIGN(const DirectoryOutcome outcome, directory_.commit(transaction, deadline));
  if (!outcome.applied && outcome.current_entries.front().revision != kAbsent) {
    return make_error(ErrorCode::kFailedPrecondition, "the server is running: server={}", name);
  }
  return {};
}

}  // namespace tenantdb::cluster
