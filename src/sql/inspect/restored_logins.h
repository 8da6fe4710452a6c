#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "changelog/record.h"
#include "sql/inspect.h"
#include "txn/account.h"

// Gives a restored account its logins. No function throws.
namespace tenantdb::sql {

// The last credentials of each login that an account has, or has dropped within its retained
// history.
struct LatestCredentials {
  Credentials main_login;
  std::map<std::pair<std::string, std::string>, Credentials> by_name_and_host;
};

// The last credentials of the logins that some commits have written.
struct CredentialChanges {
  // Requires: `record` is of the system database, and follows those that were added before.
  Result<void> add_record(const changelog::Record& record);
  // Adds every login of `snapshot`.
  Result<void> add_snapshot(const engine::Snapshot& snapshot);

  std::optional<Credentials> main_login;
  std::map<std::pair<std::string, std::string>, Credentials> by_name_and_host;
};

// Requires: this server owns `account`.
// `system_log` starts at the oldest retained commit of the system database.
Result<LatestCredentials> read_latest_credentials(txn::Account& account,
                                                  changelog::Reader& system_log);

struct RestoredLogin {
  std::string name;
  bool has_password = true;  // Otherwise its last password is unknown, and none matches.
  bool is_active = false;
};

// The account and commit whose state a restore has reproduced.
struct RestoredCommit {
  AccountId account_id{};
  std::string account_name;
  Sequence sequence{};
  WallTime time;
  std::uint64_t request_id = 0;
};

// What begin_restored_account() has committed, and the logins' present state.
struct BegunRestore {
  Sequence sequence{};
  WallTime time;
  std::vector<RestoredLogin> logins;
};

// Commits the first change of a restored account. The main login becomes `account_name`, with
// `main_password` if that is set. All other logins become definer-only, and are returned. If the
// original account exists, `latest` replaces the restored passwords.
Result<std::vector<RestoredLogin>> begin_restored_account(
    txn::TransactionManager& transactions, const std::string& account_name,
    const RestoredCommit& commit, const std::optional<std::string>& main_password,
    const std::optional<LatestCredentials>& latest, WallTime now);
// Commits the first change of an account that takes over its original's name and logins.
// `later` has the original's commits after the restored one.
Result<void> begin_successor_account(txn::TransactionManager& transactions,
                                     const RestoredCommit& commit, const CredentialChanges& later);
// kNotFound unless the restore with `request_id` has created the account.
Result<BegunRestore> find_begun_restore(txn::TransactionManager& transactions,
                                        std::uint64_t request_id);
// Lets a definer-only login connect. Requires: the account holds `login_name` in the directory.
Result<void> activate_restored_login(txn::TransactionManager& transactions,
                                     std::string_view login_name);
// Makes a login definer-only if the account is a copy that holds it in place of the original, whose
// name is `original_name`. Returns whether it is such a login, also if it was definer-only.
Result<bool> deactivate_transferable_login(txn::TransactionManager& transactions,
                                           const std::string& login_name,
                                           std::string_view original_name);
// Whether `record`, which is of the system database, creates, changes or drops a login.
Result<bool> is_login_record(const changelog::Record& record);
// Whether begin_restored_account() or begin_successor_account() has committed `record`.
Result<bool> is_restore_record(const changelog::Record& record);
// The time of the last such commit that the copy can read, which created the account.
Result<std::optional<WallTime>> find_restore_time(txn::Account& account);

}  // namespace tenantdb::sql
