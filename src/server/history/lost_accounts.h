#pragma once

#include "archive/restore.h"
#include "server/history/operations.h"

// Links an account that has lost all its copies to the successors that `restore --all` creates from
// the cluster's own archive. The lost account's objects hold their earlier history.
namespace tenantdb::server {

// The record of the account `id`, if an undrop has given it its present name.
Result<std::optional<cluster::AccountRecord>> find_renamed_live_account(const ServerParts& server,
                                                                        AccountId id);
bool is_own_archive(const ServerParts& server, archive::Repository& repository);
// Marks the accounts of `plan` that the owned account `name` has been restored from.
Result<void> supersede_lost_accounts(const ServerParts& server, archive::Repository& repository,
                                     const archive::RestorePlan& plan, const std::string& name);
// An error for each lost account that `plan` omits although its restore may have been discarded:
// the result was dropped before it had committed anything.
Result<std::vector<Error>> list_discarded_restores(const ServerParts& server,
                                                   archive::Repository& repository,
                                                   const archive::RestorePlan& plan);
// Fails if `account` stands for one that may have existed at the target time, and that `plan`
// lacks.
Result<void> check_original_is_archived(const ServerParts& server, const Request& request,
                                        archive::Repository& repository,
                                        const archive::RestorePlan& plan,
                                        const archive::LaterAccount& account);
// Purges the lost accounts that `successor` has replaced from the archive.
Result<void> erase_lost_accounts(const ServerParts& server, txn::Account& successor,
                                 const archive::CancellationCheck& check_cancelled);

// The restore that has created an account, which has committed nothing since.
struct UnusedRestore {
  std::vector<AccountId> ancestors;
  Sequence sequence{};  // Of the restore's own commit.
};

// nullopt unless the parent of `copy` is a dropped account of the same name.
std::optional<UnusedRestore> find_unused_restore(const ServerParts& server, const LocalCopy& copy);
// After a purge of `copy`, lets the cluster restore its lost ancestors again, unless it has
// committed since `restore`.
Result<void> release_lost_accounts(const ServerParts& server, const LocalCopy& copy,
                                   const UnusedRestore& restore);

}  // namespace tenantdb::server
