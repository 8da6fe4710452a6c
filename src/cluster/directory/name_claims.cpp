#include "cluster/directory/name_claims.h"

#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

// Returns the entry of `login`, if `account_id` may replace it.
Result<DirectoryEntry> find_free_login(DirectoryWriter& directory, AccountId account_id,
                                       const std::string& login) {
  TDB_ASSIGN(const DirectoryEntry entry, directory.read_entry(make_login_key(login)));
  if (entry.revision != kAbsent) {
    TDB_ASSIGN(const LoginRecord holder, decode_login(entry));
    if (holder.account_id != account_id) {
      TDB_ASSIGN(const auto account, find_account(directory, holder.account_name));
      if (account && account->id == holder.account_id) {
        return make_error(ErrorCode::kAlreadyExists,
                          "the name is taken by a login: login={} holder_account={}", login,
                          holder.account_name);
      }
    }
  }
  return entry;
}

// The longest prefix that names an account decides, so account "a_b" may create "a_b_c" beside "a".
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

Error make_account_exists_error(const std::string& name) {
  return make_error(ErrorCode::kAlreadyExists, "the account exists: name={}", name);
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

Result<void> check_account_name(DirectoryWriter& directory, const std::string& name) {
  TDB_ASSIGN(const auto existing, find_account(directory, name));
  if (existing) {
    return make_account_exists_error(name);
  }
  TDB_TRY(find_free_login(directory, AccountId{}, name));
  TDB_ASSIGN(const DirectoryEntry entry, directory.read_entry(std::string(kGenerationKey)));
  TDB_ASSIGN(const GenerationRecord generation, decode_generation(entry));
  if (generation.may_lack_accounts) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a server that missed the last rebuild may hold an account of this name; start it, or "
        "leave it out of --servers, and repeat `tenantdb directory rebuild`: name={}",
        name);
  }
  return {};
}

Result<AccountRecord> claim_account(DirectoryWriter& directory, AccountRecord record) {
  TDB_ASSIGN(const DirectoryEntry creation, directory.read_entry(make_creation_key(record.name)));
  TDB_ASSIGN(auto existing, find_account(directory, record.name));
  if (existing && existing->id == record.id) {
    return std::move(*existing);
  }
  DirectoryTransaction transaction{.conditions = {{creation.key, creation.revision}}};
  const auto login = existing ? make_account_exists_error(record.name)
                              : find_free_login(directory, record.id, record.name);
  if (login.ok()) {
    transaction.conditions.push_back({login->key, login->revision});
    transaction.writes = make_account_writes(nullptr, &record);
    if (!record.drop) {
      transaction.writes.push_back(
          {login->key, encode_record(LoginRecord{record.name, record.id})});
    }
  } else if (!login.has_error(ErrorCode::kAlreadyExists)) {
    return login.error();
  }
  // Written for a refusal too, which voids the earlier attempts.
  transaction.writes.push_back({creation.key, std::string()});
  TDB_ASSIGN(record.revision, commit_or_abort(directory, transaction));
  TDB_TRY(login);
  return record;
}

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
  TDB_ASSIGN(const DirectoryEntry creation, directory.read_entry(make_creation_key(record.name)));
  TDB_TRY(check_account_name(directory, record.name));
  TDB_ASSIGN(const DirectoryEntry login, find_free_login(directory, record.id, record.name));
  return DirectoryTransaction{
      .conditions = {{creation.key, creation.revision}, {login.key, login.revision}},
      .writes = {{creation.key, std::string()},
                 {login.key, encode_record(LoginRecord{record.name, record.id})}}};
}

Result<void> claim_login(DirectoryWriter& directory, const LoginRecord& holder,
                         const std::string& login, LoginOrigin origin) {
  TDB_ASSIGN(const DirectoryEntry entry, find_free_login(directory, holder.account_id, login));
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
