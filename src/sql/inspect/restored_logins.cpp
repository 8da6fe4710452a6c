#include "sql/inspect/restored_logins.h"

#include <set>

#include "sql/access/logins.h"
#include "sql/inspect/restore_origin.h"
#include "sql/inspect/space_differences.h"
#include "sql/inspect/system_transaction.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

using changelog::Mutation;

constexpr std::string_view kRestoreAnnotation = "RESTORE ACCOUNT";
// No password is known whose hash is all zeros.
constexpr PasswordHash kUnusablePassword(std::in_place);

bool is_login_write(const Mutation& mutation) {
  return mutation.kind == Mutation::Kind::kWrite && mutation.space == txn::kCatalogSpace &&
         mutation.key.starts_with(kLoginKeyPrefix);
}

Result<void> decode_logged_logins(const changelog::Record& record, std::vector<Login>& logins) {
  // The logins that a restore erases have the passwords of the restored commit.
  TDB_ASSIGN(const bool skips_erasures, is_restore_record(record));
  return record.visit_mutations([&](const Mutation& mutation) -> Result<void> {
    if (!is_login_write(mutation) || (skips_erasures && !mutation.after)) {
      return {};
    }
    return catch_errors([&] {
      decode_logins(mutation.key.substr(kLoginKeyPrefix.size()),
                    mutation.after ? *mutation.after : *mutation.before, logins);
    });
  });
}

Result<void> read_logged_logins(changelog::Reader& system_log, std::vector<Login>& logins) {
  while (true) {
    TDB_ASSIGN(const auto record, system_log.read_next());
    if (!record) {
      return {};
    }
    TDB_TRY(decode_logged_logins(*record, logins));
  }
}

void add_credentials(const std::vector<Login>& logins, CredentialChanges& changes) {
  for (const Login& login : logins) {
    (login.is_main ? changes.main_login.emplace()
                   : changes.by_name_and_host[{login.name, login.host}]) = login.credentials;
  }
}

void apply_credential_changes(const CredentialChanges& changes, LoginStore store) {
  std::map<std::string, std::vector<Login>> logins_by_name;
  std::set<std::string> changed_names;
  for (Login& login : store.list_logins()) {
    const auto entry = changes.by_name_and_host.find({login.name, login.host});
    if (login.is_main ? changes.main_login.has_value() : entry != changes.by_name_and_host.end()) {
      login.credentials = login.is_main ? *changes.main_login : entry->second;
      changed_names.insert(login.name);
    }
    logins_by_name[login.name].push_back(login);
  }
  for (const auto& [name, logins] : logins_by_name) {
    if (changed_names.contains(name)) {
      store.put_logins(name, logins);
    }
  }
}

// Returns whether the login's password is known.
bool apply_latest_credentials(const LatestCredentials& latest, Login& login) {
  const auto entry = latest.by_name_and_host.find({login.name, login.host});
  const bool is_known = entry != latest.by_name_and_host.end();
  login.credentials = is_known ? entry->second : Credentials{kUnusablePassword};
  return is_known;
}

// Definer-only logins are included.
std::vector<Login> list_all_logins(txn::Transaction& transaction, txn::LockMode lock) {
  std::vector<Login> logins = LoginStore(transaction, lock).list_logins();
  std::ranges::move(LoginStore(transaction, lock, kDefinerOnlyKeyPrefix).list_logins(),
                    std::back_inserter(logins));
  return logins;
}

stored::RestoreOrigin extend_origin(txn::Transaction& transaction, const RestoredCommit& commit) {
  stored::RestoreOrigin origin = lock_restore_origin(transaction);
  if (origin.ancestors().empty()) {
    origin.set_original_name(commit.account_name);
  }
  stored::RestoreOrigin::Ancestor& ancestor = *origin.add_ancestors();
  ancestor.set_account_id(to_number(commit.account_id));
  ancestor.set_last_shared_sequence(to_number(commit.sequence));
  origin.set_request_id(commit.request_id);
  origin.set_commit_time(commit.time.time_since_epoch().count());
  return origin;
}

