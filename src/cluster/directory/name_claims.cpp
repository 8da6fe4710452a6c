#include "cluster/directory/name_claims.h"

#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

// The positions in list_name_keys().
enum NameKey : std::uint8_t {
  kAccount,
  kLogin,
  kCreation,
  kTombstone,
  kCurrentName,
  kInitialization,
  kGeneration,
};

// Succeeds if `account_id` may replace `entry`, which is that of `login`.
Result<void> check_login(DirectoryWriter& directory, AccountId account_id, const std::string& login,
                         const DirectoryEntry& entry) {
  if (entry.revision == kAbsent) {
    return {};
  }
  TDB_ASSIGN(const LoginRecord holder, decode_login(entry));
  if (holder.account_id != account_id) {
    TDB_ASSIGN(const auto account, find_account(directory, holder.account_name));
    if (account && account->id == holder.account_id) {
      return make_error(ErrorCode::kAlreadyExists,
                        "the name is taken by a login: login={} holder_account={}", login,
                        holder.account_name);
    }
  }
  return {};
}

// As check_account_name(), but the account `account_id` may hold the login.
Result<void> check_free_name(DirectoryWriter& directory, AccountId account_id,
                             const std::string& name, const std::vector<DirectoryEntry>& entries) {
  if (entries[kAccount].revision != kAbsent) {
    return make_error(ErrorCode::kAlreadyExists, "the account exists: name={}", name);
  }
  return check_login(directory, account_id, name, entries[kLogin]);
}

std::vector<DirectoryTransaction::Condition> make_conditions(
    const std::vector<DirectoryEntry>& entries, std::initializer_list<NameKey> keys) {
  std::vector<DirectoryTransaction::Condition> conditions;
  for (const NameKey key : keys) {
    conditions.push_back({entries[key].key, entries[key].revision});
  }
  return conditions;
}

// Returns the revision of the writes.
Result<Revision> commit_or_abort(DirectoryWriter& directory,
                                 const DirectoryTransaction& transaction) {
  TDB_ASSIGN(const DirectoryOutcome outcome, directory.commit(transaction));
  if (!outcome.applied) {
    return make_error(ErrorCode::kAborted, "concurrent change in the directory: key={}",
                      transaction.conditions.front().key);
  }
  return outcome.revision;
}

}  // namespace

Result<std::optional<AccountRecord>> find_account(DirectoryWriter& directory,
                                                  const std::string& name) {
  TDB_ASSIGN(const DirectoryEntry entry, directory.read_entry(make_account_key(name)));
  return decode_optional_account(entry);
}

Result<void> replace_account(DirectoryWriter& directory, const AccountRecord& before,
                             const AccountRecord& after) {
  TDB_TRY(
      commit_or_abort(directory, {.conditions = {{make_account_key(before.name), before.revision}},
                                  .writes = make_account_writes(&before, &after)}));
  return {};
}

std::vector<std::string> list_name_keys(const std::string& name, AccountId id) {
  return {make_account_key(name),     make_login_key(name), make_creation_key(name),
          make_tombstone_key(id),     make_name_key(id),    std::string(kInitializationKey),
          std::string(kGenerationKey)};
}

Result<void> check_account_name(DirectoryWriter& directory, const std::string& name,
                                const std::vector<DirectoryEntry>& entries) {
  TDB_TRY(check_free_name(directory, AccountId{}, name, entries));
  TDB_ASSIGN(const GenerationRecord generation, decode_generation(entries[kGeneration]));
  if (generation.may_lack_accounts) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a server that missed the last rebuild may hold an account of this name; start it, or "
        "leave it out of --servers, and repeat `tenantdb directory rebuild`: name={}",
        name);
  }
  return {};
}

