#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/records.h"

// The fleet-wide names of accounts and logins. A login whose account no longer exists is free. Each
// function makes one attempt, and may be repeated after any directory error or kAborted.
namespace tenantdb::cluster {

// Whichever account has the name, also an undecided one.
Result<std::optional<AccountRecord>> find_account(DirectoryWriter& directory,
                                                  const std::string& name);
// Gives the name of the undecided account `before` to `after`.
Result<void> replace_account(DirectoryWriter& directory, const AccountRecord& before,
                             const AccountRecord& after);

// The keys that decide whether the account `id` may take `name`. Read them in one request.
std::vector<std::string> list_name_keys(const std::string& name, AccountId id);
// `entries` are those of list_name_keys(). kAlreadyExists if the account `name` or the login `name`
// exists. kFailedPrecondition if the directory may lack accounts.
Result<void> check_account_name(DirectoryWriter& directory, const std::string& name,
                                const std::vector<DirectoryEntry>& entries);
// Creates `record` and claims the login of the same name. Returns the account's current record,
// which is a later one if an earlier attempt applied. After kAlreadyExists no attempt can apply.
// The first attempt may pass the `entries` of check_account_name(), which saves their read.
Result<AccountRecord> claim_account(DirectoryWriter& directory, AccountRecord record,
                                    std::vector<DirectoryEntry> entries = {});

// kAlreadyExists if `login` starts with the name of another account and an underscore.
Result<void> check_login_prefix(const std::string& account_name, const std::string& login,
                                absl::FunctionRef<Result<bool>(const std::string&)> has_account);
// The conditions and writes that give `record` its name and the login of that name, for
// DirectoryWriter::write_account(). Fails as check_account_name() does.
Result<DirectoryTransaction> prepare_name_claim(DirectoryWriter& directory,
                                                const AccountRecord& record);

// kAlreadyExists if another account holds `login`.
Result<void> claim_login(DirectoryWriter& directory, const LoginRecord& holder,
                         const std::string& login, LoginOrigin origin = LoginOrigin::kCreated);
// Keeps the name if `confirm` fails, or if it is claimed again after that call has begun.
Result<void> release_login(DirectoryWriter& directory, AccountId account_id,
                           const std::string& login,
                           const std::function<Result<void>()>& confirm = {});

}  // namespace tenantdb::cluster