void record_origin(txn::Transaction& transaction, const RestoredCommit& commit,
                   const std::vector<RestoredLogin>& transferable_logins) {
  stored::RestoreOrigin origin = extend_origin(transaction, commit);
  origin.clear_transferable_logins();
  for (const RestoredLogin& login : transferable_logins) {
    origin.add_transferable_logins(login.name);
  }
  put_restore_origin(transaction, origin);
}

}  // namespace

Result<void> CredentialChanges::add_record(const changelog::Record& record) {
  std::vector<Login> logins;
  TDB_TRY(decode_logged_logins(record, logins));
  add_credentials(logins, *this);
  return {};
}

Result<void> CredentialChanges::add_snapshot(const engine::Snapshot& snapshot) {
  return catch_errors([&] {
    std::vector<Login> logins;
    const auto cursor =
        open_space_cursor(snapshot, {kSystemDatabase, txn::kCatalogSpace}, kLoginKeyPrefix);
    while (get_or_throw(cursor->next())) {
      decode_logins(cursor->key().substr(txn::kSpacePrefixBytes + kLoginKeyPrefix.size()),
                    cursor->value(), logins);
    }
    add_credentials(logins, *this);
  });
}

Result<LatestCredentials> read_latest_credentials(txn::Account& account,
                                                  changelog::Reader& system_log) {
  std::vector<Login> logins;
  if (const Result<void> result = read_logged_logins(system_log, logins);
      result.has_error(ErrorCode::kCorruption)) {
    logins.clear();  // The unreadable part may have changed any of their passwords.
  } else {
    TDB_TRY(result);
  }
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  const auto transaction = transactions->begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(catch_errors([&] {
    std::ranges::move(list_all_logins(*transaction, txn::LockMode::kNone),
                      std::back_inserter(logins));
  }));
  LatestCredentials latest;
  for (const Login& login : logins) {
    (login.is_main ? latest.main_login : latest.by_name_and_host[{login.name, login.host}]) =
        login.credentials;
  }
  return latest;
}

Result<std::vector<RestoredLogin>> begin_restored_account(
    txn::TransactionManager& transactions, const std::string& account_name,
    const RestoredCommit& commit, const std::optional<std::string>& main_password,
    const std::optional<LatestCredentials>& latest, WallTime now) {
  std::vector<RestoredLogin> restored;
  const auto replace_logins = [&](txn::Transaction& transaction) {
    LoginStore store(transaction, txn::LockMode::kExclusive);
    Login main_login;
    std::map<std::string, std::vector<Login>> other_logins;
    for (Login& login : list_all_logins(transaction, txn::LockMode::kExclusive)) {
      store.put_logins(login.name, {});
      Login& target = login.is_main ? main_login : other_logins[login.name].emplace_back();
      target = std::move(login);
    }
    main_login.name = account_name;
    if (latest) {
      main_login.credentials = latest->main_login;
    }
    if (main_password) {
      main_login.credentials.replace_password(hash_password(*main_password), now);
    }
    store.put_logins(account_name, {main_login});
    store.replace_session_key();

    LoginStore definers(transaction, txn::LockMode::kExclusive, kDefinerOnlyKeyPrefix);
    for (auto& [name, logins] : other_logins) {
      restored.push_back({name});
      for (Login& login : logins) {
        restored.back().has_password &= !latest || apply_latest_credentials(*latest, login);
      }
      definers.put_logins(name, logins);
    }
    record_origin(transaction, commit, latest ? restored : std::vector<RestoredLogin>());
  };
  TDB_TRY(run_system_transaction(transactions, kRestoreAnnotation, replace_logins));
  return restored;
}

Result<void> begin_successor_account(txn::TransactionManager& transactions,
                                     const RestoredCommit& commit, const CredentialChanges& later) {
  const auto record_succession = [&](txn::Transaction& transaction) {
    apply_credential_changes(later, {transaction, txn::LockMode::kExclusive});
    put_restore_origin(transaction, extend_origin(transaction, commit));
  };
  return run_system_transaction(transactions, kRestoreAnnotation, record_succession);
}