// A delayed copy of a request must not apply once the name is free again. If the request has
// applied, the drop has written one of the account's own two keys. If it was refused, the refusal
// has written the creation key.
Result<AccountRecord> claim_account(DirectoryWriter& directory, AccountRecord record,
                                    std::vector<DirectoryEntry> entries) {
  if (entries.empty()) {
    TDB_ASSIGN(entries, directory.read_keys(list_name_keys(record.name, record.id)));
  }
  TDB_ASSIGN(auto existing, decode_optional_account(entries[kAccount]));
  if (existing && existing->id == record.id) {
    return std::move(*existing);
  }
  DirectoryTransaction transaction{
      .conditions =
          make_conditions(entries, {kAccount, kLogin, kCreation, kTombstone, kCurrentName})};
  const Result<void> check = check_free_name(directory, record.id, record.name, entries);
  if (check.ok()) {
    transaction.writes = make_account_writes(nullptr, &record);
    if (!record.drop) {
      transaction.writes.push_back(
          {entries[kLogin].key, encode_record(LoginRecord{record.name, record.id})});
    }
    if (entries[kInitialization].revision == kAbsent) {
      transaction.writes.push_back({entries[kInitialization].key, std::string()});
    }
  } else if (check.has_error(ErrorCode::kAlreadyExists)) {
    transaction.writes.push_back({entries[kCreation].key, std::string()});
  } else {
    return check.error();
  }
  TDB_ASSIGN(record.revision, commit_or_abort(directory, transaction));
  TDB_TRY(check);
  return record;
}

// The longest prefix that names an account decides, so account "a_b" may create "a_b_c" beside "a".
Result<void> check_login_prefix(const std::string& account_name, const std::string& login,
                                absl::FunctionRef<Result<bool>(const std::string&)> has_account) {
  for (std::string prefix = login; prefix.find('_') != std::string::npos;) {
    prefix.erase(prefix.rfind('_'));
    if (prefix == account_name) {
      break;
    }
    if (validate_name("account", prefix).ok()) {
      TDB_ASSIGN(const bool is_taken, has_account(prefix));
      if (is_taken) {
        return make_error(ErrorCode::kAlreadyExists,
                          "the login starts with another account's name: login={} account={}",
                          login, prefix);
      }
    }
  }
  return {};
}

Result<DirectoryTransaction> prepare_name_claim(DirectoryWriter& directory,
                                                const AccountRecord& record) {
  TDB_ASSIGN(const auto entries, directory.read_keys(list_name_keys(record.name, record.id)));
  TDB_TRY(check_account_name(directory, record.name, entries));
  return DirectoryTransaction{
      .conditions = make_conditions(entries, {kAccount, kLogin, kCreation}),
      .writes = {{entries[kCreation].key, std::string()},
                 {entries[kLogin].key, encode_record(LoginRecord{record.name, record.id})}}};
}

Result<void> claim_login(DirectoryWriter& directory, const LoginRecord& holder,
                         const std::string& login, LoginOrigin origin) {
  TDB_ASSIGN(const DirectoryEntry entry, directory.read_entry(make_login_key(login)));
  TDB_TRY(check_login(directory, holder.account_id, login, entry));
  const Result<LoginRecord> current = decode_login(entry);
  const bool is_unchanged = current.ok() && current->account_id == holder.account_id &&
                            current->account_name == holder.account_name;
  if (!is_unchanged && origin == LoginOrigin::kCreated) {
    const auto has_account = [&](const std::string& name) -> Result<bool> {
      TDB_ASSIGN(const auto account, find_account(directory, name));
      return account.has_value();
    };
    TDB_TRY(check_login_prefix(holder.account_name, login, has_account));
  }
  // Written even if it is unchanged, which voids a release whose outcome is unknown.
  TDB_TRY(commit_or_abort(
      directory, {.conditions = {{entry.key, entry.revision}},
                  .writes = {{entry.key, is_unchanged ? entry.value : encode_record(holder)}}}));
  return {};
}

Result<void> release_login(DirectoryWriter& directory, AccountId account_id,
                           const std::string& login, const std::function<Result<void>()>& confirm) {
  TDB_ASSIGN(const DirectoryEntry entry, directory.read_entry(make_login_key(login)));
  if (entry.revision == kAbsent) {
    return {};
  }
  if (confirm) {
    TDB_TRY(confirm());
  }
  TDB_ASSIGN(const LoginRecord holder, decode_login(entry));
  if (holder.account_id == account_id) {
    TDB_TRY(commit_or_abort(directory, {.conditions = {{entry.key, entry.revision}},
                                        .writes = {{entry.key, std::nullopt}}}));
  }
  return {};
}

}  // namespace tenantdb::cluster