Result<BegunRestore> find_begun_restore(txn::TransactionManager& transactions,
                                        std::uint64_t request_id) {
  const auto transaction = transactions.begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  return catch_errors([&] {
    const stored::RestoreOrigin origin = lock_restore_origin(*transaction);
    if (origin.ancestors().empty() || origin.request_id() != request_id) {
      throw_storage_error(Error{ErrorCode::kNotFound, "another command has created the account"});
    }
    BegunRestore restore{Sequence{origin.ancestors().rbegin()->last_shared_sequence()},
                         WallTime(WallTime::duration(origin.commit_time()))};
    LoginStore active_logins(*transaction, txn::LockMode::kNone);
    for (const Login& login : list_all_logins(*transaction, txn::LockMode::kNone)) {
      if (login.is_main) {
        continue;
      }
      if (restore.logins.empty() || restore.logins.back().name != login.name) {
        restore.logins.push_back(
            {.name = login.name, .is_active = !active_logins.find_logins(login.name).empty()});
      }
      restore.logins.back().has_password &= login.credentials.password_hash != kUnusablePassword;
    }
    return restore;
  });
}

Result<void> activate_restored_login(txn::TransactionManager& transactions,
                                     std::string_view login_name) {
  return run_system_transaction(
      transactions, "CREATE USER " + quote_identifier(login_name),
      [&](txn::Transaction& transaction) {
        const std::vector<Login> logins =
            LoginStore(transaction, txn::LockMode::kExclusive, kDefinerOnlyKeyPrefix)
                .find_logins(login_name);
        // The customer may have created the login in the meantime.
        if (!logins.empty()) {
          LoginStore(transaction, txn::LockMode::kExclusive).put_logins(login_name, logins);
        }
      });
}

Result<bool> deactivate_transferable_login(txn::TransactionManager& transactions,
                                           const std::string& login_name,
                                           std::string_view original_name) {
  bool is_transferable = false;
  const auto deactivate_login = [&](txn::Transaction& transaction) {
    const stored::RestoreOrigin origin = lock_restore_origin(transaction);
    const std::vector<Login> logins =
        LoginStore(transaction, txn::LockMode::kExclusive).find_logins(login_name);
    is_transferable = origin.original_name() == original_name &&
                      std::ranges::count(origin.transferable_logins(), login_name) != 0;
    if (!is_transferable || logins.empty()) {
      throw_storage_error(Error{ErrorCode::kNotFound});
    }
    LoginStore(transaction, txn::LockMode::kExclusive, kDefinerOnlyKeyPrefix)
        .put_logins(login_name, logins);
  };
  const Result<void> result = run_system_transaction(
      transactions, "DROP USER " + quote_identifier(login_name), deactivate_login);
  if (result.has_error(ErrorCode::kNotFound)) {
    return is_transferable;
  }
  TDB_TRY(result);
  return true;
}

Result<bool> is_login_record(const changelog::Record& record) {
  bool has_login_write = false;
  TDB_TRY(record.visit_mutations([&](const Mutation& mutation) -> Result<void> {
    has_login_write |= is_login_write(mutation);
    return {};
  }));
  return has_login_write;
}

Result<bool> is_restore_record(const changelog::Record& record) {
  bool is_restore = false;
  if (record.header.database == kSystemDatabase) {
    TDB_TRY(record.visit_mutations([&](const Mutation& mutation) -> Result<void> {
      if (mutation.kind == Mutation::Kind::kAnnotation) {
        TDB_ASSIGN(const CommitAnnotation annotation, decode_annotation(mutation.annotation));
        is_restore = annotation.statement == kRestoreAnnotation;
      }
      return {};
    }));
  }
  return is_restore;
}

Result<std::optional<WallTime>> find_restore_time(txn::Account& account) {
  const auto pin = account.pin_history(Sequence{0});
  TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
  const auto system =
      std::ranges::find(contents.databases, kSystemDatabase, &txn::DatabaseStatus::id);
  std::optional<WallTime> time;
  if (system == contents.databases.end()) {
    return time;
  }
  TDB_ASSIGN(const auto reader, account.open_log(kSystemDatabase, system->oldest_position));
  while (true) {
    const Result<std::optional<changelog::Record>> record = reader->read_next();
    if (record.has_error(ErrorCode::kCorruption) || (record.ok() && !*record)) {
      return time;
    }
    TDB_TRY(record);
    TDB_ASSIGN(const bool is_restore, is_restore_record(**record));
    time = is_restore ? (*record)->header.time : time;
    yield_if_due();
  }
}

}  // namespace tenantdb::sql
